//go:build upgrade

package test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradeOfAClusterThatWentThroughAForcedRecovery(t *testing.T) {
	t.Parallel()
	released := buildRelease(t, state.Version5)
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	c.issue()
	c.waitHealthy()
	absent, emptied, survivor := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	survivor.Kill()
	lostID, _ := c.issue()
	absent.Kill()
	emptied.Kill()
	lost := t.TempDir()
	require.NoError(t, os.CopyFS(lost, os.DirFS(absent.DataDir)))
	require.NoError(t, emptied.Wipe())
	restartAfterACrash(t, emptied, survivor)
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), released, "member", "force-recover", emptied.Addr, "--accept-data-loss").Run() == nil
	}, patience, 10*time.Millisecond)
	load := c.startLoad()

	// An empty replica of either release learns of the fork from the other's.
	require.NoError(t, absent.Wipe())
	c.restartAs(absent, current, load)
	c.restartAs(emptied, current, load)
	survivor.Kill()
	require.NoError(t, survivor.Wipe())
	c.restartAs(survivor, released, load)
	c.restartAs(survivor, current, load)
	require.Equal(t, state.Newest, c.clusterVersion())
	restartAfterACrash(t, c.Replicas...)
	c.waitHealthy()

	// The history that was given up stops at the first call, and does not start again.
	absent.Stop()
	for range 2 {
		printed, err := command(t, "", "quarry", "meta", "--data", lost, "--listen", absent.Addr).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(printed), "a forced recovery has given up the history in this data folder")
	}
	id, _ := c.issue()
	require.Greater(t, id, lostID)
	load.finish(c, c.Endpoints()[1:]...)
}
