package ownership

import (
	"path/filepath"
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestARestoreDoesNotOverwriteARecovery(t *testing.T) {
	t.Parallel()
	c, backup, dir := harness.StartCluster(t, harness.Alone), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.Quarry("backup", backup)
	c.Replicas[0].Kill()
	harness.Succeeds(t, "recover", c.Replicas[0].DataDir, "--may-be-behind", "--data", dir)
	harness.Fails(t, "an earlier restore or recovery", "restore", backup, "--data", dir)
}
