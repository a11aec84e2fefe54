package server

import (
	"context"
	"time"

	"quarry.example/quarry/internal/wake"
)

const (
	// From its start or a new shard until it has caught up, a server does the chores of its lease each hurriedEvery, for longestHurry at most.
	hurriedEvery, longestHurry = 150 * time.Millisecond, 10 * time.Second
	// With over manyStores, a server gives others that start with it leastMeeting to be listed, and longestMeeting to answer.
	manyStores, leastMeeting, longestMeeting = 256, 3 * hurriedEvery, 1500 * time.Millisecond
)

func (l *lease) hurry() { l.hurriedUntil.Store(new(time.Now().Add(longestHurry))) }

// every returns the time until a chore's next turn.
func (l *lease) every(usual time.Duration) func() time.Duration {
	return func() time.Duration {
		if until := l.hurriedUntil.Load(); until != nil && time.Now().Before(*until) {
			return hurriedEvery
		}
		return usual
	}
}

// meetPeers comes before any store is followed. Otherwise every store would be followed through the first relay to be met, and moved.
func (s *Server) meetPeers(ctx context.Context) {
	meeting, cancel := context.WithTimeout(ctx, longestMeeting)
	defer cancel()
	v := s.source.view.Load()
	if stores, _ := s.direct.Stores(meeting); len(stores) <= manyStores {
		return
	}
	if len(v.directory.GetShards().GetShards()) == 0 {
		wake.Sleep(meeting, leastMeeting)
	}
	for s.mesh.Status().Peers < s.source.leasedPeers() && meeting.Err() == nil {
		wake.Sleep(meeting, retryPause/5)
	}
}
