//go:build upgrade

package test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Earlier nodes register without folders, so the cluster opens with no survey.
func TestUpgradeOfNodesGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildIn(t, fifthRelease.checkOut(t), "./examples/node"), 0)
	node, backup := buildExample(t, "node"), filepath.Join(t.TempDir(), "backup")
	o.put("old")
	o.quarry("backup", backup)
	o.move("x", 2)
	o.put("new")
	o.restore(backup, 1, 2, 3)
	var earlier [3]*exec.Cmd
	for id := range uint64(3) {
		earlier[id] = exec.CommandContext(t.Context(), o.binary, o.nodeFlags(id+1, o.dirs[id+1], nil)...)
		require.NoError(t, earlier[id].Start())
	}
	o.await("the cluster to open", func() bool {
		closure, err := o.client().Closure(t.Context())
		return err == nil && closure == nil
	})

	for _, cmd := range earlier {
		// It may have ended by itself, with the advice to upgrade.
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
	o.binary = node
	for id := range uint64(3) {
		o.startNode(id + 1)
		o.requireUnserved(id+1, "x")
	}
	o.quarry("survey")
	o.requireValue("x", "new")
}
