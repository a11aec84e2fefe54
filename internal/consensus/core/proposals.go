package core

import (
	"quarry.example/quarry/server/internal/consensus/wal"
)

// graceTicks is how long a replica that has just stopped leading keeps its
// proposals. Most changes of leader are planned and take a few milliseconds,
// after which the proposals commit as if nothing had happened.
const graceTicks = 15

// Gate is the backpressure on proposals: what would become of one made now.
type Gate int

// The gates.
const (
	Refuse Gate = iota // it would fail at once
	Hold               // it would wait, so the caller had better keep batching
	Accept
)

// proposals follows each proposal until it is dispatched or has failed.
type proposals struct {
	host      Host
	machine   StateMachine
	pipeline  pipeline
	clock     *clock
	raft      *raftNode
	timeout   *electionTimeout
	writer    *logWriter
	transfer  *leaderTransfer
	forkCheck *forkCheck
	yielding  *yielding

	held       []proposal // not yet in the log
	logged     []proposal // in the log, in order
	graceUntil int
	stopped    bool
}

type proposal struct {
	at     wal.Position
	data   []byte
	waiter any
}

func (p *proposals) idle() bool { return len(p.held)+len(p.logged) == 0 }

func (p *proposals) inGracePeriod() bool { return p.clock.now < p.graceUntil }
func (p *proposals) endGracePeriod()     { p.graceUntil = p.clock.now }

func (p *proposals) beginGracePeriod() {
	p.graceUntil = p.clock.now + graceTicks + 2*p.timeout.slackTicks()
}

func (p *proposals) gate() Gate {
	if len(p.held) > 0 {
		return Hold
	}
	return p.gateForNext()
}

// gateForNext is the gate for the proposal that is first in line.
func (p *proposals) gateForNext() Gate {
	switch {
	case p.stopped:
		return Refuse
	case !p.raft.isLeader():
		if !p.raft.hasLeader() && p.inGracePeriod() {
			return Hold
		}
		return Refuse
	case p.transfer.started(), p.writer.full(), p.pipelineFull(), p.yielding.holds(), !p.forkCheck.done():
		return Hold
	case len(p.raft.log.confChanges) > 0:
		// Whoever holds an entry after a change of membership then knows that the change is committed.
		return Hold
	}
	return Accept
}

func (p *proposals) pipelineFull() bool {
	return p.pipeline.full(p.raft.applied.Index, p.raft.state.Commit, p.raft.log.last.Index)
}

func (p *proposals) add(data []byte, waiter any) {
	if !p.raft.started() {
		p.fail([]proposal{{waiter: waiter}}, ErrNotLeader)
		return
	}
	p.held = append(p.held, proposal{data: data, waiter: waiter})
}

// advance moves held proposals into the log, as far as the gate allows.
func (p *proposals) advance() {
	if !p.raft.isLeader() {
		p.pipeline.reset()
	}
	if !p.raft.isLeader() && !p.inGracePeriod() {
		p.failAll(ErrNotLeader)
	}
	for len(p.held) > 0 {
		gate, next := p.gateForNext(), p.held[0]
		if gate == Hold {
			return
		}
		p.held = p.held[1:]
		accepted := gate == Accept && p.raft.raw.Propose(next.data) == nil
		if !accepted {
			p.fail([]proposal{next}, ErrNotLeader)
			continue
		}
		p.logged = append(p.logged, proposal{at: wal.Position{Term: p.raft.state.Term, Index: p.raft.log.last.Index + 1}, waiter: next.waiter})
		p.pipeline.add(p.raft.log.last.Index+1, len(next.data))
		p.yielding.observeProposed(len(next.data))
		p.raft.drainReady()
	}
}

// takeWaiter returns the waiter of a committed entry, or nil if it was not proposed here.
func (p *proposals) takeWaiter(at wal.Position) (waiter any) {
	if len(p.logged) > 0 && p.logged[0].at == at {
		waiter, p.logged = p.logged[0].waiter, p.logged[1:]
	}
	return waiter
}

func (p *proposals) stop() {
	p.stopped = true
	p.failAll(ErrStopped)
}

func (p *proposals) failAll(cause error) {
	p.fail(append(p.logged, p.held...), cause)
	p.logged, p.held = nil, nil
}

// failOverwritten fails those whose entries another leader has replaced.
func (p *proposals) failOverwritten() {
	for i, logged := range p.logged {
		if !p.raft.log.holds(logged.at) {
			p.fail(p.logged[i:], ErrNotLeader)
			p.logged = p.logged[:i:i]
			return
		}
	}
}

func (p *proposals) fail(failed []proposal, cause error) {
	if len(failed) == 0 {
		return
	}
	p.host.Run(ApplyQueue, func() error {
		for _, f := range failed {
			if f.waiter != nil {
				p.machine.Lost(f.waiter, cause)
			}
		}
		return nil
	}, nil)
}
