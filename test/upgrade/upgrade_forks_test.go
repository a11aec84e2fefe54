//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// forceRecovery has the last release go on from the only disk that is left.
func forceRecovery(t *testing.T, released string, emptied, survivor *localcluster.Process) {
	require.NoError(t, emptied.Wipe())
	harness.RestartAfterACrash(t, emptied, survivor)
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), released, "member", "force-recover", emptied.Addr, "--accept-data-loss").Run() == nil
	}, harness.Patience, 10*time.Millisecond)
}

// To write it again: go test ./test/upgrade -tags upgrade -run ReleasedSample -add-format v5-30a1359
func TestWriteTheReleasedSample(t *testing.T) {
	if *harness.AddFormat != "v5-"+fifthRelease.commit {
		t.Skip("only for -add-format")
	}
	released := fifthRelease.build(t)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	c.HandOut()
	for _, p := range c.Replicas {
		p.Kill()
	}
	forceRecovery(t, released, c.Replicas[1], c.Replicas[0])
	c.HandOut()
	c.Quarry("member", "remove", "3")
	c.Quarry("member", "transfer", "1")
	c.Quarry("member", "remove", "2")
	harness.WriteSample(c, filepath.Join(harness.FormatsDir, *harness.AddFormat), func() {}, func() {
		stores, err := c.Client.Stores(t.Context())
		require.NoError(t, err)
		require.True(t, stores[0].Awaited, "a roll call is under way")
	})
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
	load := c.StartLoad()

	// An empty replica of either release learns of the fork from the other's.
	require.NoError(t, absent.Wipe())
	restartAs(c, absent, current, load)
	restartAs(c, emptied, current, load)
	survivor.Kill()
	require.NoError(t, survivor.Wipe())
	restartAs(c, survivor, released, load)
	restartAs(c, survivor, current, load)
	require.Equal(t, state.Newest, clusterVersion(c))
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
