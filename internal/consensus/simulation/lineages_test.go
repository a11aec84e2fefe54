package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// loseWrites has some saved on two voters of three, of which one then dies and one is emptied. It forces the empty one.
func (w *world) loseWrites() (absent, emptied, survivor *replica) {
	absent, others := w.leader()
	emptied, survivor = others[0], others[1]
	w.run(50 * ms)
	w.isolate(survivor)
	w.commit()
	w.run(50 * ms)
	absent.losePower()
	emptied.replaceDisk(memdisk.New())
	emptied.start()
	w.reconnect()
	w.run(2 * time.Second)
	w.forceRecover(emptied)
	return absent, emptied, survivor
}

func (w *world) forceRecover(r *replica) {
	r.command(func(c *core.Core) { w.must(c.ForceRecover()) })
}

func TestAForcedEmptyReplicaGoesOnFromTheSurvivorsLog(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		kept := w.oracle.toldIn(0).versions
		_, emptied, survivor := w.loseWrites()
		w.awaitServing(emptied, survivor)
		require.NotZero(t, emptied.process.app.machine.Map.Stats().Regions)
		emptied.process.app.checkMap(kept)
	})
}

func TestARestartAfterAForcedRecoveryNeedsNoOtherThoughTheAbsentWasNeverRefilled(t *testing.T) {
	scenario(t, 3, func(_ *testing.T, w *world) {
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		emptied.losePower()
		survivor.losePower()
		absent.start()
		emptied.start()
		w.requireNoService()
		survivor.start()
		w.converge(w.replicas...)
	})
}

func TestAHistoryThatWasGivenUpNeverServesAgain(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		copies := map[*replica]*memdisk.Disk{}
		for _, r := range w.replicas {
			copies[r] = r.disk.Copy()
		}
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		emptied.replaceDisk(copies[emptied])
		emptied.start()
		w.run(maxLatency)
		absent.start()
		w.requireNoService()

		w.forceRecover(emptied)
		w.converge(emptied, survivor)
		require.Len(t, survivor.process.core.Greeting(0).Lineage, 2)
		w.converge(w.replicas...)
	})
}

func TestAReplicaThatWasRemovedAfterAForcedRecoveryLearnsOfIt(t *testing.T) {
	scenario(t, 3, func(_ *testing.T, w *world) {
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		leader, _ := w.leader()
		id := uint64(slices.Index(w.replicas, absent) + 1)
		leader.command(func(c *core.Core) { c.RemoveMember(id, func(err error) { w.must(err) }) })
		w.run(time.Second)
		absent.start()
		w.await("the removed replica to know", func() bool { return absent.status().Phase == core.Removed })
	})
}

func TestASurvivorThatAForcedRecoveryLeftBehindCanBeForced(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		survivor, emptied := w.leader()
		w.network.hold = func(m core.Message, _ func()) bool {
			return m.To == survivor.status().ID && m.RecoveryRequest != nil && m.RecoveryRequest.Offer != nil
		}
		for _, r := range emptied {
			r.replaceDisk(memdisk.New())
			r.start()
		}
		w.run(3 * time.Second)
		w.forceRecover(emptied[0])
		w.run(500 * ms)
		for _, r := range emptied {
			require.NotZero(t, r.process.lineage())
			r.kill()
		}
		for _, r := range emptied {
			r.start()
		}
		w.network.hold = nil
		w.requireNoService()
		require.Contains(t, survivor.status().Reason, "force-recover")
		w.forceRecover(survivor)
		w.converge(w.replicas...)
	})
}

func TestForcingWhatCanBeProvedForksNothing(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		_, followers := w.leader()
		followers[0].kill()
		followers[0].start()
		w.forceRecover(followers[0])
		w.converge(w.replicas...)
		require.Zero(t, followers[0].process.lineage())
	})
}
