//go:build upgrade

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

// forceRecovery has the last release go on from the only disk that is left.
func forceRecovery(t *testing.T, released string, emptied, survivor *localcluster.Process) {
	require.NoError(t, emptied.Wipe())
	restartAfterACrash(t, emptied, survivor)
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), released, "member", "force-recover", emptied.Addr, "--accept-data-loss").Run() == nil
	}, patience, 10*time.Millisecond)
}

// To write it again: go test ./test -tags upgrade -run ReleasedSample -add-format v5-30a1359
func TestWriteTheReleasedSample(t *testing.T) {
	if *addFormat != "v5-"+fifthRelease.commit {
		t.Skip("only for -add-format")
	}
	released := fifthRelease.build(t)
	c := startCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	c.issue()
	for _, p := range c.Replicas {
		p.Kill()
	}
	forceRecovery(t, released, c.Replicas[1], c.Replicas[0])
	c.issue()
	c.quarry("member", "remove", "3")
	c.quarry("member", "transfer", "1")
	c.quarry("member", "remove", "2")
	writeSample(c, filepath.Join(formatsDir, *addFormat), func() {}, func() {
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
	forceRecovery(t, released, emptied, survivor)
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

	// The history that was given up stops at the first call, and does not start again. Nobody calls a member whose
	// addition was lost, which the last address stands for.
	absent.Stop()
	uncalled := t.TempDir()
	require.NoError(t, os.CopyFS(uncalled, os.DirFS(lost)))
	for _, start := range [][2]string{{lost, absent.Addr}, {lost, absent.Addr}, {uncalled, absent.HTTPAddr}} {
		printed, err := command(t, "", "quarry", "meta", "--data", start[0], "--listen", start[1]).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(printed), "a forced recovery has given up the history in this data folder")
	}
	id, _ := c.issue()
	require.Greater(t, id, lostID)
	load.finish(c, c.Endpoints()[1:]...)
}
