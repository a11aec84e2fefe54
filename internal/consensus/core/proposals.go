package core

import (
	"go.etcd.io/raft/v3"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// graceTicks is how long a replica that has just stopped leading keeps its
// proposals. Most changes of leader are planned and take a few milliseconds,
// after which the proposals commit as if nothing had happened.
const graceTicks = 15

// The pipeline is kept shallow so that small proposals gather into large ones.
// Holding back large ones would gain nothing and cap the throughput, so those
// of largeProposalBytes or more are limited only by maxPipelineBytes.
const (
	largeProposalBytes = 32 << 10
	maxPipelineBytes   = 4 << 20
)

// Gate says what would become of a proposal.
type Gate int

// The gates.
const (
	Refuse Gate = iota // it would be lost at once
	Hold               // it would wait, so it had better keep growing
	Accept
)

type proposals struct {
	held       []proposal // taken while the gate was closing
	logged     []proposal // in the log, in order
	lastBytes  int        // the size of the last one logged
	graceUntil int
}

type proposal struct {
	at     wal.Position
	data   []byte
	waiter any
}

// Gate may be called outside Do, though not during it.
func (c *Core) Gate() Gate {
	if len(c.proposals.held) > 0 {
		return Hold
	}
	return c.room()
}

func (c *Core) room() Gate {
	switch {
	case c.stopped != nil:
		return Refuse
	case c.role != raft.StateLeader:
		if c.leader == raft.None && c.now < c.proposals.graceUntil {
			return Hold
		}
		return Refuse
	case c.handingOver(), c.writer.full(), c.pipelineFull():
		return Hold
	case len(c.log.confChanges) > 0:
		// Whoever holds an entry after a change then knows that it is committed.
		return Hold
	}
	return Accept
}

func (c *Core) pipelineFull() bool {
	p, last, depth := &c.proposals, c.log.last.Index, uint64(c.PipelineDepth)
	if p.lastBytes >= largeProposalBytes {
		return (last-c.applied.Index)*uint64(p.lastBytes) >= maxPipelineBytes
	}
	return last-c.state.Commit >= depth || last-c.applied.Index >= 2*depth
}

// Propose offers data for the log. If Gate then says Hold, the caller must neither
// change data nor offer more until it no longer does.
func (c *Core) Propose(data []byte, waiter any) {
	if c.raft == nil {
		c.lose([]proposal{{waiter: waiter}}, ErrNotLeader)
		return
	}
	c.proposals.held = append(c.proposals.held, proposal{data: data, waiter: waiter})
}

// Idle reports whether no proposal waits for its outcome.
func (c *Core) Idle() bool { return len(c.proposals.held)+len(c.proposals.logged) == 0 }

func (c *Core) settleProposals() {
	p := &c.proposals
	if c.role != raft.StateLeader && c.now >= p.graceUntil {
		c.loseProposals(ErrNotLeader)
	}
	for len(p.held) > 0 {
		gate, next := c.room(), p.held[0]
		if gate == Hold {
			return
		}
		p.held = p.held[1:]
		if gate == Refuse || c.raft.Propose(next.data) != nil {
			c.lose([]proposal{next}, ErrNotLeader)
			continue
		}
		p.logged = append(p.logged, proposal{at: wal.Position{Term: c.state.Term, Index: c.log.last.Index + 1}, waiter: next.waiter})
		p.lastBytes = len(next.data)
		c.drainReady()
	}
}

func (c *Core) loseProposals(cause error) {
	c.lose(append(c.proposals.logged, c.proposals.held...), cause)
	c.proposals.logged, c.proposals.held = nil, nil
}

// loseReplacedProposals gives up on those whose entries have left the log.
func (c *Core) loseReplacedProposals() {
	logged := c.proposals.logged
	for i, p := range logged {
		if term, err := c.log.Term(p.at.Index); err != nil || term != p.at.Term {
			c.lose(logged[i:], ErrNotLeader)
			c.proposals.logged = logged[:i:i]
			return
		}
	}
}

func (c *Core) lose(lost []proposal, cause error) {
	if len(lost) == 0 {
		return
	}
	c.Host.Run(ApplyLane, func() error {
		for _, p := range lost {
			if p.waiter != nil {
				c.Machine.Lost(p.waiter, cause)
			}
		}
		return nil
	}, nil)
}
