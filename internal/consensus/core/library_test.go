package core

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// These tests pin what the core needs of the Raft library beyond its documentation.

func emptyRawNode(t *testing.T) *raft.RawNode {
	raw, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: raft.NewMemoryStorage(), Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: 10, HeartbeatTick: 1, MaxInflightMsgs: 1, CheckQuorum: true, PreVote: true,
	})
	require.NoError(t, err)
	return raw
}

// RawNode.ForgetLeader keeps the term. raiseTerm relies on Raft's rule for any message with a higher one.
func TestForgettingALeaderInAHigherTermMovesToItAndSendsNothing(t *testing.T) {
	raw := emptyRawNode(t)
	require.NoError(t, raw.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(7))}))
	ready := raw.Ready()
	require.EqualValues(t, 7, ready.GetTerm())
	require.Zero(t, ready.GetVote())
	require.Empty(t, ready.Messages)
	require.Equal(t, raft.None, raw.BasicStatus().Lead)
}

// snapshots.receive gives one from an earlier term the present term, and as its sender the leader or nobody.
func TestASnapshotFromNobodyIsInstalledAndMakesNoLeader(t *testing.T) {
	raw := emptyRawNode(t)
	require.NoError(t, raw.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(7))}))
	metadata := &pb.SnapshotMetadata{Index: new(uint64(40)), Term: new(uint64(3)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}}}
	require.NoError(t, raw.Step(&pb.Message{Type: pb.MsgSnap.Enum(), Term: new(uint64(7)), Snapshot: &pb.Snapshot{Metadata: metadata}}))
	require.EqualValues(t, 40, raw.Ready().Snapshot.GetMetadata().GetIndex())
	require.EqualValues(t, 7, raw.BasicStatus().GetTerm())
	require.Equal(t, raft.None, raw.BasicStatus().Lead)
}
