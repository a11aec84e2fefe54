package replica

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// uptimeStep is how often a replica looks whether the cluster has a leader.
const uptimeStep = state.TickPeriod / 10

// countUptime has a tick proposed for each period in which the cluster has had a leader, until ctx ends.
// Every replica counts, so a new leader goes on where the last one stopped. It also finishes an upgrade.
func (s *Server) countUptime(ctx context.Context) {
	var served time.Duration
	var uptime int64
	for looked := time.Now(); ; {
		select {
		case <-time.After(uptimeStep):
		case <-ctx.Done():
			return
		}
		// A longer wait was a pause of this process, or an outage during the last tick.
		waited := time.Since(looked)
		looked = looked.Add(waited)
		leader, _, leads := s.node.Leader()
		if leader != 0 && waited < state.TickPeriod {
			served += waited
		}
		if applied := s.state.Uptime(); applied != uptime {
			served, uptime = 0, applied
		}
		if !leads {
			continue
		}
		if ids := s.state.IDsToShare(framedserver.LargeBytes, s.node.Stamp()); ids != nil {
			// A failure is tried again at the next step.
			_, _ = s.writes.Write(ctx, state.AdoptIDs, ids)
		}
		if served < state.TickPeriod {
			continue
		}
		// A tick that is lost only delays expiry.
		if _, err := s.writes.Write(ctx, state.Tick, wire.AppendUints(nil, uint64(uptime))); err == nil {
			served, uptime = min(served-state.TickPeriod, uptimeStep), s.state.Uptime()
		}
	}
}
