package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
)

// This file has what a replica must not wait for in vain.

func TestAChangeThatCanNoLongerCommitHoldsNobodyOut(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		proposer, others := w.leader()
		logged := false
		w.network.hold = func(m core.Message, _ func()) bool {
			logged = logged || slices.ContainsFunc(m.Raft.GetEntries(), func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
			return logged && m.From == proposer.id
		}
		proposer.command(func(c *core.Core) { c.RemoveMember(others[1].id, func(error) {}) })
		w.await("the change", func() bool { return logged })
		w.run(20 * ms)
		kill(proposer, others[0])
		w.network.hold = nil
		w.converge(others[1:]...)
		proposer.start()
		w.converge(proposer)
		require.Len(t, proposer.status().Members, 5)
	})
}

func TestRecoveryEndsBesideAVerySlowDisk(t *testing.T) {
	t.Parallel()
	const eachSync = 2500 * ms
	t.Run("all crash", func(t *testing.T) {
		scenario(t, 3, func(_ *testing.T, w *world) {
			w.replicas[1].leastSync = eachSync
			kill(w.replicas...)
			start(w.replicas...)
			w.awaitServing(w.replicas...)
		})
	})
	t.Run("the slow one crashes", func(t *testing.T) {
		scenario(t, 3, func(_ *testing.T, w *world) {
			w.replicas[1].leastSync = eachSync
			w.replicas[1].crashAndRestart()
			w.awaitServing(w.replicas...)
		})
	})
	t.Run("a new cluster", func(t *testing.T) {
		for seed := range uint64(5) {
			w := newWorld(t, seed, 3)
			w.replicas[1].leastSync = eachSync
			w.awaitServing(w.replicas...)
		}
	})
}

func TestALeaderWhoseSnapshotHangsRefillsAFollower(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		leader, followers := w.leader()
		w.run(200 * ms)
		leader.filesHangUntil = w.now + time.Hour
		leader.command(func(c *core.Core) { c.Pin(func(string, error) {}) })
		w.run(50 * ms)
		followers[0].restartEmpty()
		w.awaitServing(followers[0])
	})
}
