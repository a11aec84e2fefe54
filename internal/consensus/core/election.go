package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

const (
	// staggerTicks separates the campaigns of followers that lost their leader at
	// the same moment, so that they do not split the vote.
	staggerTicks = 3
	// retryTicks is the least wait before another campaign.
	retryTicks = 10
	// maxBackoff is how many times longer that wait can grow, for slow disks.
	maxBackoff = 16
)

// election decides when to campaign. It replaces the library's election timer,
// whose jitter cannot be seeded, so only a leader's RawNode is ever ticked.
type election struct {
	logger   *slog.Logger
	random   *rand.Rand
	clock    *clock
	raft     *raftNode
	members  *members
	guard    *voteGuard
	timeout  *electionTimeout
	detector *failureDetector
	writer   *logWriter
	send     func(Message)

	campaignAt      int
	refusedBy       []uint64 // in the last campaign
	candidacies     int      // since there was last a leader
	leaderlessSince int
	lastLeader      uint64
	lastLeaderTerm  uint64
	count           uint64 // terms in which this replica has seen a leader
}

// tick runs on every replica but the leader.
func (e *election) tick() {
	if e.raft.hasLeader() {
		alive := e.detector.checkLeader()
		if !alive {
			e.raft.forgetLeader()
		}
	}
	// Votes wait for the disks, so time in which this one is slow does not count. The turns then stay apart too.
	if e.writer.writeTicks() > 1 {
		e.campaignAt++
	} else if e.clock.now >= e.campaignAt {
		e.campaign()
	}
}

func (e *election) campaign() {
	e.campaignAt, e.refusedBy = e.clock.now+e.backoff(1), nil
	if !e.guard.mayVoteFor(e.raft.log.last, e.raft.state.Term+1) || !e.members.selfVotes() || e.members.selfRemoved() {
		return
	}
	e.raft.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	if err := e.raft.raw.Campaign(); err != nil {
		e.logger.Warn("cannot campaign", "error", err)
	}
}

// campaignFirst campaigns now, and again as soon as the first of the others would.
func (e *election) campaignFirst() {
	e.campaign()
	e.campaignAt = e.clock.now + staggerTicks
}

// schedule sets the next campaign for after a delay, and after those of the voters with lower IDs.
func (e *election) schedule(delay int) {
	e.campaignAt = e.clock.now + delay
	for _, m := range e.members.current.Members {
		if !m.Learner && m.ID < e.raft.id && m.ID != e.lastLeader {
			e.campaignAt += staggerTicks + e.timeout.slackTicks()
		}
	}
}

// resetTimer follows a message from the leader.
func (e *election) resetTimer() { e.schedule(e.timeout.ticks()) }

// backoff is the wait, with jitter, before another campaign. If this replica's disk is slow, the voters' may be slower still.
func (e *election) backoff(factor int) int {
	least := factor*retryTicks + e.timeout.slackTicks() + min(e.writer.lastTicks, slowDiskTicks)/2
	return least + e.random.IntN(least)
}

// expectNoLeader makes reads fail at once, instead of waiting for an election.
func (e *election) expectNoLeader() { e.leaderlessSince = e.clock.now - e.timeout.quorumTicks() }

func (e *election) disconnected(id uint64) {
	if e.raft.started() && id == e.raft.leader && e.raft.role == raft.StateFollower {
		e.raft.forgetLeader()
		e.schedule(1)
	}
}

// candidatesLog is the last entry of whoever asks for a vote or a pre-vote.
func candidatesLog(m *pb.Message) wal.Position {
	return wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

// observePreVote brings this replica's campaign forward if the candidate cannot win:
// it needs this replica's vote, and its log is too short to get it.
func (e *election) observePreVote(m *pb.Message) {
	behind := e.raft.log.last.Compare(candidatesLog(m)) > 0
	lost := !e.canWinWithout(e.raft.id) || string(m.GetContext()) == yourTurn
	if behind && lost && !e.raft.hasLeader() && e.raft.state.Term == e.lastLeaderTerm {
		e.campaignAt = e.clock.now
	}
}

// yourTurn marks a pre-vote whose sender already knows that it has lost.
const yourTurn = "your turn"

// observeRefusal passes the turn on if several voters have refused this candidate, none of whom can know that it has lost.
func (e *election) observeRefusal(from uint64) {
	couldWin := e.canWinWithout(e.refusedBy...)
	if e.raft.role != raft.StatePreCandidate || !couldWin || slices.Contains(e.refusedBy, from) {
		return
	}
	if e.refusedBy = append(e.refusedBy, from); len(e.refusedBy) > 1 && !e.canWinWithout(e.refusedBy...) {
		m, last := e.raft.message(pb.MsgPreVote, from, nil), e.raft.log.last
		m.Term, m.LogTerm, m.Index, m.Context = new(e.raft.state.Term+1), &last.Term, &last.Index, []byte(yourTurn)
		e.send(Message{To: from, Raft: m})
	}
}

// canWinWithout reports whether there is a majority without some voters and the last leader.
func (e *election) canWinWithout(ids ...uint64) bool {
	return e.members.current.hasMajority(func(id uint64) bool { return id != e.lastLeader && !slices.Contains(ids, id) })
}

// observeRole follows a change of term, vote, role or leader, and reports whether a leader was elected.
func (e *election) observeRole(hadLeader bool) (newLeader bool) {
	term := e.raft.state.Term
	switch {
	case e.raft.hasLeader():
		e.candidacies = 0
		if term == e.lastLeaderTerm {
			return false
		}
		e.lastLeader, e.lastLeaderTerm = e.raft.leader, term
		e.count++
		e.logger.Info("leader elected", "leader", e.raft.leader, "term", term)
		return true
	case e.raft.role == raft.StateCandidate:
		e.candidacies = min(e.candidacies+1, maxBackoff)
		e.campaignAt = e.clock.now + e.backoff(e.candidacies)
	case e.raft.role == raft.StateFollower && term != e.lastLeaderTerm:
		// Somebody else is campaigning, or about to.
		e.campaignAt = e.clock.now + e.backoff(max(e.candidacies, 2))
	}
	if hadLeader {
		e.leaderlessSince = e.clock.now
	}
	return false
}
