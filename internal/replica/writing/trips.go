package writing

import (
	"slices"
	"sync"
	"time"
)

// tripWindow is how long stores' round trips are gathered for. Each store tells of its own about twice in it.
const tripWindow = 10 * time.Second

// trips holds stores' round trips against the time that their reports spend here. The rest is the network's.
type trips struct {
	mu    sync.Mutex
	began time.Time
	told  []time.Duration
	// reports and sumMicros are the histogram's as of began, and outside is the last window's result.
	reports, sumMicros uint64
	outside            time.Duration
}

// mostTrips bounds a window, however often stores speak.
const mostTrips = 4096

// NoteTrip takes a store's mean round trip.
func (s *Service) NoteTrip(trip time.Duration) {
	s.NetworkWait()
	t := &s.trips
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.told) < mostTrips {
		t.told = append(t.told, trip)
	}
}

// NetworkWait returns how much of the median store's round trip has lately been spent outside this replica.
func (s *Service) NetworkWait() time.Duration {
	t := &s.trips
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.began) < tripWindow {
		return t.outside
	}
	reports, sumMicros := s.latency.total()
	t.outside = 0
	if len(t.told) > 0 && reports > t.reports && time.Since(t.began) < 2*tripWindow {
		slices.Sort(t.told)
		inside := time.Duration((sumMicros-t.sumMicros)/(reports-t.reports)) * time.Microsecond
		t.outside = max(t.told[len(t.told)/2]-inside, 0)
	}
	t.began, t.told, t.reports, t.sumMicros = time.Now(), t.told[:0], reports, sumMicros
	return t.outside
}
