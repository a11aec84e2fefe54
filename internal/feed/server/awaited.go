package server

import (
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/region"
)

// awaitedFor is how long a subscriber has to come back, or to move to another server.
const awaitedFor = 8 * time.Second

// awaited is the history that subscribers wait for, and that only the stores have. A server starts its keys
// no further back than longestReplay, so it may have captured far more than it can deliver. It saves no
// progress past what is awaited, or retention would pass a subscriber that is only waiting.
type awaited struct {
	mu sync.Mutex
	// lowest is of the calls of note since the last of oldest, or 0. recent has those before.
	lowest region.Timestamp
	recent []sighting
}

// note says that someone waits for the changes later than after.
func (a *awaited) note(after region.Timestamp) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lowest == 0 || after < a.lowest {
		a.lowest = after
	}
}

// oldest returns the least of captured and what has lately been awaited, unless that is before givenUp.
func (a *awaited) oldest(captured, givenUp region.Timestamp) region.Timestamp {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lowest != 0 {
		a.recent, a.lowest = append(a.recent, sighting{a.lowest, time.Now()}), 0
	}
	a.recent = slices.DeleteFunc(a.recent, func(s sighting) bool { return s.timestamp < givenUp || time.Since(s.at) > awaitedFor })
	for _, s := range a.recent {
		captured = min(captured, s.timestamp)
	}
	return captured
}

// awaitStores is for a step that can get no further until the stores have given history, or are resolved.
func (s *session) awaitStores() {
	// One that retention no longer waits for must not hide the others.
	if lease := &s.server.lease; s.floor >= max(s.server.source.view.Load().retention, region.Timestamp(lease.givenUp.Load())) {
		lease.awaited.note(s.floor)
	}
}
