package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxSuccessorLag is how many entries a successor may lack. Proposals wait
// while it fetches them.
const maxSuccessorLag = 256

type handover struct {
	// to is 0 until a voter has passed liveness, unless the caller named one.
	to       uint64
	liveness livenessCheck
	// started says that the successor has passed. Proposals wait from then on.
	started  bool
	deadline int
	done     []func(error)
}

// Transfer hands leadership to a voter, or if to is 0 to the best placed one.
// done is called when that replica is known to lead.
func (c *Core) Transfer(to uint64, done func(error)) {
	if h := c.handover; h != nil && (to == raft.None || to == h.to) {
		h.done = append(h.done, done)
		return
	}
	if to != raft.None && to == c.leader {
		done(nil)
		return
	}
	likely := to
	if to == raft.None && c.role == raft.StateLeader {
		likely, _ = c.bestSuccessor()
	}
	if err := c.checkSuccessor(likely); err != nil {
		done(err)
		return
	}
	c.handover = &handover{to: to, liveness: c.beginLivenessCheck(), deadline: c.now + c.PatienceTicks(), done: []func(error){done}}
}

func (c *Core) handingOver() bool { return c.handover != nil && c.handover.started }

// settleHandover starts the handover once its successor has proved alive.
func (c *Core) settleHandover() {
	h := c.handover
	if h == nil || h.started || c.role != raft.StateLeader {
		return
	}
	alive, to := c.alive(h.liveness), h.to
	if to == raft.None {
		to, _ = c.bestSuccessor()
	}
	if alive(to) {
		h.to, h.started, h.deadline = to, true, c.now+c.PatienceTicks()
		c.raft.TransferLeader(to)
	}
}

func (c *Core) checkSuccessor(id uint64) error {
	switch {
	case c.role != raft.StateLeader:
		return ErrNotLeader
	case c.handover != nil:
		return Refused("another handover is under way")
	case id == raft.None:
		return Refused("no other voter is answering")
	case !c.members.current.votes(id):
		return Refused("replica %d is not a voting member", id)
	case !c.responsive(id):
		return Refused("replica %d is not answering", id)
	case c.matches()[id]+maxSuccessorLag < c.state.Commit:
		return Refused("replica %d is still catching up", id)
	}
	return nil
}

// matches says how much of this leader's log each member has saved.
func (c *Core) matches() map[uint64]uint64 {
	matches := map[uint64]uint64{}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matches[id] = p.Match })
	return matches
}

// bestSuccessor is the other voter with the most log that answered last.
func (c *Core) bestSuccessor() (id, match uint64) {
	matches, heard := c.matches(), c.election.heard
	for _, m := range c.members.current.Members {
		if m.Learner || m.ID == c.identity.ID || !c.responsive(m.ID) {
			continue
		}
		if id == raft.None || matches[m.ID] > match || matches[m.ID] == match && heard[m.ID] > heard[id] {
			id, match = m.ID, matches[m.ID]
		}
	}
	return id, match
}

// noteSuccessor ends a handover when a new leader is known.
func (c *Core) noteSuccessor() {
	switch h := c.handover; {
	case h == nil, !h.started && c.leader == c.identity.ID:
	case h.to == raft.None, h.to == c.leader:
		c.endHandover(nil)
	default:
		c.endHandover(fmt.Errorf("%w: replica %d was elected instead of replica %d", ErrUnavailable, c.leader, h.to))
	}
}

func (c *Core) tickHandover() {
	h := c.handover
	if h == nil || c.now < h.deadline {
		return
	}
	switch {
	case h.started:
		if c.role == raft.StateLeader {
			c.raft.TransferLeader(c.identity.ID) // calls it off
		}
		c.endHandover(fmt.Errorf("%w: replica %d did not take over in time", ErrUnavailable, h.to))
	case c.role != raft.StateLeader:
		c.endHandover(ErrNotLeader)
	case h.to == raft.None:
		c.endHandover(Refused("no other voter is answering: none saved a new entry in time"))
	default:
		c.endHandover(Refused("replica %d is not answering: it did not save a new entry in time", h.to))
	}
}

func (c *Core) endHandover(result error) {
	h := c.handover
	if c.handover = nil; h == nil {
		return
	}
	for _, done := range h.done {
		done(result)
	}
}
