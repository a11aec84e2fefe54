package backups

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestABackupGoesThroughAPipe(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Alone)
	backup := []byte(c.Quarry("backup", "-"))
	restore := func(input []byte) error {
		cmd := harness.Command(t, "", "quarry", "restore", "-", "--data", t.TempDir())
		cmd.Stdin = bytes.NewReader(input)
		return cmd.Run()
	}
	require.NoError(t, restore(backup))
	require.Error(t, restore(backup[:len(backup)-1]))
}

func TestASeriesOfBackupsOutlastsAnOutageAndDeletesOnlyItsOwn(t *testing.T) {
	t.Parallel()
	c, dir := harness.StartCluster(t, harness.Alone), t.TempDir()
	c.Timestamp()
	own := fmt.Sprint(c.Client.ClusterID(), "-")
	oldest, spared := filepath.Join(dir, own+"20200101T000000Z.backup"), []string{"1-20200101T000000Z.backup", own + "by-hand", own + "30000101T000000Z.backup"}
	for _, name := range append(spared, filepath.Base(oldest)) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	series := harness.Command(t, "", "quarry", c.Aimed("backup", dir, "--every=1s", "--keep=2", "--timeout=1s")...)
	c.Replicas[0].Stop()
	until := harness.Follow(t, series)
	until("will be tried again")
	require.NoError(t, c.Replicas[0].Start())
	for range 4 {
		until("Saved")
	}
	require.NoError(t, series.Process.Signal(syscall.SIGTERM))
	require.NoError(t, series.Wait())

	kept, err := filepath.Glob(filepath.Join(dir, own+"2*"))
	require.NoError(t, err)
	// It may have been stopped between a backup and the deletion that follows.
	require.Contains(t, []int{2, 3}, len(kept), kept)
	require.NotContains(t, kept, oldest)
	for _, name := range spared {
		require.FileExists(t, filepath.Join(dir, name))
	}
	harness.Succeeds(t, "restore", kept[0], "--data", t.TempDir())
}
