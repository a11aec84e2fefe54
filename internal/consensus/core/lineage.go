package core

import (
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Fork is a forced recovery that went on without proof. From there the log may differ from that
// of a replica which took no part, even at the same term and index.
type Fork struct {
	// ID is random. Forks have no order: the side that was given up may have had more of them.
	ID uint64
	// Term is above those of the entries before the fork, and below those after it.
	Term uint64
	// Base is the end of the log that it goes on from. No leader after it has less.
	Base wal.Position
}

// Lineage is the forks that a history has been through, oldest first. Each lineage is a Raft group of
// its own, whose members are deaf to all others'. journal/lineages.md has the argument. Values are
// never changed in place.
type Lineage []Fork

func (l Lineage) last() Fork {
	if len(l) == 0 {
		return Fork{}
	}
	return l[len(l)-1]
}

// ID tells the lineage from all others. It is 0 for the one that the cluster was founded in.
func (l Lineage) ID() uint64 { return l.last().ID }

// includes reports whether this lineage is the other, or descends from it.
func (l Lineage) includes(other Lineage) bool {
	return len(l) >= len(other) && l[:len(other)].ID() == other.ID()
}

func (l Lineage) descendsFrom(other Lineage) bool { return len(l) > len(other) && l.includes(other) }

// at returns the lineage in which this one's entries of a term were written.
func (l Lineage) at(term uint64) Lineage {
	if i := slices.IndexFunc(l, func(f Fork) bool { return f.Term > term }); i >= 0 {
		return l[:i]
	}
	return l
}

// Opener has the entry with which a lineage opens, and in which the state machine makes up for
// what may have been lost. Nothing else is proposed or read in a lineage until that is applied.
type Opener interface {
	// Opening returns the entry for a lineage.
	Opening(lineage uint64) []byte
	// Opened returns the lineage of the last such entry in the state. It is called beside ApplyQueue.
	Opened() uint64
}

// opening gets the lineage's entry into the log.
type opening struct {
	opener   Opener
	identity *identityStore
	raft     *raftNode

	// applied is the last lineage that was seen to be open, and proposedIn the term of the last proposal.
	applied, proposedIn uint64
}

func (o *opening) done() bool {
	lineage := o.identity.Lineage.ID()
	if o.applied != lineage && o.opener.Opened() == lineage {
		o.applied = lineage
	}
	return o.applied == lineage
}

// advance proposes the entry, once this leader has applied all that its predecessors wrote.
func (o *opening) advance() {
	term := o.raft.state.Term
	if !o.raft.isLeader() || o.done() || o.proposedIn == term || o.raft.applied.Term != term || len(o.raft.log.confChanges) > 0 {
		return
	}
	if o.raft.raw.Propose(o.opener.Opening(o.identity.Lineage.ID())) == nil {
		o.proposedIn = term
	}
	o.raft.drainReady()
}

func (c *Core) inLineage(l Lineage) bool { return l.ID() == c.identity.Lineage.ID() }

// receiveForeign takes a message from a replica of another lineage.
func (c *Core) receiveForeign(m Message) {
	c.yielder.observe(m)
	switch request, response := m.RecoveryRequest, m.RecoveryResponse; {
	case request != nil && m.Lineage.descendsFrom(c.identity.Lineage):
		// Their recovery need not wait for a replica that holds nothing of their lineage, and can promise
		// nothing in it: it answers as an empty disk does. The reverse would bring back what was given up.
		c.send(Message{To: m.From, RecoveryResponse: &RecoveryResponse{
			Nonce: request.Nonce, Term: request.Term, Incarnation: c.incarnation, Damaged: true, Foreign: true,
		}})
	case request != nil:
		c.members.gossipTo(m.From)
	case response != nil && response.Foreign:
		c.recovery.receive(m.From, *response)
	}
}

// enterLineage makes this replica a founder of the offered lineage. It has promised nothing there,
// so it is fenced at once.
func (c *Core) enterLineage(offer Offer) {
	entered := c.identity.identity
	entered.Lineage, entered.GivenUpFor = offer.Lineage, nil
	if err := c.identity.save(entered); err != nil {
		c.Stop(err)
		return
	}
	c.config.Logger.Warn("recovering without proof, as the operator asked: acknowledged reports may have been lost", "lineage", offer.Lineage.ID())
	c.failRequests() // They would be applied before the opening entry.
	c.members.startOver(offer.Membership)
	c.yielder.reset()
	c.recovery.startOver(offer.Lineage.last())
}

func (c *Core) failRequests() {
	c.proposals.endGracePeriod()
	c.proposals.failAll(ErrNotLeader)
	c.reads.failAll(ErrNotReady)
}

// Prevailing is the last lineage that this replica knows to have opened, or nil. The Host must keep
// telling it to whoever has dialled this replica. It may be called outside Do, though not during it.
func (c *Core) Prevailing() Lineage {
	if c.identity.GivenUpFor == nil && c.opening.done() {
		return c.identity.Lineage
	}
	return c.identity.GivenUpFor
}

// HearOf takes another replica's Prevailing. If that has given up this one's history, this one leaves Raft for
// good, even with a leader: those who were absent can be a majority of members whose addition was lost.
func (c *Core) HearOf(opened Lineage) {
	if !c.raft.started() || !opened.descendsFrom(c.identity.Lineage) || c.identity.GivenUpFor != nil || c.recovery.savingIdentity() {
		return
	}
	givenUp := c.identity.identity
	givenUp.GivenUpFor = opened
	if err := c.identity.save(givenUp); err != nil {
		c.Stop(err)
		return
	}
	c.config.Logger.Warn("a forced recovery has given up this replica's history, so it no longer serves")
	c.recovery.leaveRaft()
	c.failRequests()
}
