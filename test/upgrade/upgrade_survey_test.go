//go:build upgrade

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"quarry.example/quarry/server/test/harness"
)

// These replicas keep no record of what a reset took from whom, by which an earlier node knew to wait.
func TestUpgradeLetsNoEarlierNodeServeAnOldCopyAfterAReset(t *testing.T) {
	t.Parallel()
	dir := fifthRelease.checkOut(t)
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "-trimpath", "-o", "old-node", "./examples/node"))
	o := harness.StartOwners(t, filepath.Join(dir, "old-node"), 0)
	o.Put("old")
	stale := o.CopyFolder(1)
	o.Move("x", 2)
	o.Put("new")
	o.Kill(1, 2)
	o.Quarry("reset-range", "--all", "--yes")
	o.Dirs[1] = stale
	o.StartNode(1)
	o.RequireUnserved(1, "x")
	harness.Fails(t, "nothing has changed", o.Now.Load().Aimed("survey", "--give-up-keys", "--wait=2s")...)

	o.Kill(1, 3)
	o.Binary = harness.BuildExample(t, "node")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey")
	o.RequireValue("x", "new")
}
