package test

import (
	"path/filepath"
	"testing"
)

func TestARestoreDoesNotOverwriteARecovery(t *testing.T) {
	t.Parallel()
	c, backup, dir := startCluster(t, alone), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.quarry("backup", backup)
	c.Replicas[0].Kill()
	succeeds(t, "recover", c.Replicas[0].DataDir, "--data", dir)
	fails(t, "an earlier restore or recovery", "restore", backup, "--data", dir)
}
