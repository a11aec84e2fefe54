package source

import (
	"slices"
	"sort"
	"sync"
	"time"

	"quarry.example/quarry/region"
)

// maxSightings is when the older sightings are thinned out.
const maxSightings = 1024

// sighting is a timestamp, and when it was the newest known here.
type sighting struct {
	timestamp region.Timestamp
	at        time.Time
}

// sightings date timestamps by the monotonic clock. The difference between two timestamps is no measure
// of time: they jump with a leader's clock, and crawl while they are ahead of it.
type sightings struct {
	mu  sync.Mutex
	all []sighting
}

func (s *sightings) note(newest region.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all = append(s.all, sighting{newest, time.Now()}); len(s.all) == maxSightings {
		for i := range maxSightings / 4 {
			s.all[i] = s.all[2*i]
		}
		s.all = slices.Delete(s.all, maxSightings/4, maxSightings/2)
	}
}

// ago returns the newest timestamp of d ago, or else the first that was seen.
func (s *sightings) ago(d time.Duration) region.Timestamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := sort.Search(len(s.all), func(i int) bool { return time.Since(s.all[i].at) < d })
	return max(s.all[max(recent-1, 0)].timestamp, 1)
}

// Overtaken returns for how many milliseconds a later timestamp has been known.
func (s *sightings) Overtaken(ts region.Timestamp) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.all), func(i int) bool { return s.all[i].timestamp > ts }); i < len(s.all) {
		return uint64(time.Since(s.all[i].at).Milliseconds())
	}
	return 0
}
