package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	// turnTicks separates the campaigns of followers that lost their leader at
	// the same moment, so that they do not split the vote.
	turnTicks = 3
	// retryTicks is the least wait before another campaign.
	retryTicks = 10
	// maxBackoff is how many times longer that wait can grow, for slow disks.
	maxBackoff = 16
	// A leader whose write has taken slowDiskTicks hands over to a follower that has been
	// ahead of it all that time. After hungDiskTicks it steps down whatever the others do.
	slowDiskTicks = 50
	hungDiskTicks = 500
)

// election replaces the library's election timer, whose jitter cannot be
// seeded. Only a leader's RawNode is ever ticked.
type election struct {
	timeout    timeout
	heard      map[uint64]int // when each replica last spoke in this term
	campaignAt int
	// votedAt is when this replica voted, for itself or another, in votedTerm.
	votedAt         int
	votedTerm       uint64
	candidacies     int // since there was last a leader
	leaderlessSince int
	lastLeader      uint64
	lastLeaderTerm  uint64
	count           uint64 // terms in which this replica has seen a leader
	suspicion       suspicion
	// levelAt is when no follower was last known to be ahead of this leader's disk.
	levelAt int
	// urged is the leader's call to take over, kept until urgedUntil.
	urged      *pb.Message
	urgedUntil int
}

// turn is how long this replica lets the others campaign first.
func (c *Core) turn() (ticks int) {
	for _, m := range c.members.current.Members {
		if !m.Learner && m.ID < c.identity.ID && m.ID != c.election.lastLeader {
			ticks += turnTicks + c.slowTicks()
		}
	}
	return ticks
}

// candidatesLog is the last entry of whoever asks for a vote or a pre-vote.
func candidatesLog(m *pb.Message) wal.Position {
	return wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

// skipHopelessTurn stops waiting for a candidate to replace a lost leader, if it needs this
// replica's vote and has too little of the log to get it.
func (c *Core) skipHopelessTurn(preVote *pb.Message) {
	e := &c.election
	behind := c.log.last.Compare(candidatesLog(preVote)) > 0
	others := func(id uint64) bool { return id != c.identity.ID && id != e.lastLeader }
	if behind && c.leader == raft.None && c.state.Term == e.lastLeaderTerm && !c.members.current.hasMajority(others) {
		e.campaignAt = c.now
	}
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
	if c.state.Vote != raft.None && c.state.Term != e.votedTerm && c.leader == raft.None && c.recovery.admitted {
		e.votedAt, e.votedTerm = c.now, c.state.Term
	}
	if wasLeader && c.role != raft.StateLeader {
		c.proposals.graceUntil = c.now + graceTicks + 2*c.slowTicks()
	}
	switch {
	case c.leader != raft.None:
		c.noteLeader()
		return
	case c.role == raft.StateCandidate:
		e.candidacies = min(e.candidacies+1, maxBackoff)
		e.campaignAt = c.now + c.retryDelay(e.candidacies)
	case c.role == raft.StateFollower && c.state.Term != e.lastLeaderTerm:
		// Somebody else is campaigning, or about to.
		e.campaignAt = c.now + c.retryDelay(max(e.candidacies, 2))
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
	c.timeVote()
	c.Logger.Info("leader elected", "leader", c.leader, "term", c.state.Term)
	clear(e.heard)
	if c.role == raft.StateLeader {
		c.loseReplacedProposals()
		e.heard[c.identity.ID] = c.now
	}
	c.noteSuccessor()
}

func (c *Core) retryDelay(backoff int) int {
	least := backoff*retryTicks + c.slowTicks()
	return least + c.random.IntN(least)
}

func (c *Core) tickElection() {
	c.election.timeout.tick()
	if c.role == raft.StateLeader {
		c.tickLeader()
		return
	}
	// The followers let go of a silent leader before the first of them campaigns.
	if c.leader != raft.None && c.now-c.election.heard[c.leader] >= c.electionTicks()*3/4 {
		c.election.suspicion = suspicion{c.state.Term, c.election.heard[c.leader]}
		c.forgetLeader()
	}
	if c.now >= c.election.campaignAt && c.writer.stalledFor(c.now) <= 1 {
		c.campaign()
	}
}

func (c *Core) campaign() {
	c.election.campaignAt = c.now + c.retryDelay(1)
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
	established := c.now-c.election.heard[c.identity.ID] > c.PatienceTicks()
	switch {
	case established && !c.members.current.hasMajority(c.responsive):
		c.election.suspicion = suspicion{c.state.Term, c.now - c.PatienceTicks()}
		c.stepDown("it cannot reach a majority")
	case stalled >= hungDiskTicks:
		c.stepDown("its disk hangs")
	case stalled == 0:
		c.election.levelAt = c.now
	case c.handover == nil:
		// Being ahead for a moment proves nothing: all disks may have stalled, and its come back first.
		if id, match := c.bestSuccessor(); match <= c.log.durable {
			c.election.levelAt = c.now
		} else if min(stalled, c.now-c.election.levelAt) >= slowDiskTicks {
			c.Logger.Warn("handing over because the disk is slow", "to", id)
			c.Transfer(id, func(error) {})
		}
	}
}

// responsive reports whether a replica has lately answered this leader.
func (c *Core) responsive(id uint64) bool {
	at, ok := c.election.heard[id]
	return id == c.identity.ID || ok && c.now-at <= c.PatienceTicks()
}

func (c *Core) stepDown(reason string) {
	c.Logger.Warn("the leader steps down", "because", reason, "term", c.state.Term)
	c.raiseTerm(c.state.Term + 1)
	// Nothing that waits here will be answered soon, so clients had better move.
	c.proposals.graceUntil = c.now
	c.election.leaderlessSince = c.now - c.PatienceTicks()
}
