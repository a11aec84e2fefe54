package backups

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestABackupGoesWhereALinkPoints(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	file, link := filepath.Join(t.TempDir(), "map.backup"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(file, link))
	var last []byte
	for range 2 {
		c.HandOut()
		c.Quarry("backup", link)
		saved, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NotEqual(t, last, saved)
		last = saved
	}

	require.NoError(t, os.Remove(link))
	identity := filepath.Join(c.Replicas[0].DataDir, "identity")
	require.NoError(t, os.Symlink(identity, link))
	harness.Keeps(t, identity, func() { harness.Fails(t, "save the backup elsewhere", c.Aimed("backup", link, "--overwrite")...) })
}

func TestOnlyABackupThatWasSavedCountsAsTaken(t *testing.T) {
	t.Parallel()
	other, c := harness.StartCluster(t, localcluster.Config{Replicas: 1}), harness.StartCluster(t, localcluster.Config{Replicas: 1})
	lastBackup := func() int64 {
		status, err := c.Client.Status(t.Context(), c.Replicas[0].Addr)
		require.NoError(t, err)
		return status.GetLastBackupMillis()
	}
	file := filepath.Join(t.TempDir(), "map.backup")
	other.Quarry("backup", file)
	harness.Fails(t, "another cluster", c.Aimed("backup", file)...)
	require.Zero(t, lastBackup())
	c.Quarry("backup", file, "--overwrite")
	require.NotZero(t, lastBackup())
}

func TestFileDatesAloneDoNotPutTimestampsYearsAhead(t *testing.T) {
	t.Parallel()
	old := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	old.HandOut()
	survivor := old.Replicas[0]
	survivor.Stop()
	files, err := filepath.Glob(filepath.Join(survivor.DataDir, "*"))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.Chtimes(file, time.Time{}, time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC)))
	}
	dir := t.TempDir()
	harness.Succeeds(t, "recover", survivor.DataDir, "--data", harness.FirstReplica(dir))
	_, timestamp := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1}).Open().HandOut()
	require.Less(t, time.Until(timestamp.Time()), 71*time.Second)
}
