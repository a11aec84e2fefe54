package replica

import (
	"context"
	"time"

	"quarry.example/quarry/server/internal/replica/state"
)

// countUptime proposes a tick for each period that this replica leads, until ctx ends. A period
// starts once the last tick is settled, so a pause or an outage of any length adds at most one.
func (s *Server) countUptime(ctx context.Context) {
	for {
		_, _, led := s.node.Leader()
		select {
		case <-time.After(state.TickPeriod):
		case <-ctx.Done():
			return
		}
		if led && state.Tick.KnownAt(s.proposals.version()) {
			// A tick that is lost only delays expiry.
			_, _ = s.write(ctx, state.Tick, nil)
		}
	}
}
