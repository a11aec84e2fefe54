package core

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// readRetryTicks is how long a ReadIndex request may go unanswered. A voter
	// with no reads also sends one this often, to measure the RTT.
	readRetryTicks = 10
	// readTicks is how long a read may take, beyond the quorum timeout.
	readTicks = 25
	// readContextBytes is the size of what a request carries and its answer repeats: incarnation, read ID and tick.
	readContextBytes = 24
)

// reads makes reads linearizable: each waits for an index from the leader's readResponder.
type reads struct {
	incarnation uint64
	clock       *clock
	raft        *raftNode
	members     *members
	timeout     *electionTimeout
	observeRTT  func(sentAt int)
	send        func(*pb.Message)
	// readable says why reads would fail now.
	readable func() error

	waiting []read // oldest first
	lastID  uint64
	// sent is the last ReadIndex request, which covers the reads up to its id.
	sent   readRequest
	sentAt int
	// confirmed is the highest read index that a leader has given.
	confirmed uint64
	// confirmedAt is when the latest request that has been answered was sent.
	confirmedAt int
	// answeredAt is when the last answer came that a read could have waited for.
	answeredAt int
}

type readRequest struct{ id, term, leader uint64 }

type read struct {
	id       uint64
	index    uint64 // 0 until the leader has confirmed one
	deadline int
	done     func(index uint64, err error)
}

func (r *reads) add(done func(index uint64, err error)) {
	if err := r.readable(); err != nil {
		done(0, err)
		return
	}
	r.lastID++
	r.waiting = append(r.waiting, read{id: r.lastID, deadline: r.clock.now + r.patience(), done: done})
}

func (r *reads) patience() int { return r.timeout.quorumTicks() + readTicks }

// flow reports whether requests are still being answered in time. On a slow network several are always under way.
func (r *reads) flow() bool {
	return r.confirmed != 0 && r.clock.since(r.answeredAt) <= 2*readRetryTicks
}

// advance requests an index for the reads that have none, and completes those whose index is applied.
func (r *reads) advance() {
	unconfirmed := len(r.waiting) > 0 && r.waiting[len(r.waiting)-1].index == 0
	if unconfirmed && (r.sent != r.wantedRequest() || r.clock.since(r.sentAt) >= readRetryTicks) {
		r.requestIndex()
	}
	for len(r.waiting) > 0 && r.waiting[0].index != 0 && r.waiting[0].index <= r.raft.applied.Index {
		r.waiting[0].done(r.waiting[0].index, nil)
		r.waiting = r.waiting[1:]
	}
}

func (r *reads) wantedRequest() readRequest {
	return readRequest{r.lastID, r.raft.state.Term, r.raft.leader}
}

// requestIndex sends one ReadIndex request for every read so far. It bypasses the library,
// which would leave out the term.
func (r *reads) requestIndex() {
	if !r.raft.hasLeader() || r.raft.isLeader() && !r.raft.knowsCommitIndex() {
		return
	}
	r.sent, r.sentAt = r.wantedRequest(), r.clock.now
	// The incarnation keeps an answer from before a restart from passing for a fresh one.
	context := binary.LittleEndian.AppendUint64(make([]byte, 0, readContextBytes), r.incarnation)
	context = binary.LittleEndian.AppendUint64(context, r.lastID)
	context = binary.LittleEndian.AppendUint64(context, uint64(r.clock.now))
	r.send(r.raft.message(pb.MsgReadIndex, r.raft.leader, []*pb.Entry{{Data: context}}))
}

// confirm gives a leader's index to every read that began before it was requested.
func (r *reads) confirm(answer *pb.Message) {
	if answer.GetTerm() != r.raft.state.Term || len(answer.GetEntries()) != 1 {
		return
	}
	context := answer.GetEntries()[0].GetData()
	if len(context) != readContextBytes || binary.LittleEndian.Uint64(context) != r.incarnation {
		return
	}
	r.confirmed = max(r.confirmed, answer.GetIndex())
	id := binary.LittleEndian.Uint64(context[8:])
	sentAt := int(binary.LittleEndian.Uint64(context[16:]))
	r.confirmedAt = max(r.confirmedAt, sentAt)
	if r.clock.since(sentAt) < r.patience() {
		r.answeredAt = r.clock.now
	}
	r.observeRTT(sentAt)
	for i := range r.waiting {
		if w := &r.waiting[i]; w.id <= id && w.index == 0 {
			w.index = answer.GetIndex()
		}
	}
}

func (r *reads) tick() {
	if r.clock.since(r.sentAt) >= readRetryTicks && r.members.selfVotes() {
		r.requestIndex()
	}
	if err := r.readable(); err != nil {
		r.failAll(err)
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(w read) bool {
		late := r.clock.now >= w.deadline
		if late {
			w.done(0, ErrUnavailable)
		}
		return late
	})
}

func (r *reads) failAll(cause error) {
	for _, w := range r.waiting {
		w.done(0, cause)
	}
	r.waiting = nil
}
