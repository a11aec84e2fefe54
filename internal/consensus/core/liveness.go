package core

// livenessCheck finds out which members are alive now. Having been heard from lately proves
// nothing: a replica may have died since, or have a disk that hangs. A member passes by
// saving an entry that was appended after the check began.
type livenessCheck struct {
	raft       *raftNode
	responsive func(id uint64) bool

	index uint64
	began int
}

func (d *failureDetector) beginLivenessCheck() *livenessCheck {
	return &livenessCheck{raft: d.raft, responsive: d.responsive, index: d.raft.log.last.Index + 1, began: d.clock.now}
}

// poll returns a test for the members that have passed so far. If no proposal has supplied the
// check's entry, it appends an empty one.
func (l *livenessCheck) poll() (alive func(id uint64) bool) {
	// No entry may follow a change of membership that is not committed: see proposals.gateForNext.
	if log := l.raft.log; l.raft.isLeader() && log.last.Index < l.index && len(log.confChanges) == 0 {
		_ = l.raft.raw.Propose(nil) // If it is dropped, the next call tries again.
		l.raft.drainReady()
	}
	matches := l.raft.matches()
	return func(id uint64) bool { return matches[id] >= l.index && l.responsive(id) }
}
