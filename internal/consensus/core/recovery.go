package core

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	// askTicks is how often an unanswered question is repeated.
	askTicks = 3
	// attemptTicks is how long a round may take, and how long an admitted
	// replica waits for a leader, before recovery starts over.
	attemptTicks = 200
	// gatherTicks is how long it may take all who can answer to do so.
	gatherTicks = 30
	// RiskTicks is how long the operator's force-recover stays in effect.
	RiskTicks = 500
)

// recovery keeps a replica, whose disk may be an old copy, from doing harm.
// Every start goes through three stages: silent until an attempt succeeds;
// admitted to Raft with its votes restricted; recovered once it has caught up.
type recovery struct {
	attempt    *attempt
	obstacle   string // what the last round to go unanswered for long lacked
	admitted   bool
	admittedAt int
	// fence is the term that earlier lives cannot have passed. This life neither
	// votes in it nor hears a leader from before it.
	fence uint64
	// floor is the log that a candidate must reach to get this replica's vote.
	floor                wal.Position
	finishing, recovered bool
	// riskUntil ends a force-recover; riskHere says the operator gave it here.
	riskUntil int
	riskHere  bool
	// forcedTerm is the highest term that a forced recovery has asked this life to save.
	forcedTerm uint64
}

func (r *recovery) mayVoteFor(last wal.Position, term uint64) bool {
	return r.admitted && term > r.fence && (r.recovered || last.Compare(r.floor) >= 0)
}

// admits reports whether Raft may see a message.
func (r *recovery) admits(m *pb.Message, own wal.Position) bool {
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return r.mayVoteFor(candidatesLog(m), m.GetTerm())
	case pb.MsgTimeoutNow:
		return r.mayVoteFor(own, m.GetTerm()+1)
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgSnap,
		pb.MsgVoteResp, pb.MsgPreVoteResp, pb.MsgReadIndex, pb.MsgReadIndexResp:
		return r.admitted
	default:
		return false
	}
}

func (c *Core) beginAttempt() {
	c.recovery.attempt = &attempt{ask: Ask{Nonce: c.random.Uint64()}, began: c.now, answers: map[uint64]Answer{}}
}

func (c *Core) tickRecovery() {
	r := &c.recovery
	if r.finishing || c.removed() {
		return
	}
	// The floor may be an entry that was never committed and has since been
	// lost with its only holder. Then no log reaches it until it is asked anew.
	stuck := r.attempt == nil && c.leader == raft.None && c.now-max(r.admittedAt, c.election.leaderlessSince) >= attemptTicks
	if r.attempt != nil && c.now-r.attempt.began >= gatherTicks {
		r.obstacle = r.attempt.lacks(c.identity.ID, c.members.newest)
	}
	if stuck || r.attempt != nil && c.now-r.attempt.began >= attemptTicks {
		c.beginAttempt()
	}
	if r.attempt != nil && (c.now-r.attempt.began)%askTicks == 1 {
		c.askAll()
	}
}

func (c *Core) askAll() {
	r := &c.recovery
	a := r.attempt
	ask := a.ask
	ask.AcceptRisk = r.riskHere && c.now < r.riskUntil
	asked := map[uint64]bool{}
	for _, m := range a.memberships(c.members.newest) {
		// A learner's addition may never commit, and its ID then goes to another address.
		// A voter's has committed, since it was a learner first.
		for _, member := range m.Members {
			if !member.Learner {
				c.Host.Meet(member)
				asked[member.ID] = true
			}
		}
	}
	delete(asked, c.identity.ID)
	// Its own answer comes last, because it may complete the round.
	for _, id := range append(slices.Sorted(maps.Keys(asked)), c.identity.ID) {
		c.send(Message{To: id, Ask: &ask})
	}
}

func (c *Core) receiveAsk(from uint64, ask Ask) {
	if ask.AcceptRisk {
		c.recovery.forcedTerm = max(c.recovery.forcedTerm, ask.Term)
	}
	if r := &c.recovery; ask.AcceptRisk && !r.admitted && c.now >= r.riskUntil {
		r.riskUntil, r.riskHere = c.now+RiskTicks, false
	}
	c.drainReady()
	fenced := c.role == raft.StateLeader && ask.Term > c.state.Term || c.deposedBy(ask.Term)
	c.raiseTerm(ask.Term)
	if fenced && !c.handingOver() {
		// The leader takes up the new term at once, and keeps its proposals.
		c.campaign()
		c.election.campaignAt = c.now + turnTicks
	}
	if c.writer.stalledFor(c.now) < attemptTicks {
		answer := c.answer(ask.Nonce)
		c.afterSync(func() { c.send(Message{To: from, Answer: answer}) })
	}
}

// deposedBy reports whether this replica led until the fence's term reached it by way of a
// follower that was asked first, and nobody has stood for that term since.
// A leader whose disk is slow enough to hand over leaves the term to the others.
func (c *Core) deposedBy(fence uint64) bool {
	e := &c.election
	return e.lastLeader == c.identity.ID && e.lastLeaderTerm < fence && fence == c.state.Term &&
		c.role == raft.StateFollower && c.state.Vote == raft.None && c.writer.stalledFor(c.now) < slowDiskTicks
}

func (c *Core) answer(nonce uint64) *Answer {
	snapshot := c.snapshots.current
	return &Answer{
		Nonce: nonce, Life: c.life, Term: c.state.Term, Last: c.log.last,
		Recovered: c.recovery.recovered,
		Damaged:   c.identity.Damaged || c.log.last.Index == 0,
		Founding:  snapshot.Term == foundingTerm && c.state.Commit == snapshot.Index && !c.identity.Damaged,

		Membership: c.members.newest, Pending: c.pendingMemberships(),
	}
}

func (c *Core) receiveAnswer(from uint64, answer Answer) {
	c.learn(answer.Membership)
	r := &c.recovery
	a := r.attempt
	if a == nil || answer.Nonce != a.ask.Nonce || c.removed() {
		return
	}
	if !a.record(from, answer) {
		c.beginAttempt()
		return
	}
	proved := a.lacks(c.identity.ID, c.members.newest) == ""
	if !proved && (c.now >= r.riskUntil || !a.enoughAtRisk(c.identity.ID, c.members.newest, c.now)) {
		return
	}
	if a.fencing {
		c.admit(proved)
		return
	}
	a.nextRound(c.random.Uint64(), c.now)
	c.askAll()
}

func (c *Core) admit(proved bool) {
	r := &c.recovery
	term, floor := r.attempt.highestTerm(), r.attempt.floor(c.members.newest)
	r.fence, r.floor = r.attempt.ask.Term, floor
	r.attempt, r.admitted, r.admittedAt = nil, true, c.now
	c.raiseTerm(term)
	c.election.campaignAt = c.now + turnTicks + c.turn()
	if !proved {
		c.Logger.Warn("recovering without proof, as the operator asked: acknowledged reports may have been lost")
	}
	c.Logger.Info("catching up", "fence", r.fence, "floor_term", floor.Term, "floor_index", floor.Index)
	c.maybeFinishRecovery()
}

// maybeFinishRecovery ends recovery once an entry from the fence's term or later
// is committed, applied and on this disk. All that ever committed precedes it.
func (c *Core) maybeFinishRecovery() {
	r := &c.recovery
	if !r.admitted || r.finishing || c.applied.Term < r.fence {
		return
	}
	r.finishing, r.attempt = true, nil
	c.afterSync(func() {
		c.clearDamage(func() {
			r.recovered = true
			c.Logger.Info("serving", "replica", c.identity.ID, "applied", c.applied.Index)
		})
	})
}

// AcceptRisk lets recovery go on, for RiskTicks, with whichever majority can be
// reached, here and on the other replicas that are recovering.
func (c *Core) AcceptRisk() error {
	if phase := c.phase(); phase != Recovering && phase != CatchingUp {
		return Refused("this replica is not recovering: it is %s", phase)
	}
	r := &c.recovery
	r.riskUntil, r.riskHere = c.now+RiskTicks, true
	if !r.finishing {
		c.beginAttempt()
	}
	return nil
}
