//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// forceRecovery has v0.5.0 go on from the only disk that is left.
func forceRecovery(t *testing.T, released string, emptied, survivor *localcluster.Process) {
	require.NoError(t, emptied.Wipe())
	harness.RestartAfterACrash(t, emptied, survivor)
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), released, "member", "force-recover", emptied.Addr, "--accept-data-loss").Run() == nil
	}, harness.Patience, 10*time.Millisecond)
}

func TestUpgradeOfAClusterThatWentThroughAForcedRecovery(t *testing.T) {
	t.Parallel()
	released := fifthRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	c.HandOut()
	c.WaitHealthy()
	absent, emptied, survivor := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	survivor.Kill()
	lostID, _ := c.HandOut()
	absent.Kill()
	emptied.Kill()
	lost := t.TempDir()
	require.NoError(t, os.CopyFS(lost, os.DirFS(absent.DataDir)))
	forceRecovery(t, released, emptied, survivor)
	require.NoError(t, absent.Wipe())
	require.NoError(t, absent.Start())
	c.WaitHealthy()
	restartAll(c, current)
	awaitVersion(c, state.Newest)
	load := c.StartLoad()

	// An empty replica learns of the fork from the others.
	survivor.Kill()
	require.NoError(t, survivor.Wipe())
	restartAs(c, survivor, current, load)
	harness.RestartAfterACrash(t, c.Replicas...)
	c.WaitHealthy()

	// The history that was given up stops at the first call, and does not start again. Nobody calls a member whose
	// addition was lost, which the last address stands for.
	absent.Stop()
	uncalled := t.TempDir()
	require.NoError(t, os.CopyFS(uncalled, os.DirFS(lost)))
	for _, start := range [][2]string{{lost, absent.Addr}, {lost, absent.Addr}, {uncalled, absent.HTTPAddr}} {
		printed, err := harness.Command(t, "", "quarry", "meta", "--data", start[0], "--listen", start[1]).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(printed), "a forced recovery has given up the history in this data folder")
	}
	id, _ := c.HandOut()
	require.Greater(t, id, lostID)
	load.Finish(c, c.Endpoints()[1:]...)
}
