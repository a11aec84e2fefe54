package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// readRetryTicks is how long a request for a read index may go unanswered.
	readRetryTicks = 10
	// readTicks is how long a read may take, beyond an election timeout.
	readTicks = 25
)

type reads struct {
	waiting []read // oldest first
	lastID  uint64
	// asked is the newest read whose index has been requested, of whom and when.
	asked   readRequest
	askedAt int
}

type readRequest struct{ id, term, leader uint64 }

type read struct {
	id       uint64
	index    uint64 // 0 until the leader has confirmed one
	deadline int
	done     func(index uint64, err error)
}

// Read calls done once the state machine holds every entry that was committed,
// anywhere, before this call. index is a position that covers them all.
func (c *Core) Read(done func(index uint64, err error)) {
	if err := c.readable(); err != nil {
		done(0, err)
		return
	}
	c.reads.lastID++
	c.reads.waiting = append(c.reads.waiting, read{id: c.reads.lastID, deadline: c.now + c.ElectionTicks + readTicks, done: done})
}

func (c *Core) readable() error {
	switch {
	case c.phase() != Serving:
		return ErrNotReady
	case c.leader == raft.None && c.now >= c.election.leaderlessSince+c.ElectionTicks/2:
		return ErrUnavailable
	}
	return nil
}

// canConfirmReads holds back a new leader, which may not know the commit index.
// The library does that too, except for a leader that is the only voter.
func (c *Core) canConfirmReads() bool {
	return c.role == raft.StateLeader && c.log.terms.At(c.state.Commit) == c.state.Term
}

func (c *Core) settleReads() {
	r := &c.reads
	for len(r.waiting) > 0 && r.waiting[0].index != 0 && r.waiting[0].index <= c.applied.Index {
		r.waiting[0].done(r.waiting[0].index, nil)
		r.waiting = r.waiting[1:]
	}
	if len(r.waiting) == 0 || r.waiting[len(r.waiting)-1].index != 0 {
		return
	}
	request := readRequest{r.lastID, c.state.Term, c.leader}
	if request == r.asked && c.now < r.askedAt+readRetryTicks {
		return
	}
	if c.leader == raft.None || c.role == raft.StateLeader && !c.canConfirmReads() {
		return
	}
	r.asked, r.askedAt = request, c.now
	// The life keeps an answer to an earlier run from passing for a fresh one.
	c.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.life), r.lastID))
}

// confirmReads gives each index to every read that began before it was requested.
func (c *Core) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != c.life {
			continue
		}
		id := binary.LittleEndian.Uint64(state.RequestCtx[8:])
		for i := range c.reads.waiting {
			if r := &c.reads.waiting[i]; r.id <= id && r.index == 0 {
				r.index = state.Index
			}
		}
	}
}

func (c *Core) tickReads() {
	if err := c.readable(); err != nil {
		c.failReads(err)
	}
	c.reads.waiting = slices.DeleteFunc(c.reads.waiting, func(r read) bool {
		late := c.now >= r.deadline
		if late {
			r.done(0, ErrUnavailable)
		}
		return late
	})
}

func (c *Core) failReads(cause error) {
	for _, r := range c.reads.waiting {
		r.done(0, cause)
	}
	c.reads.waiting = nil
}
