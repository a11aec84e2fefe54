package replica

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
)

// skipAheadIfForced queues a SkipAhead command if this replica leads after a forced recovery, which
// may have lost allocations, and none has been applied since. Repeats do nothing. It is called before
// each allocation, and periodically, since only the replicas that took part know of the recovery.
func (s *Server) skipAheadIfForced() error {
	term := s.node.ForcedTerm()
	if term == 0 || term <= s.state.SkippedTerm() || !state.SkipAhead.KnownAt(s.proposals.version()) {
		return nil
	}
	return s.propose(state.SkipAhead, wire.AppendUints(nil, term), newFuture(), 0)
}
