package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// readRetryTicks is how long a request for a read index may go unanswered. A voter
	// with no reads also asks this often, so that the election timeout follows the network.
	readRetryTicks = 10
	// readTicks is how long a read may take, beyond an election timeout.
	readTicks = 25
	// labelBytes is the size of what a request carries and its answer repeats: life, read and tick.
	labelBytes = 24
)

type reads struct {
	waiting []read // oldest first
	lastID  uint64
	// asked is the newest read whose index has been requested, of whom and when.
	asked   readRequest
	askedAt int
	// confirmed is the highest read index that a leader has given.
	confirmed uint64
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
	c.reads.waiting = append(c.reads.waiting, read{id: c.reads.lastID, deadline: c.now + c.PatienceTicks() + readTicks, done: done})
}

func (c *Core) readable() error {
	switch {
	case c.phase() != Serving:
		return ErrNotReady
	case c.leader == raft.None && c.now >= c.election.leaderlessSince+c.PatienceTicks()/2:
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
	if r.asked != (readRequest{r.lastID, c.state.Term, c.leader}) || c.now >= r.askedAt+readRetryTicks {
		c.askIndex()
	}
}

// askIndex requests an index for every read so far.
func (c *Core) askIndex() {
	if c.leader == raft.None || c.role == raft.StateLeader && !c.canConfirmReads() {
		return
	}
	r := &c.reads
	r.asked, r.askedAt = readRequest{r.lastID, c.state.Term, c.leader}, c.now
	// The life keeps an answer to an earlier run from passing for a fresh one.
	label := binary.LittleEndian.AppendUint64(make([]byte, 0, labelBytes), c.life)
	label = binary.LittleEndian.AppendUint64(label, r.lastID)
	c.raft.ReadIndex(binary.LittleEndian.AppendUint64(label, uint64(c.now)))
}

// confirmReads gives each index to every read that began before it was requested.
func (c *Core) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != labelBytes || binary.LittleEndian.Uint64(state.RequestCtx) != c.life {
			continue
		}
		c.reads.confirmed = max(c.reads.confirmed, state.Index)
		id := binary.LittleEndian.Uint64(state.RequestCtx[8:])
		c.timeRoundTrip(int(binary.LittleEndian.Uint64(state.RequestCtx[16:])))
		for i := range c.reads.waiting {
			if r := &c.reads.waiting[i]; r.id <= id && r.index == 0 {
				r.index = state.Index
			}
		}
	}
}

func (c *Core) tickReads() {
	if c.now >= c.reads.askedAt+readRetryTicks && c.members.current.votes(c.identity.ID) {
		c.askIndex()
	}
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
