package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

type members struct {
	// current is the membership as of the last dispatched entry.
	current Membership
	// newest is the latest committed membership that anyone has told of.
	newest Membership
	// tellAt is when the members are next told of newest.
	tellAt int
	// change is the operator's change that is under way.
	change *change
	// settledAt is an index that must be applied before the next change.
	settledAt uint64
	// recentCommit is the commit index a tick ago: a learner that has reached
	// it is keeping up.
	recentCommit uint64
	// promotion is the check that precedes giving a learner its vote.
	promotion *livenessCheck
}

type change struct {
	// plan returns the membership wanted and the replica that differs in it.
	plan     func() (Membership, uint64, error)
	done     func(id uint64, err error)
	id       uint64
	index    uint64 // of its entry, once proposed
	term     uint64
	deadline int
	// liveness must be passed by a majority, both before and after the change.
	liveness livenessCheck
	// sealed says that an entry follows the committed change. Commit indexes are
	// saved only with entries, and a restart must not need a removed replica.
	committed, sealed bool
}

const (
	// changeTicks is how long a change of membership may take.
	changeTicks = 500
	// retellTicks is how often word of the membership is repeated, since it may be lost.
	retellTicks = 50
)

// learn takes word of a committed membership.
func (c *Core) learn(m Membership) {
	if m.Version > c.members.newest.Version {
		c.members.newest, c.members.tellAt = m, c.now
		for _, member := range m.Members {
			c.Host.Meet(member)
		}
	}
}

// spreadMembership keeps the members up to date. One that knows only replicas
// which have since been removed has nobody to ask, and no address to answer to.
func (c *Core) spreadMembership() {
	if c.now < c.members.tellAt {
		return
	}
	c.members.tellAt = c.now + retellTicks
	for _, m := range c.members.newest.Members {
		if m.ID != c.identity.ID {
			c.tellMembership(m.ID)
		}
	}
}

// tellMembership sends an answer to no question, which no round of recovery counts.
func (c *Core) tellMembership(id uint64) {
	c.send(Message{To: id, Answer: &Answer{Membership: c.members.newest}})
}

func (c *Core) setMembership(m Membership) {
	c.members.current = m
	c.learn(m)
}

func (c *Core) removed() bool { return c.members.newest.Removed(c.identity.ID) }

// AddMember adds the replica at address as a learner, which unless learner is
// set becomes a voter when it has caught up. Repeating it is harmless.
func (c *Core) AddMember(address string, learner bool, done func(id uint64, err error)) {
	c.beginChange(done, func() (Membership, uint64, error) {
		m := c.members.current
		wanted := Member{ID: m.NextID, Address: address, Learner: true, Joining: !learner}
		i := slices.IndexFunc(m.Members, func(member Member) bool { return member.Address == address })
		switch {
		case i < 0 && len(m.Members) >= MaxMembers:
			return m, 0, Refused("a cluster has at most %d members", MaxMembers)
		case i < 0:
		case m.Members[i].Learner:
			wanted.ID = m.Members[i].ID
		case learner:
			return m, 0, Refused("%s is already the voting replica %d", address, m.Members[i].ID)
		default:
			return m, m.Members[i].ID, nil
		}
		return m.with(wanted), wanted.ID, nil
	})
}

// RemoveMember removes a replica for good. Asked to remove itself, the leader
// hands over and answers ErrNotLeader, so that its successor is asked.
func (c *Core) RemoveMember(id uint64, done func(error)) {
	if id == c.identity.ID && c.role == raft.StateLeader {
		c.Transfer(raft.None, func(err error) {
			if err == nil {
				err = ErrNotLeader
			}
			done(err)
		})
		return
	}
	c.beginChange(func(_ uint64, err error) { done(err) }, func() (Membership, uint64, error) {
		m := c.members.current
		switch {
		case id == raft.None || id >= m.NextID:
			return m, id, Refused("there is no replica %d", id)
		case m.Removed(id):
			return m, id, nil
		case id == c.identity.ID:
			return m, id, ErrNotLeader
		}
		return m.without(id), id, nil
	})
}

func (c *Core) beginChange(done func(uint64, error), plan func() (Membership, uint64, error)) {
	switch {
	case c.role != raft.StateLeader:
		done(0, ErrNotLeader)
	case c.members.change != nil:
		done(0, Refused("another change of membership is under way"))
	default:
		c.members.change = &change{plan: plan, done: done, deadline: c.now + changeTicks, liveness: c.beginLivenessCheck()}
	}
}

func (c *Core) endChange(result error) {
	if ch := c.members.change; ch != nil {
		c.members.change = nil
		ch.done(ch.id, result)
	}
}

// commitByHearsay puts into effect a change that is in this log and that another
// replica knows to be committed. With no leader to say so, an election might
// otherwise wait for the vote of a replica that has been removed.
func (c *Core) commitByHearsay() {
	entry := c.members.newest.Entry
	if term, err := c.log.Term(entry.Index); err == nil && term == entry.Term && entry.Index > c.state.Commit && c.leader == raft.None {
		c.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(c.state.Term), Commit: new(entry.Index)})
		c.drainReady()
	}
}

func (c *Core) tickMembers() {
	c.drainReady()
	c.commitByHearsay()
	ms := &c.members
	switch ch := ms.change; {
	case ch != nil && c.leader != c.identity.ID && c.now >= c.proposals.graceUntil:
		c.endChange(ErrNotLeader)
	case ch != nil && c.now >= ch.deadline:
		c.endChange(ErrUnavailable)
	case !c.mayChangeMembership():
	case ch == nil:
		c.promoteLearner()
	case ch.sealed:
		c.endChange(nil)
	case ch.committed:
		ch.sealed = c.raft.Propose(nil) == nil
		c.drainReady()
		ms.settledAt = c.log.last.Index
	default:
		c.proposePlan(ch)
	}
	ms.recentCommit = c.state.Commit
}

// mayChangeMembership is stricter than the library, which would silently turn
// a change that came too early into an empty entry.
func (c *Core) mayChangeMembership() bool {
	return c.role == raft.StateLeader && c.handover == nil && c.applied.Term == c.state.Term && c.applied.Index >= c.members.settledAt
}

func (c *Core) proposePlan(ch *change) {
	next, id, err := ch.plan()
	ch.id = id
	if err != nil || next.Version == c.members.current.Version {
		c.endChange(err)
		return
	}
	alive := c.alive(ch.liveness)
	if !next.hasMajority(alive) || !c.members.current.hasMajority(alive) {
		// A voter that answers heartbeats has until the deadline to save the entry.
		silent := c.now >= ch.liveness.began+c.PatienceTicks() && !next.hasMajority(c.responsive)
		if silent || c.now+1 >= ch.deadline {
			failed := c.members.current.voters(func(id uint64) bool { return !alive(id) })
			c.endChange(Refused("too few voters are answering to form a majority after this change: replicas %v did not save a new entry", failed))
		}
		return
	}
	if err := c.proposeMembership(next, id); err != nil {
		c.endChange(err)
		return
	}
	ch.term, ch.index = c.state.Term, c.members.settledAt
}

// promoteLearner gives a vote to a joining learner that keeps up. That can raise the size of a
// majority, so the learner and a majority of the present voters must first prove alive.
func (c *Core) promoteLearner() {
	ms := &c.members
	keepsUp := func(m Member) bool { return m.Joining && c.responsive(m.ID) && c.matches()[m.ID] >= ms.recentCommit }
	if ms.promotion != nil && c.now >= ms.promotion.began+changeTicks {
		ms.promotion = nil
	}
	if ms.promotion == nil {
		if !slices.ContainsFunc(ms.current.Members, keepsUp) {
			return
		}
		ms.promotion = new(c.beginLivenessCheck())
	}
	alive := c.alive(*ms.promotion)
	i := slices.IndexFunc(ms.current.Members, func(m Member) bool { return m.Joining && alive(m.ID) })
	if i < 0 || !ms.current.hasMajority(alive) {
		return
	}
	m := ms.current.Members[i]
	if err := c.proposeMembership(ms.current.with(Member{ID: m.ID, Address: m.Address}), m.ID); err != nil {
		c.Logger.Warn("cannot promote a learner", "replica", m.ID, "error", err)
	}
}

func (c *Core) proposeMembership(next Membership, changed uint64) error {
	confChange, err := next.confChange(changed)
	if err != nil {
		return err
	}
	if err := c.raft.ProposeConfChange(confChange); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	c.drainReady()
	c.members.settledAt, c.members.promotion = c.log.last.Index, nil
	return nil
}

// commitChange puts a committed change of membership into effect.
func (c *Core) commitChange(e *pb.Entry) {
	confChange, m := decodeConfChange(e)
	m.Entry = position(e)
	c.raft.ApplyConfChange(confChange)
	c.setMembership(m)
	c.log.confChanges = slices.DeleteFunc(c.log.confChanges, func(other *pb.Entry) bool { return other.GetIndex() <= e.GetIndex() })
	c.Logger.Info("membership changed", "change", confChange.GetType().String(), "replica", confChange.GetNodeId())
	if ch := c.members.change; ch != nil && ch.index == e.GetIndex() && ch.term == e.GetTerm() {
		ch.committed = true
	}
}

// pendingMemberships are those in the log that have not taken effect here.
func (c *Core) pendingMemberships() (pending []Membership) {
	for _, e := range c.log.confChanges {
		_, m := decodeConfChange(e)
		pending = append(pending, m)
	}
	return pending
}
