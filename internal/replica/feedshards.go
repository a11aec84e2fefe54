package replica

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

func (s *Server) feedDirectory() *quarryv1.ListFeedServersResponse {
	directory := s.state.FeedDirectory()
	directory.Regions = s.mapRegions.Load()
	return directory
}

// awaitOtherFeedServers waits a little for as long as more keep coming, so that those which start together share one cut.
func (s *Server) awaitOtherFeedServers(ctx context.Context) {
	const pause, mostPauses = 250 * time.Millisecond, 6
	for range mostPauses {
		before := len(s.state.FeedDirectory().GetServers())
		if !wake.Sleep(ctx, pause) || len(s.state.FeedDirectory().GetServers()) <= before {
			return
		}
	}
}

// placeFeedShards moves the feed servers' shards to follow their leases and load, while this replica leads.
func (s *Server) placeFeedShards(ctx context.Context) {
	for {
		select {
		case <-time.After(state.TickPeriod):
		case <-s.newFeedServer:
			s.awaitOtherFeedServers(ctx)
		case <-ctx.Done():
			return
		}
		s.mapRegions.Store(s.state.Map.Stats().Regions)
		if _, _, leads := s.node.Leader(); !leads {
			continue
		}
		directory := s.feedDirectory()
		var regions []region.Part
		if len(directory.GetServers()) > 1 {
			// While the size index is being built, the plan does without it.
			regions, _, _ = s.state.Map.Cut(ctx, 0, region.Range{}, shard.MaxQuantiles)
		}
		if plan := s.planner.Plan(directory, regions); plan != nil {
			// A plan that is lost or out of date is made again.
			_, _ = writing.WriteMessage(ctx, s.writes, state.AssignFeedShards, plan, new(emptypb.Empty))
		}
	}
}
