package writing

import (
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/wire"
)

// mostTrips bounds what is kept of one period, however often stores speak.
const mostTrips = 4096

// trips holds stores' round trips against the time that their reports spend here. The rest is the network's.
type trips struct {
	mu    sync.Mutex
	began time.Time
	told  []time.Duration
	// reports and sumMicros are the histogram's as of began.
	reports, sumMicros uint64
	// outside is how much of the last period's median was not spent here.
	outside time.Duration
}

// NoteTrip takes a store's mean round trip.
func (s *Service) NoteTrip(trip time.Duration) {
	t := s.lockTrips()
	defer t.mu.Unlock()
	if len(t.told) < mostTrips {
		t.told = append(t.told, trip)
	}
}

// NetworkWait returns how much of the median store's round trip has lately been spent outside this replica.
func (s *Service) NetworkWait() time.Duration {
	t := s.lockTrips()
	defer t.mu.Unlock()
	return t.outside
}

// lockTrips also ends the period, if it is over.
func (s *Service) lockTrips() *trips {
	t := &s.trips
	t.mu.Lock()
	age := time.Since(t.began)
	if age < wire.TripPeriod {
		return t
	}
	reports, sumMicros := s.latency.total()
	t.outside = 0
	if len(t.told) > 0 && reports > t.reports && age < 2*wire.TripPeriod {
		slices.Sort(t.told)
		t.outside = max(t.told[len(t.told)/2]-time.Duration((sumMicros-t.sumMicros)/(reports-t.reports))*time.Microsecond, 0)
	}
	t.began, t.told, t.reports, t.sumMicros = time.Now(), t.told[:0], reports, sumMicros
	return t
}
