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
	to       uint64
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
	if to == raft.None && c.role == raft.StateLeader {
		to, _ = c.bestSuccessor()
	}
	if err := c.checkSuccessor(to); err != nil {
		done(err)
		return
	}
	c.handover = &handover{to: to, deadline: c.now + c.PatienceTicks(), done: []func(error){done}}
	c.raft.TransferLeader(to)
}

func (c *Core) checkSuccessor(id uint64) error {
	switch {
	case c.role != raft.StateLeader:
		return ErrNotLeader
	case c.handover != nil:
		return Refused("a handover to replica %d is under way", c.handover.to)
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
	if h := c.handover; h != nil && h.to != c.leader {
		c.endHandover(fmt.Errorf("%w: replica %d was elected instead of replica %d", ErrUnavailable, c.leader, h.to))
	}
	c.endHandover(nil)
}

func (c *Core) tickHandover() {
	h := c.handover
	if h == nil || c.now < h.deadline {
		return
	}
	if c.role == raft.StateLeader {
		c.raft.TransferLeader(c.identity.ID) // calls it off
	}
	c.endHandover(fmt.Errorf("%w: replica %d did not take over in time", ErrUnavailable, h.to))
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
