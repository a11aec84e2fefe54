package core

import (
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// probeTicks is the least time between probes of a follower's place in the log.
const probeTicks = 4

// raftNode is the Raft library's node, with its log and a copy of its state as of the last drainReady.
type raftNode struct {
	logger *slog.Logger
	clock  *clock
	// onRoleChange follows a change of term, vote, role or leader.
	onRoleChange func(wasLeader, hadLeader bool)
	// onReady carries out a Ready. voted says that the term or the vote changed.
	onReady func(messages []*pb.Message, reads []raft.ReadState, voted bool)

	id     uint64
	raw    *raft.RawNode // nil until start
	log    *storage
	state  wal.State
	role   raft.StateType
	leader uint64
	// dispatched is the last entry put on ApplyQueue, applied the last one done.
	dispatched, applied wal.Position
	// nextProbe is when each follower may be probed again.
	nextProbe map[uint64]int
}

func (n *raftNode) start(id uint64, log *storage, electionTicks int) (err error) {
	n.id, n.log, n.state = id, log, log.initial
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: log, Logger: raftLogger{n.logger},
		// The library's own timeout only backs up electionTimeout.
		ElectionTick: 2 * maxTimeoutGrowth * electionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	return err
}

func (n *raftNode) started() bool   { return n.raw != nil }
func (n *raftNode) isLeader() bool  { return n.role == raft.StateLeader }
func (n *raftNode) hasLeader() bool { return n.leader != raft.None }

// backlogged reports whether more is committed than ApplyQueue takes at once.
func (n *raftNode) backlogged() bool { return n.dispatched.Index < n.state.Commit }

// drainReady carries out what the library wants done, and updates the copy of its state.
func (n *raftNode) drainReady() {
	for n.raw.HasReady() {
		ready := n.raw.Ready()
		before, wasLeader, hadLeader := n.state, n.isLeader(), n.hasLeader()
		if hard := ready.HardState; hard != nil {
			n.state = wal.State{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: hard.GetCommit()}
		}
		if soft := ready.SoftState; soft != nil {
			n.role, n.leader = soft.RaftState, soft.Lead
		}
		voted := n.state.Term != before.Term || n.state.Vote != before.Vote
		if voted || ready.SoftState != nil {
			n.onRoleChange(wasLeader, hadLeader)
		}
		n.onReady(ready.Messages, ready.ReadStates, voted)
	}
}

// step gives the library a message. It refuses those from non-members, which is no error.
func (n *raftNode) step(m *pb.Message) {
	if err := n.raw.Step(m); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		n.logger.Debug("message dropped", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// message is one from this replica, in its present term.
func (n *raftNode) message(kind pb.MessageType, to uint64, entries []*pb.Entry) *pb.Message {
	return &pb.Message{Type: &kind, From: &n.id, To: &to, Term: new(n.state.Term), Entries: entries}
}

// raiseTerm makes the replica a leaderless follower in term, if its own is lower.
func (n *raftNode) raiseTerm(term uint64) {
	n.drainReady()
	if term > n.state.Term {
		n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)})
		n.drainReady()
	}
}

// forgetLeader frees the replica to vote for another.
func (n *raftNode) forgetLeader() {
	n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	n.drainReady()
}

// knowsCommitIndex reports whether this replica leads and has committed an entry in its term.
func (n *raftNode) knowsCommitIndex() bool {
	return n.isLeader() && n.log.terms.At(n.state.Commit) == n.state.Term
}

// matches returns each member's match index: how much of this leader's log it has saved.
func (n *raftNode) matches() map[uint64]uint64 {
	matches := map[uint64]uint64{}
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matches[id] = p.Match })
	return matches
}

// allowProbe rate-limits the probing of a follower whose place in the log is not
// known. The library sends it a whole batch for each heartbeat that it answers,
// and reads can cause thousands of heartbeats a second.
func (n *raftNode) allowProbe(id uint64) bool {
	probing := false
	n.raw.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		probing = probing || member == id && p.State == tracker.StateProbe
	})
	if !probing || !n.isLeader() {
		return true
	}
	if n.clock.now < n.nextProbe[id] {
		return false
	}
	n.nextProbe[id] = n.clock.now + probeTicks
	return true
}
