package main

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func entriesOf(first uint64, sizes ...int) (entries []*raft.Log) {
	for i, size := range sizes {
		entries = append(entries, &raft.Log{Index: first + uint64(i), Term: 1, Data: make([]byte, size)})
	}
	return entries
}

func TestAPieceHasOneEntryOrFewBytes(t *testing.T) {
	require.Len(t, firstPiece(entriesOf(1, 8<<20, 1)), 1)
	require.Len(t, firstPiece(entriesOf(1, 1, pieceBytes-1, 1)), 2)
	require.Len(t, firstPiece(entriesOf(1, 1, 1, 1)), 3)
}

func TestAnAppendCommitsNoMoreThanItShowsAndSkipsWhatASnapshotHas(t *testing.T) {
	g := &group{store: new(store), ctx: t.Context(), files: new(files), calls: make(chan raft.RPC)}
	g.files.covered.Store(11)
	for _, previous := range []uint64{9, 11} {
		go func() {
			rpc := <-g.calls
			rpc.Respond(rpc.Command, nil)
		}()
		sent := &raft.AppendEntriesRequest{PrevLogEntry: previous, Entries: entriesOf(10, 1, 1, 1)[previous-9:], LeaderCommitIndex: 99}
		delivered, err := g.answerAppend(t.Context(), sent)
		require.NoError(t, err)
		require.Equal(t, &raft.AppendEntriesRequest{Entries: entriesOf(12, 1), LeaderCommitIndex: 12}, delivered)
	}
}

func TestAPeerLearnsOfItsRemovalOnlyOnceThatHasCommitted(t *testing.T) {
	removal := &raft.Log{Index: 5, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(raft.Configuration{Servers: []raft.Server{serverOf(1), serverOf(2)}})}
	m := &raft.AppendEntriesRequest{Entries: []*raft.Log{removal}, LeaderCommitIndex: 4}
	require.True(t, mayRemove(m, serverOf(3).ID))
	require.False(t, mayRemove(m, serverOf(2).ID))
	m.LeaderCommitIndex++
	require.False(t, mayRemove(m, serverOf(3).ID))
	m.Term, m.LeaderCommitIndex = 1, 0
	require.False(t, mayRemove(m, serverOf(3).ID), "a later leader sends that entry only to a peer that has been added again")
}

func TestALearnerLagsUntilItHasTheEntryThatAddedIt(t *testing.T) {
	r := region.Region{ID: 1, Epoch: region.Epoch{ConfVer: 7}, Peers: []uint64{1}, Roles: &region.Roles{Learners: []uint64{2}}}
	g := &group{id: 1, store: &store{copies: map[uint64]copyRecord{1: {Region: r}}}}
	g.ID = 1
	for through, lagging := range map[uint64][]uint64{6: {2}, 7: nil} {
		g.answers.Store(uint64(2), answer{1, through, time.Now().Add(time.Hour)})
		require.Equal(t, lagging, new(g.describe(1)).Lagging())
	}
}
