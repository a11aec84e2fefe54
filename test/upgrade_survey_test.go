//go:build upgrade

package test

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// These replicas keep no record of what a reset took from whom, by which an earlier node knew to wait.
func TestUpgradeLetsNoEarlierNodeServeAnOldCopyAfterAReset(t *testing.T) {
	t.Parallel()
	dir := fifthRelease.checkOut(t)
	output(t, exec.CommandContext(t.Context(), "go", "build", "-C", dir, "-trimpath", "-o", "old-node", "./examples/node"))
	o := startOwners(t, filepath.Join(dir, "old-node"), 0)
	o.put("old")
	stale := o.copyFolder(1)
	o.move("x", 2)
	o.put("new")
	o.kill(1, 2)
	o.quarry("reset-range", "--all", "--yes")
	o.dirs[1] = stale
	o.startNode(1)
	o.requireUnserved(1, "x")
	fails(t, "nothing has changed", o.now.Load().aimed("survey", "--give-up-keys", "--wait=2s")...)

	o.kill(1, 3)
	o.binary = buildExample(t, "node")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey")
	o.requireValue("x", "new")
}
