package backups

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestRestoringABackup(t *testing.T) {
	old := harness.StartCluster(t, localcluster.Config{})
	load := old.StartLoad()
	load.Finish(old)
	_, err := old.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "search"})
	require.NoError(t, err)
	old.HandOut()
	backup := filepath.Join(t.TempDir(), "map.backup")
	old.Quarry("backup", backup)
	saved := harness.WholeMap(t, old.Client)
	for i := range saved {
		saved[i].HeardMillis = 0 // A restored region is unconfirmed.
	}
	lateID, _ := old.HandOut()
	for _, p := range old.Replicas {
		p.Kill()
	}

	dir := t.TempDir()
	restore := []string{"restore", backup, "--data", harness.FirstReplica(dir)}
	harness.Fails(t, "goes with --time-floor", append(restore, "--keep-feeds")...)
	harness.Fails(t, "too low", append(restore, "--id-floor=1", "--yes")...)
	harness.Fails(t, "too early", append(restore, "--time-floor=2020-01-01T00:00:00Z", "--yes")...)
	harness.Fails(t, "far in the future", append(restore, "--id-floor=5000", "--time-floor=2200-01-01T00:00:00Z")...)
	require.NoDirExists(t, harness.FirstReplica(dir))
	timeFloor := time.Now().Add(30 * time.Minute).Truncate(time.Second)
	harness.Succeeds(t, append(restore, "--id-floor=500000", "--time-floor", timeFloor.Format(time.RFC3339))...)

	restored := harness.StartCluster(t, localcluster.Config{Dir: dir})
	for _, endpoint := range restored.Endpoints() {
		require.Equal(t, saved, harness.WholeMap(t, restored.NewClient(endpoint)))
	}
	id, timestamp := restored.HandOut()
	require.Greater(t, id, max(lateID+1000, 500000))
	require.Greater(t, timestamp, region.TimestampAt(timeFloor))
	require.Contains(t, restored.Quarry("subscription", "list"), "search")
	require.NotEqual(t, old.Client.ClusterID(), restored.Client.ClusterID())
	requireRestoredFrom(t, restored, old)

	harness.Fails(t, "empty", "restore", backup, "--yes", "--data", old.Replicas[0].DataDir)
	whole, err := os.ReadFile(backup)
	require.NoError(t, err)
	for _, damaged := range [][]byte{whole[:len(whole)-1], append([]byte{1}, whole...), nil} {
		require.NoError(t, os.WriteFile(backup, damaged, 0o600))
		harness.Fails(t, "cannot be read as a backup", "restore", backup, "--yes", "--data", t.TempDir())
	}
}

func TestRecoveringAfterAMajorityIsLost(t *testing.T) {
	old := harness.StartCluster(t, localcluster.Config{})
	load := old.StartLoad()
	lastID, lastTimestamp := old.HandOut()
	// The leader is the survivor, since a follower may lack the last acknowledged reports.
	survivor := old.AwaitLeader()
	load.Stop()
	dir := t.TempDir()
	harness.Fails(t, "in use", "recover", survivor.DataDir, "--yes", "--data", harness.FirstReplica(dir))
	survivor.Stop()
	for _, p := range old.Replicas {
		p.Kill()
	}

	// Any of the new replicas may be the one that holds the state.
	harness.Succeeds(t, "recover", survivor.DataDir, "--may-be-behind", "--data", filepath.Join(dir, "meta-3"))
	recovered := harness.StartCluster(t, localcluster.Config{Dir: dir})
	load.Finish(recovered, recovered.Endpoints()...)
	recovered.Open()
	id, timestamp := recovered.HandOut()
	require.Greater(t, id, lastID+1000)
	require.Greater(t, timestamp, lastTimestamp)
	requireRestoredFrom(t, recovered, old)
}

func requireRestoredFrom(t *testing.T, restored, old *harness.Rig) {
	ancestors, err := restored.Client.RestoredFrom(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{old.Client.ClusterID()}, ancestors)
}
