//go:build upgrade

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

// The last commits of earlier cluster versions. These tests need a clone that has them.
var releases = map[state.Version]string{state.Version1: "8bd4cbb", state.Version2: "5e95b76", state.Version3: "bf9db47", state.Version4: "94ca7c1", state.Version5: "30a1359"}

func checkOutRelease(t *testing.T, version state.Version) (dir string) {
	dir = t.TempDir()
	output(t, exec.CommandContext(t.Context(), "sh", "-ec", `git -C .. archive "$1" | tar -x -C "$2"`, "sh", releases[version], dir))
	return dir
}

func buildRelease(t *testing.T, version state.Version) (binary string) {
	dir := checkOutRelease(t, version)
	output(t, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "-trimpath", "./cmd/quarry"))
	return filepath.Join(dir, "quarry")
}

func (c *cluster) restartAs(p *localcluster.Process, binary string, l *load) {
	c.t.Helper()
	p.Stop()
	l.waitForProgress()
	p.SetBinary(binary)
	require.NoError(c.t, p.Start())
	c.quarry("status", "--wait", patience.String())
	l.waitForProgress()
}

func (c *cluster) clusterVersion() (version state.Version) {
	for _, replica := range c.waitHealthy() {
		version = max(version, state.Version(replica.Status.GetClusterVersion()))
	}
	return version
}

func TestUpgradeLeavesTheCommandWorkingOnTheLastRelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Binary: buildRelease(t, state.Newest-1)})
	c.quarry("subscription", "create", "audit")
	fails(t, "exists already", c.aimed("subscription", "create", "audit", "--ttl=1s")...)
	require.Contains(t, c.quarry("subscription", "retention", "--max-wait=6h"), "6h")
	output(t, command(t, "", "quarry", c.aimed("backup", filepath.Join(t.TempDir(), "backup"), "--timeout=1h")...))
}

func TestUpgradeOneReplicaAtATimeUnderLoad(t *testing.T) {
	for version, commit := range releases {
		t.Run("from "+commit, func(t *testing.T) {
			t.Parallel()
			upgradeUnderLoad(t, version)
		})
	}
}

func upgradeUnderLoad(t *testing.T, from state.Version) {
	released := buildRelease(t, from)
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: released, TLS: true})
	load := c.startLoad()

	// While one member is old, either version can lead, and the log stays at the old version.
	for i, p := range c.Replicas[:2] {
		c.restartAs(p, current, load)
		for _, leader := range []int{3, i + 1} {
			c.quarry("member", "transfer", fmt.Sprint(leader))
			load.waitForProgress()
		}
		require.Equal(t, from, c.clusterVersion())
	}

	require.Contains(t, c.quarry("status"), "run a release that knows it: "+c.Replicas[2].Addr+"\n")

	// An old replica can be refilled from a new one's snapshot, which a backup makes it take.
	c.quarry("backup", filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, c.Replicas[2].Wipe())
	c.restartAs(c.Replicas[2], released, load)
	// And there is still a way back.
	c.restartAs(c.Replicas[1], released, load)
	c.restartAs(c.Replicas[1], current, load)
	require.Equal(t, from, c.clusterVersion())

	c.restartAs(c.Replicas[2], current, load)
	require.Equal(t, state.Newest, c.clusterVersion())

	// Each replica replays a log that has both versions in it.
	for _, p := range c.Replicas {
		c.restartAs(p, current, load)
	}
	load.finish(c, c.Endpoints()...)
}
