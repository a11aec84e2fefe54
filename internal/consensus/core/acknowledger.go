package core

import pb "go.etcd.io/raft/v3/raftpb"

// acknowledger sends the votes and acknowledgements that have waited for a sync.
type acknowledger struct {
	clock       *clock
	raft        *raftNode
	maxLagBytes func() int64
	send        func(Message)

	last ack
}

// ack is an acknowledgement of the log up to a position, sent at a tick.
type ack struct {
	term, index uint64
	tick        int
}

func (a *acknowledger) respond(m *pb.Message) {
	if m.GetTo() == a.raft.id {
		a.raft.step(m)
		return
	}
	// Every notice of a commit would be answered with a repeat of the last
	// acknowledgement. One a tick is enough to make up for a lost one.
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() != 0 {
		this := ack{m.GetTerm(), m.GetIndex(), a.clock.now}
		if this == a.last || a.applyingLags() {
			return
		}
		a.last = this
	}
	a.send(Message{To: m.GetTo(), Raft: m})
}

// applyingLags is backpressure: without acknowledgements the leader's window fills, and the
// log cannot grow without bound. The leader asks again at each heartbeat, and needs no answer
// while it has a majority without this replica.
func (a *acknowledger) applyingLags() bool {
	applied := a.raft.applied.Index
	return applied < a.raft.state.Commit && a.raft.log.wal.BytesAfter(applied) > a.maxLagBytes()
}
