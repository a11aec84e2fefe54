package replica

import (
	"context"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/consensus/quorumtime"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// uptimeStep is how often a replica looks whether the cluster has a leader.
const uptimeStep = state.TickPeriod / 10

// stopwatch measures how long the cluster has had a leader since its last tick.
type stopwatch struct {
	served time.Duration
	looked time.Time
	uptime int64
	// doubts are those of the time that need no more telling. atTick are this replica's when it last applied another's tick, and before that.
	doubts quorumtime.Doubts
	atTick [2]quorumtime.Doubts
}

// follow is for each tick of another leader. A doubt is kept until the third, in case this replica comes to lead:
// the first may have been on its way, and the other leader may have noticed later.
func (w *stopwatch) follow(doubts quorumtime.Doubts) {
	w.doubts, w.atTick = w.atTick[1], [2]quorumtime.Doubts{doubts, w.atTick[0]}
}

// told is for each tick of its own.
func (w *stopwatch) told(doubts quorumtime.Doubts) {
	w.doubts, w.atTick = doubts, [2]quorumtime.Doubts{doubts, doubts}
}

// tick returns the payload of one, which tells of the doubts that are new.
func (w *stopwatch) tick(doubts quorumtime.Doubts) []byte {
	doubted, jumped := doubts.Stamps != w.doubts.Stamps, doubts.Jumps != w.doubts.Jumps
	return wire.AppendUints(nil, uint64(w.uptime), rules.Bit(doubted), rules.Bit(jumped))
}

// look takes the uptime that had been applied by now. A tick carries no time over, since a lease of three must last two whole periods.
func (w *stopwatch) look(applied int64, now time.Time, hasLeader bool) {
	switch waited := now.Sub(w.looked); {
	case applied != w.uptime:
		w.served = 0
	case hasLeader && waited < state.TickPeriod: // A longer wait was a pause of this process, or an outage during the last tick.
		w.served += waited
	}
	w.uptime, w.looked = applied, now
}

// countUptime has a tick proposed for each period in which the cluster has had a leader, until ctx ends.
// Every replica counts, so a new leader goes on where the last one stopped. It also finishes an upgrade.
func (s *Server) countUptime(ctx context.Context) {
	for watch := (stopwatch{looked: time.Now()}); ; {
		select {
		case <-time.After(uptimeStep):
		case <-ctx.Done():
			return
		}
		leader, _, leads := s.node.Leader()
		applied := s.state.Uptime()
		if applied != watch.uptime && !leads {
			watch.follow(s.node.TimeDoubts())
		}
		watch.look(applied, time.Now(), leader != 0)
		if !leads {
			continue
		}
		if ids := s.state.IDsToShare(framedserver.LargeBytes, s.node.Stamp()); ids != nil {
			// A failure is tried again at the next step.
			_, _ = s.writes.Write(ctx, state.AdoptIDs, ids)
		}
		doubts := s.node.TimeDoubts()
		if watch.served < state.TickPeriod {
			s.tellOfJump(ctx, &watch, doubts)
			continue
		}
		// A tick that is lost only delays expiry.
		if _, err := s.writes.Write(ctx, state.Tick, watch.tick(doubts)); err == nil {
			watch.told(doubts)
			watch.look(s.state.Uptime(), time.Now(), true)
		}
	}
}

// tellOfJump does not wait for the next tick. It proposes one that repeats an uptime which is past, and so counts no time.
func (s *Server) tellOfJump(ctx context.Context, watch *stopwatch, doubts quorumtime.Doubts) {
	if doubts.Jumps == watch.doubts.Jumps || watch.uptime == 0 || s.state.Version() < state.Version9 {
		return
	}
	past := stopwatch{doubts: watch.doubts}
	if _, err := s.writes.Write(ctx, state.Tick, past.tick(doubts)); err == nil {
		watch.told(doubts)
	}
}
