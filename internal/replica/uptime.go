package replica

import (
	"context"
	"time"

	"quarry.example/quarry/server/internal/replica/state"
)

// countUptime proposes a tick for each period that this replica leads, until ctx ends. The time that
// a tick takes to commit counts towards the next. If that is the whole period, a new one starts once the
// tick is settled, so a pause or an outage of any length adds at most one.
func (s *Server) countUptime(ctx context.Context) {
	var due time.Time
	for {
		if due = due.Add(state.TickPeriod); time.Until(due) <= 0 {
			due = time.Now().Add(state.TickPeriod)
		}
		_, _, led := s.node.Leader()
		select {
		case <-time.After(time.Until(due)):
		case <-ctx.Done():
			return
		}
		if led {
			// A tick that is lost only delays expiry.
			_, _ = s.writes.Write(ctx, state.Tick, nil)
		}
	}
}
