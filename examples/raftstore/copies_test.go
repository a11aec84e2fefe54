package main

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// idleStore is store 1, with some copies and no loop.
func idleStore(t *testing.T, copies ...state) *store {
	s := newStore(t.Context(), settings{id: 1, dir: t.TempDir(), beforeProposing: func() {}})
	require.NoError(t, s.open())
	t.Cleanup(func() {
		if err := s.wait(); !errors.Is(err, client.ErrOldFolder) {
			require.ErrorIs(t, err, context.Canceled)
		}
	})
	for _, st := range copies {
		s.group(st.ID).reset(st)
	}
	return s
}

func stateOf(id uint64, from, to string, version, confVer uint64, voters ...uint64) state {
	return state{
		ID: id, Range: between(from, to), Epoch: region.Epoch{Version: version, ConfVer: confVer}, Conf: &pb.ConfState{Voters: voters}, Applied: position{1, 1},
	}
}

func between(from, to string) region.Range { return region.Range{Start: []byte(from), End: []byte(to)} }

func TestADeletedCopyHearsNobodyFromItsPast(t *testing.T) {
	old := stateOf(7, "a", "b", 1, 3, 1, 2, 3)
	s := idleStore(t, old)
	g := s.group(7)
	g.dropIfLeftOut(stateOf(7, "a", "b", 1, 2, 2, 3))
	require.True(t, g.holdsKeys(), "that copy is from before this store joined")
	g.dropIfLeftOut(stateOf(7, "a", "b", 1, 4, 2, 3))
	require.Empty(t, s.copies)

	_, err := s.admit(&snapshot{State: old})
	require.ErrorContains(t, err, "has left")
	vote := &pb.Message{Type: pb.MsgVote.Enum(), From: new(uint64(2)), Term: new(uint64(9))}
	g.step(&envelope{ConfVer: 3}, vote)
	require.Zero(t, g.raft.BasicStatus().GetVote())
	g.step(&envelope{ConfVer: 6}, vote)
	require.EqualValues(t, 2, g.raft.BasicStatus().GetVote())
}

func TestAFrozenCopyStaysWhileItsNeighbourMayTakeItIn(t *testing.T) {
	left, right := stateOf(7, "a", "b", 2, 3, 1, 2), stateOf(8, "b", "c", 2, 3, 1, 2)
	right.Frozen = &freeze{Left: 7, Epoch: left.Epoch}
	s, merged := idleStore(t, left, right), stateOf(7, "a", "c", 3, 4, 2)
	s.group(8).dropIfLeftOut(merged)
	require.Len(t, s.copies, 2)
	s.group(7).dropIfLeftOut(merged)
	s.group(8).dropIfLeftOut(merged)
	require.Empty(t, s.copies)
}

func TestASnapshotReplacesOnlyRegionsThatWereMergedIntoIt(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "c", 2, 1, 1), stateOf(8, "d", "e", 2, 1, 1))
	merged, err := s.admit(&snapshot{State: stateOf(7, "a", "e", 3, 1, 1)})
	require.NoError(t, err)
	require.Len(t, merged, 1)
	require.EqualValues(t, 8, merged[0].ID)
	for _, st := range []state{stateOf(9, "b", "c", 3, 1, 1), stateOf(9, "d", "e", 4, 1, 1), stateOf(9, "c", "e", 1, 1, 1)} {
		_, err := s.admit(&snapshot{State: st})
		require.ErrorContains(t, err, "another copy", "%+v", st)
	}
}

// listen gives an idle store a link whose messages the test can read.
func listen(s *store, peer uint64) chan *envelope {
	s.links[peer] = &link{s: s, store: peer, up: true, queue: make(chan *envelope, maxQueued), queuedBytes: new(atomic.Int64)}
	return s.links[peer].queue
}

func TestAFormerLeadersLastWordIsAWithdrawal(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2))
	sent := listen(s, 2)
	s.group(7).send(&pb.Message{Type: pb.MsgApp.Enum(), To: new(uint64(2)), Term: new(uint64(1))})
	require.Len(t, sent, 2)
	require.Equal(t, []kind{raftMessage, withdrawal}, []kind{(<-sent).Kind, (<-sent).Kind})
}

func TestACandidateTellsALearnerThatItVotes(t *testing.T) {
	for term, votes := range map[uint64]bool{1: true, 2: false} {
		st := stateOf(7, "a", "b", 1, 1, 2, 3)
		st.Conf.Learners = []uint64{1}
		g := idleStore(t, st).group(7)
		promotion := &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{peerChange(pb.ConfChangeAddNode, 1)}, Context: must(json.Marshal(st.Epoch))}
		raftLog{g}.add([]*pb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Type: pb.EntryConfChangeV2.Enum(), Data: must(proto.Marshal(promotion))}})
		g.startRaft()
		g.step(&envelope{ConfVer: 2, PeersChanged: position{2, term}}, &pb.Message{Type: pb.MsgPreVote.Enum(), From: new(uint64(2)), Term: new(uint64(3))})
		g.advance()
		require.Equal(t, votes, slices.Contains(g.voters(), 1), "the change was committed in term %d", term)
	}
}

func TestAFolderThatWasEmptiedBeforeARestoreDoesNotVote(t *testing.T) {
	const lost, restored = 10, 11
	candidate := idleStore(t, stateOf(7, "a", "b", 1, 1, 1))
	candidate.folder.Cluster = lost
	g, sent := candidate.group(7), listen(candidate, 2)
	for _, step := range []func() error{g.raft.Campaign, func() error { return g.proposePeers(peerChange(pb.ConfChangeAddNode, 2)) }} {
		for require.NoError(t, step()); g.raft.HasReady(); {
			g.advance()
		}
	}
	candidate.folder.Cluster = restored
	vote := &pb.Message{Type: pb.MsgVote.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(9))}
	g.send(vote)
	e := <-sent
	for earlier, votes := range map[uint64]bool{lost: true, lost - 1: false} {
		s := idleStore(t)
		s.id, s.folder.Cluster, s.folder.Earlier = 2, restored, []uint64{earlier}
		s.group(7).step(e, vote)
		require.Equal(t, votes, s.group(7).raft.BasicStatus().GetVote() == 1)
		require.Equal(t, !votes, errors.Is(context.Cause(s.life), client.ErrOldFolder))
	}
}
