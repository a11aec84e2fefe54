package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// maxSuccessorLag is how many entries a successor may lack when it is asked for.
const maxSuccessorLag = 256

// leaderTransfer moves leadership to another voter. It has both the leader's side and the successor's.
type leaderTransfer struct {
	clock    *clock
	raft     *raftNode
	members  *members
	timeout  *electionTimeout
	detector *failureDetector
	slowness *slowness

	pending *pendingTransfer
	// timeoutNow is the leader's message to this successor, retried until timeoutNowUntil.
	timeoutNow      *pb.Message
	timeoutNowUntil int
}

type pendingTransfer struct {
	// to is 0 until a voter has passed liveness, unless the caller named one.
	to       uint64
	liveness *livenessCheck
	// started says that the successor has passed. Proposals wait from then on.
	started  bool
	deadline int
	done     []func(error)
}

func (t *leaderTransfer) requested() bool { return t.pending != nil }
func (t *leaderTransfer) started() bool   { return t.pending != nil && t.pending.started }

func (t *leaderTransfer) request(to uint64, done func(error)) {
	if p := t.pending; p != nil && (to == raft.None || to == p.to) {
		p.done = append(p.done, done)
		return
	}
	if to != raft.None && to == t.raft.leader {
		done(nil)
		return
	}
	likely := to
	if to == raft.None && t.raft.isLeader() {
		likely, _ = t.bestSuccessor()
	}
	if err := t.checkSuccessor(likely); err != nil {
		done(err)
		return
	}
	t.pending = &pendingTransfer{
		to: to, liveness: t.detector.beginLivenessCheck(), deadline: t.clock.now + t.timeout.quorumTicks(), done: []func(error){done},
	}
}

func (t *leaderTransfer) checkSuccessor(id uint64) error {
	switch {
	case !t.raft.isLeader():
		return ErrNotLeader
	case t.pending != nil:
		return Refused("another handover is under way")
	case id == raft.None:
		return Refused("no other voter is answering")
	case !t.members.current.votes(id):
		return Refused("replica %d is not a voting member", id)
	case !t.detector.responsive(id):
		return Refused("replica %d is not answering", id)
	case t.lags(t.raft.matches()[id]):
		return Refused("replica %d is still catching up", id)
	}
	return nil
}

// candidates are the other voters that answer. Those that do not serve yet count only if none does that could take over.
func (t *leaderTransfer) candidates() []uint64 {
	answering := t.members.current.voters(func(id uint64) bool { return id != t.raft.id && t.detector.responsive(id) })
	matches := t.raft.matches()
	ready := slices.DeleteFunc(slices.Clone(answering), func(id uint64) bool { return !t.slowness.serves(id) || t.lags(matches[id]) })
	if len(ready) > 0 {
		return ready
	}
	return answering
}

func (t *leaderTransfer) lags(match uint64) bool { return match+maxSuccessorLag < t.raft.state.Commit }

// bestSuccessor is the candidate with the longest log, and among equals the one that answered last.
func (t *leaderTransfer) bestSuccessor() (id, match uint64) {
	matches, heard := t.raft.matches(), t.detector.lastHeard
	for _, other := range t.candidates() {
		if id == raft.None || matches[other] > match || matches[other] == match && heard[other] > heard[id] {
			id, match = other, matches[other]
		}
	}
	return id, match
}

// nextInTurn is the first voter after this one, in a ring, that is as good as bestSuccessor. A leader
// does not know whether the others apply the log, so those that do not must not keep choosing each other.
func (t *leaderTransfer) nextInTurn() uint64 {
	_, best := t.bestSuccessor()
	matches := t.raft.matches()
	ids := slices.DeleteFunc(t.candidates(), func(id uint64) bool { return matches[id] != best })
	if len(ids) == 0 {
		return raft.None
	}
	after, _ := slices.BinarySearch(ids, t.raft.id)
	return ids[after%len(ids)]
}

// advance starts the transfer once its successor has proved alive.
func (t *leaderTransfer) advance() {
	p := t.pending
	if p == nil || p.started || !t.raft.isLeader() {
		return
	}
	alive, to := p.liveness.poll(), p.to
	if to == raft.None {
		to, _ = t.bestSuccessor()
	}
	if alive(to) {
		p.to, p.started, p.deadline = to, true, t.clock.now+t.timeout.quorumTicks()
		t.raft.raw.TransferLeader(to)
	}
}

func (t *leaderTransfer) observeNewLeader() {
	switch p, leader := t.pending, t.raft.leader; {
	case p == nil, !p.started && leader == t.raft.id:
	case p.to == raft.None, p.to == leader:
		t.finish(nil)
	default:
		t.finish(fmt.Errorf("%w: replica %d was elected instead of replica %d", ErrUnavailable, leader, p.to))
	}
}

func (t *leaderTransfer) tick() {
	switch p := t.pending; {
	case p == nil || t.clock.now < p.deadline:
	case p.started:
		if t.raft.isLeader() {
			t.raft.raw.TransferLeader(t.raft.id) // aborts it
		}
		t.finish(fmt.Errorf("%w: replica %d did not take over in time", ErrUnavailable, p.to))
	case !t.raft.isLeader():
		t.finish(ErrNotLeader)
	case p.to == raft.None:
		t.finish(Refused("no other voter is answering: none saved a new entry in time"))
	default:
		t.finish(Refused("replica %d is not answering: it did not save a new entry in time", p.to))
	}
}

func (t *leaderTransfer) finish(result error) {
	p := t.pending
	if p == nil {
		return
	}
	t.pending = nil
	for _, done := range p.done {
		done(result)
	}
}

// keepTimeoutNow saves the message for retryTimeoutNow. The library ignores it
// while a committed change of membership waits to be applied.
func (t *leaderTransfer) keepTimeoutNow(m *pb.Message) {
	t.timeoutNow, t.timeoutNowUntil = m, t.clock.now+retryTicks
}

func (t *leaderTransfer) retryTimeoutNow() {
	if t.clock.now < t.timeoutNowUntil && t.timeoutNow.GetTerm() == t.raft.state.Term {
		t.raft.step(t.timeoutNow)
	}
}
