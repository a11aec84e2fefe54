package backups

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestABackupLeavesAFollowerWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	for deadline := time.Now().Add(harness.Patience); ; {
		require.True(t, time.Now().Before(deadline), "no follower was asked")
		c.WaitHealthy()
		leader := c.AwaitLeader()
		var spares []string
		for _, p := range c.Replicas {
			// The next snapshot is written over this file.
			spare := filepath.Join(p.DataDir, blockfile.SpareFile)
			require.NoError(t, os.RemoveAll(spare))
			if p != leader {
				require.NoError(t, os.Symlink("/dev/full", spare))
				spares = append(spares, spare)
			}
		}
		c.Timestamp()
		err := c.Client.Backup(t.Context(), io.Discard)
		if c.AwaitLeader() != leader {
			continue
		}
		require.NoError(t, err)
		if slices.ContainsFunc(spares, func(spare string) bool { _, err := os.Readlink(spare); return err != nil }) {
			return
		}
	}
}
