package server

import (
	"context"
	"time"

	"quarry.example/quarry/internal/wake"
)

const (
	// With over manyStores, a server gives others that start with it leastMeeting to be listed, and longestMeeting to answer.
	manyStores, leastMeeting, longestMeeting = 256, 450 * time.Millisecond, 1500 * time.Millisecond
)

// meetPeers comes before any store is followed. Otherwise every store would be followed through the first relay to be met, and moved.
func (s *Server) meetPeers(ctx context.Context) {
	meeting, cancel := context.WithTimeout(ctx, longestMeeting)
	defer cancel()
	v := s.source.View()
	if stores, _ := s.direct.Stores(meeting); len(stores) <= manyStores {
		return
	}
	if len(v.Directory.GetShards().GetShards()) == 0 {
		wake.Sleep(meeting, leastMeeting)
	}
	for s.mesh.Status().Peers < s.source.LeasedPeers() && meeting.Err() == nil {
		wake.Sleep(meeting, retryPause/5)
	}
}
