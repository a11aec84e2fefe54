package core

import "go.etcd.io/raft/v3"

// livenessCheck finds out which members are alive now. Having been heard from lately proves
// nothing: a replica may have died since, or have a disk that hangs. A member passes by
// saving an entry that was appended after the check began.
type livenessCheck struct {
	index uint64
	began int
}

func (c *Core) beginLivenessCheck() livenessCheck {
	return livenessCheck{index: c.log.last.Index + 1, began: c.now}
}

// alive returns a test for the members that have passed so far. If no proposal has supplied the
// check's entry, it appends an empty one.
func (c *Core) alive(check livenessCheck) func(id uint64) bool {
	// No entry may follow a change of membership that is not committed: see room.
	if c.role == raft.StateLeader && c.log.last.Index < check.index && len(c.log.confChanges) == 0 {
		_ = c.raft.Propose(nil) // If it is dropped, the next call tries again.
		c.drainReady()
	}
	matches := c.matches()
	return func(id uint64) bool { return matches[id] >= check.index && c.responsive(id) }
}
