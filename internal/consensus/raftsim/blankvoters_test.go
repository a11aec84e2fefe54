package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// As TestAnOldOrEmptyVoterCannotEraseACommit, but the voter has lost its member file too, and so waits without an ID.
func TestABlankMachineCannotEraseACommit(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		blank, behind := followers[0], followers[1]
		w.isolate(behind)
		w.commit()
		w.run(50 * ms)
		leader.pause(8 * time.Second)
		w.reconnect()
		blank.restartEmpty()
		w.requireNoService()
		require.Contains(t, blank.status().Reason, "refills it once it serves")
		w.converge(w.replicas...)
	})
}

func TestNoStatementHelpsWhenMostMachinesAreBlank(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		survivor, blank := w.leader()
		w.commit()
		for _, r := range blank {
			r.replaceDisk(memdisk.New())
		}
		start(blank...)
		w.run(time.Second)
		survivor.losePower()
		survivor.start()
		w.run(time.Second)
		_, err := survivor.vouch()
		require.NoError(t, err)
		for _, r := range blank {
			_, err := r.vouch()
			require.ErrorContains(t, err, "waiting for init")
			require.Contains(t, r.status().Reason, "quarry recover")
		}
		w.requireNoService()
		require.Contains(t, survivor.status().Reason, "quarry recover")
	})
}
