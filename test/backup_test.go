package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// firstReplica is where a local cluster in dir keeps its first replica's data.
func firstReplica(dir string) string { return filepath.Join(dir, "meta-1") }

// issue hands out an ID and a timestamp.
func (c *cluster) issue() (uint64, region.Timestamp) {
	id, err := c.Client.AllocateIDs(c.t.Context(), 1000)
	require.NoError(c.t, err)
	timestamp, err := c.Client.Timestamp(c.t.Context())
	require.NoError(c.t, err)
	return id, timestamp
}

func TestRestoringABackup(t *testing.T) {
	old := startCluster(t, localcluster.Config{})
	load := old.startLoad()
	load.finish(old)
	_, err := old.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "search"})
	require.NoError(t, err)
	old.issue()
	backup := filepath.Join(t.TempDir(), "map.backup")
	old.quarry("backup", backup)
	saved := wholeMap(t, old.Client)
	for i := range saved {
		saved[i].HeardMillis = 0 // A restored region is unconfirmed.
	}
	lateID, _ := old.issue()
	for _, p := range old.Replicas {
		p.Kill()
	}

	dir := t.TempDir()
	restore := []string{"restore", backup, "--data", firstReplica(dir)}
	fails(t, "goes with --time-floor", append(restore, "--keep-feeds")...)
	fails(t, "too low", append(restore, "--id-floor=1", "--yes")...)
	fails(t, "too early", append(restore, "--time-floor=2020-01-01T00:00:00Z", "--yes")...)
	fails(t, "far in the future", append(restore, "--id-floor=5000", "--time-floor=2200-01-01T00:00:00Z")...)
	require.NoDirExists(t, firstReplica(dir))
	timeFloor := time.Now().Add(30 * time.Minute).Truncate(time.Second)
	succeeds(t, append(restore, "--id-floor=500000", "--time-floor", timeFloor.Format(time.RFC3339))...)

	restored := startCluster(t, localcluster.Config{Dir: dir})
	for _, endpoint := range restored.Endpoints() {
		require.Equal(t, saved, wholeMap(t, restored.newClient(endpoint)))
	}
	id, timestamp := restored.issue()
	require.Greater(t, id, max(lateID+1000, 500000))
	require.Greater(t, timestamp, region.TimestampAt(timeFloor))
	require.Contains(t, restored.quarry("subscription", "list"), "search")
	require.NotEqual(t, old.Client.ClusterID(), restored.Client.ClusterID())
	requireRestoredFrom(t, restored, old)

	fails(t, "empty", "restore", backup, "--yes", "--data", old.Replicas[0].DataDir)
	whole, err := os.ReadFile(backup)
	require.NoError(t, err)
	for _, damaged := range [][]byte{whole[:len(whole)-1], append([]byte{1}, whole...), nil} {
		require.NoError(t, os.WriteFile(backup, damaged, 0o600))
		fails(t, "cannot be read as a backup", "restore", backup, "--yes", "--data", t.TempDir())
	}
}

func TestRecoveringAfterAMajorityIsLost(t *testing.T) {
	old := startCluster(t, localcluster.Config{})
	load := old.startLoad()
	lastID, lastTimestamp := old.issue()
	// The leader is the survivor, since a follower may lack the last acknowledged reports.
	survivor := old.leader()
	load.stop()
	dir := t.TempDir()
	fails(t, "in use", "recover", survivor.DataDir, "--yes", "--data", firstReplica(dir))
	survivor.Stop()
	for _, p := range old.Replicas {
		p.Kill()
	}

	// Any of the new replicas may be the one that holds the state.
	succeeds(t, "recover", survivor.DataDir, "--data", filepath.Join(dir, "meta-3"))
	recovered := startCluster(t, localcluster.Config{Dir: dir})
	load.finish(recovered, recovered.Endpoints()...)
	recovered.open()
	id, timestamp := recovered.issue()
	require.Greater(t, id, lastID+1000)
	require.Greater(t, timestamp, lastTimestamp)
	requireRestoredFrom(t, recovered, old)
}

func requireRestoredFrom(t *testing.T, restored, old *cluster) {
	ancestors, err := restored.Client.RestoredFrom(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{old.Client.ClusterID()}, ancestors)
}
