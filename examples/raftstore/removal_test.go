package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func messageIn(e *envelope) *pb.Message {
	m := new(pb.Message)
	check(proto.Unmarshal(e.Raft, m))
	return m
}

// Store 2 has the entry that removes store 1, and its leader has died without telling it of the commit.
func TestADeletedCopyTellsACandidateOfItsRemoval(t *testing.T) {
	before, after := stateOf(7, "a", "b", 1, 1, 1, 2, 3, 4), stateOf(7, "a", "b", 1, 2, 2, 3, 4)
	after.PeersChanged = position{2, 1}
	removed, candidate := idleStore(t, before), idleStore(t, before)
	removed.group(7).dropIfLeftOut(after)
	delete(removed.groups, 7) // It must come from the disk.

	candidate.id = 2
	g := candidate.group(7)
	removal := &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{peerChange(pb.ConfChangeRemoveNode, 1)}, Context: must(json.Marshal(before.Epoch))}
	raftLog{g}.add([]*pb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Type: pb.EntryConfChangeV2.Enum(), Data: must(proto.Marshal(removal))}})
	g.startRaft()

	answers := listen(removed, 2)
	removed.group(7).step(&envelope{ConfVer: 1}, &pb.Message{Type: pb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2))})
	require.Len(t, answers, 1)
	answer := <-answers
	require.True(t, messageIn(answer).GetReject())
	g.step(answer, messageIn(answer))
	g.advance()
	require.Equal(t, []uint64{2, 3, 4}, g.voters())
}
