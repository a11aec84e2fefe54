package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// outbox sends messages to other replicas, but holds back appends without entries. The library
// sends one to each follower whenever the commit index advances, which the next entry's append
// tells as well. One that is held goes out ahead of any other message to that follower, so no
// read waits for it, and otherwise at the next tick.
type outbox struct {
	host Host
	held []Message // at most one for each follower
}

func (o *outbox) send(m Message) {
	isAppend := m.Raft.GetType() == pb.MsgApp
	if i := slices.IndexFunc(o.held, func(held Message) bool { return held.To == m.To }); i >= 0 {
		if !isAppend {
			o.host.Send(o.held[i])
		}
		o.held = slices.Delete(o.held, i, i+1)
	}
	if isAppend && len(m.Raft.GetEntries()) == 0 {
		o.held = append(o.held, m)
		return
	}
	o.host.Send(m)
}

func (o *outbox) tick() {
	for _, m := range o.held {
		o.host.Send(m)
	}
	o.held = o.held[:0]
}
