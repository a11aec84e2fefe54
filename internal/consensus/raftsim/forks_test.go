package raftsim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
)

// The state has allowed for every fork but unfinishedFork.
const (
	finishedFork = iota + 1
	unfinishedFork
)

// rewriteIdentity restarts replicas with a field that an earlier release's forced recovery saved.
func (w *world) rewriteIdentity(field string, value any, replicas ...*replica) {
	for _, r := range replicas {
		s := r.status()
		r.kill()
		_, err := blockfile.Save(r.disk, "identity", disk.Unpaced, func(file io.Writer) error {
			return blockfile.Write(file, map[string]any{"Cluster": s.ClusterID, "ID": s.ID, field: value}, nil)
		})
		w.must(err)
		r.forked = true
	}
	w.run(10 * ms)
	start(replicas...)
}

func forkWithID(id int) []map[string]int { return []map[string]int{{"ID": id, "Term": 2}} }

func TestAReplicaThatMissedAForcedRecoveryStopsForGoodAndIsRefilledOnceEmpty(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		absent, forced := w.replicas[0], w.replicas[1:]
		absent.forked = true
		w.rewriteIdentity("Lineage", forkWithID(finishedFork), forced...)
		w.await("it to stop", func() bool { return absent.process == nil })
		absent.lastFailure = nil
		w.isolate(absent)
		absent.start()
		require.ErrorContains(t, absent.lastFailure, "move the folder away")
		w.reconnect()
		absent.restartEmpty()
		w.vouchIfABlankMachineWaits()
		w.converge(w.replicas...)
	})
}

func TestAnEmptyReplicaLeavesTheSideThatWasGivenUp(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		emptied := w.replicas[0]
		lost := w.replicas[1].trustedGreeting(1)
		emptied.kill()
		w.rewriteIdentity("Lineage", forkWithID(finishedFork), w.replicas[1:]...)
		emptied.restartEmpty()
		emptied.command(func(c *core.Core) { w.must(c.Handshake(lost)) })
		w.vouchUntilALeader()
		w.converge(w.replicas...)
	})
}

func TestAFolderThatWasBeingSetAsideIsRefused(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.rewriteIdentity("Aside", map[string]any{"Folder": "set-aside-1", "Successor": forkWithID(finishedFork)}, w.replicas[0])
		require.ErrorContains(t, w.replicas[0].lastFailure, "move the folder away")
	})
}

func TestAnUnfinishedForcedRecoveryNeverServes(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.run(50 * ms)
		for _, r := range w.replicas {
			r.freeze()
		}
		w.rewriteIdentity("Lineage", forkWithID(unfinishedFork), w.replicas...)
		w.requireNoService()
		require.Contains(t, w.replicas[0].status().Reason, "quarry recover")
	})
}

func TestAnUnfinishedForcedRecoveryStopsNobodyElse(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.rewriteIdentity("Lineage", forkWithID(unfinishedFork), w.replicas[0])
		w.run(time.Second)
		w.converge(w.replicas[1:]...)
		require.Equal(t, core.Recovering, w.replicas[0].status().Phase)
	})
}
