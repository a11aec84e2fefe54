package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// turnTicks separates the campaigns of followers that lost their leader at
	// the same moment, so that they do not split the vote.
	turnTicks = 3
	// retryTicks is the least wait before another campaign.
	retryTicks = 10
	// maxBackoff is how many times longer that wait can grow, for slow disks.
	maxBackoff = 16
	// A leader whose write has taken slowDiskTicks hands over to a follower that
	// is ahead of it. After hungDiskTicks it steps down whatever the others do.
	slowDiskTicks = 50
	hungDiskTicks = 500
)

// election replaces the library's election timer, whose jitter cannot be
// seeded. Only a leader's RawNode is ever ticked.
type election struct {
	heard           map[uint64]int // when each replica last spoke in this term
	campaignAt      int
	candidacies     int // since there was last a leader
	leaderlessSince int
	lastLeader      uint64
	lastLeaderTerm  uint64
	count           uint64 // terms in which this replica has seen a leader
	// urged is the leader's call to take over, kept until urgedUntil.
	urged      *pb.Message
	urgedUntil int
}

// hear notes a sign of life.
func (c *Core) hear(m *pb.Message) {
	if c.drainReady(); m.GetTerm() != c.state.Term {
		return
	}
	c.election.heard[m.GetFrom()] = c.now
	if m.GetFrom() == c.leader {
		c.election.campaignAt = c.now + c.ElectionTicks + c.turn()
	}
}

// turn is how long this replica lets the others campaign first.
func (c *Core) turn() (ticks int) {
	for _, m := range c.members.current.Members {
		if !m.Learner && m.ID < c.identity.ID && m.ID != c.election.lastLeader {
			ticks += turnTicks
		}
	}
	return ticks
}

// Disconnected says that a replica's connection closed. A leader that died is
// then replaced at once; if it lives, the others refuse the pre-vote.
func (c *Core) Disconnected(id uint64) {
	if c.raft != nil && id == c.leader && c.role == raft.StateFollower {
		c.forgetLeader()
		c.election.campaignAt = c.now + 1 + c.turn()
	}
}

// Unreachable says that messages to a replica were dropped.
func (c *Core) Unreachable(id uint64) {
	if c.role == raft.StateLeader {
		c.raft.ReportUnreachable(id)
	}
}

// forgetLeader frees the replica to vote for another.
func (c *Core) forgetLeader() {
	c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	c.drainReady()
}

// noteRole follows a change of term or vote, or if soft is set of role or leader.
func (c *Core) noteRole(soft *raft.SoftState) {
	e := &c.election
	wasLeader, hadLeader := c.role == raft.StateLeader, c.leader != raft.None
	if soft != nil {
		c.role, c.leader = soft.RaftState, soft.Lead
	}
	if wasLeader && c.role != raft.StateLeader {
		c.proposals.graceUntil = c.now + graceTicks
	}
	switch {
	case c.leader != raft.None:
		c.noteLeader()
		return
	case c.role == raft.StateCandidate:
		e.candidacies = min(e.candidacies+1, maxBackoff)
		e.campaignAt = c.now + e.candidacies*c.retryDelay()
	case c.role == raft.StateFollower && c.state.Term != e.lastLeaderTerm:
		// Somebody else is campaigning, or about to.
		e.campaignAt = c.now + max(e.candidacies, 2)*c.retryDelay()
	}
	if hadLeader {
		e.leaderlessSince = c.now
	}
}

func (c *Core) noteLeader() {
	e := &c.election
	e.candidacies = 0
	if c.state.Term == e.lastLeaderTerm {
		return
	}
	e.lastLeader, e.lastLeaderTerm = c.leader, c.state.Term
	e.count++
	c.Logger.Info("leader elected", "leader", c.leader, "term", c.state.Term)
	clear(e.heard)
	if c.role == raft.StateLeader {
		c.loseReplacedProposals()
		e.heard[c.identity.ID] = c.now
	}
	c.noteSuccessor()
}

func (c *Core) retryDelay() int { return retryTicks + c.random.IntN(retryTicks) }

func (c *Core) tickElection() {
	if c.role == raft.StateLeader {
		c.tickLeader()
		return
	}
	// The followers let go of a silent leader before the first of them campaigns.
	if c.leader != raft.None && c.now-c.election.heard[c.leader] >= c.ElectionTicks*3/4 {
		c.forgetLeader()
	}
	if c.now >= c.election.campaignAt && c.writer.stalledFor(c.now) <= 1 {
		c.campaign()
	}
}

func (c *Core) campaign() {
	c.election.campaignAt = c.now + c.retryDelay()
	if c.recovery.mayVoteFor(c.log.last, c.state.Term+1) && c.members.current.votes(c.identity.ID) && !c.removed() {
		c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
		if err := c.raft.Campaign(); err != nil {
			c.Logger.Warn("cannot campaign", "error", err)
		}
	}
}

// retryTakeover repeats a leader's call to take over, which the library ignores
// while a committed change of membership waits to be applied.
func (c *Core) retryTakeover() {
	if e := &c.election; c.now < e.urgedUntil && e.urged.GetTerm() == c.state.Term {
		c.step(e.urged)
	}
}

func (c *Core) tickLeader() {
	c.raft.Tick()
	stalled := c.writer.stalledFor(c.now)
	// A leader's own entry in heard is when it was elected.
	established := c.now-c.election.heard[c.identity.ID] > c.ElectionTicks
	switch {
	case established && !c.members.current.hasMajority(c.responsive):
		c.stepDown("it cannot reach a majority")
	case stalled >= hungDiskTicks:
		c.stepDown("its disk hangs")
	case stalled >= slowDiskTicks && c.handover == nil:
		if id, match := c.bestSuccessor(); match > c.log.durable {
			c.Logger.Warn("handing over because the disk is slow", "to", id)
			c.Transfer(id, func(error) {})
		}
	}
}

// responsive reports whether a replica has lately answered this leader.
func (c *Core) responsive(id uint64) bool {
	at, ok := c.election.heard[id]
	return id == c.identity.ID || ok && c.now-at <= c.ElectionTicks
}

func (c *Core) stepDown(reason string) {
	c.Logger.Warn("the leader steps down", "because", reason, "term", c.state.Term)
	c.raiseTerm(c.state.Term + 1)
	// Nothing that waits here will be answered soon, so clients had better move.
	c.proposals.graceUntil = c.now
	c.election.leaderlessSince = c.now - c.ElectionTicks
}
