package core

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// readResponder answers ReadIndex requests on the leader, its own included.
//
// The commit index covers a read if a majority of the voters were still in this term at some time
// after the read began: no later leader can have been elected before it. A request that carries
// this term shows that for its sender, and the leader knows it of itself. If those two are not a
// majority, the request waits for a round of heartbeats, which is the library's ReadIndex.
type readResponder struct {
	clock   *clock
	raft    *raftNode
	members *members
	send    func(*pb.Message)

	waiting []waitingRequest // oldest first
	// round counts the rounds, and roundAt is when the last began.
	round   uint64
	roundAt int
	// beginning is set while the library's heartbeats are those of a round.
	beginning bool
}

type waitingRequest struct {
	request *pb.Message
	round   uint64 // the first to begin after it arrived
}

func (r *readResponder) receive(request *pb.Message) {
	if !r.raft.knowsCommitIndex() {
		return
	}
	inTerm := func(id uint64) bool {
		return id == r.raft.id || id == request.GetFrom() && request.GetTerm() == r.raft.state.Term
	}
	if r.members.current.hasMajority(inTerm) {
		r.answer(request, r.raft.state.Commit)
		return
	}
	r.waiting = append(r.waiting, waitingRequest{request, r.round + 1})
}

// advance begins a round if a request needs one. Requests that arrive during a round share the
// next, which begins when that one ends, or on a slow network at the next tick. The leader's own
// do not wait, since its read batches are paced already.
func (r *readResponder) advance() {
	if len(r.waiting) == 0 || r.waiting[len(r.waiting)-1].round <= r.round {
		return
	}
	own := r.waiting[len(r.waiting)-1].request.GetFrom() == r.raft.id
	if !own && r.waiting[0].round <= r.round && r.roundAt == r.clock.now {
		return
	}
	r.round, r.roundAt, r.beginning = r.round+1, r.clock.now, true
	r.raft.raw.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.round))
	r.raft.drainReady()
	r.beginning = false
}

// skips reports whether a heartbeat is one of a round, to a learner, whose answer would not count.
func (r *readResponder) skips(heartbeat *pb.Message) bool {
	return r.beginning && !r.members.current.votes(heartbeat.GetTo())
}

// finishRound answers the requests that arrived before a round which a majority has answered.
func (r *readResponder) finishRound(state raft.ReadState) {
	round := binary.LittleEndian.Uint64(state.RequestCtx)
	for len(r.waiting) > 0 && r.waiting[0].round <= round {
		r.answer(r.waiting[0].request, state.Index)
		r.waiting = r.waiting[1:]
	}
}

func (r *readResponder) answer(request *pb.Message, index uint64) {
	answer := r.raft.message(pb.MsgReadIndexResp, request.GetFrom(), request.GetEntries())
	answer.Index = &index
	r.send(answer)
}

// reset drops the requests of a leadership that has ended. Their senders ask the next leader.
func (r *readResponder) reset() { r.waiting = nil }
