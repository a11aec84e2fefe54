//go:build upgrade

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// Earlier nodes register without folders, so the cluster opens with no survey.
func TestUpgradeOfNodesGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, buildIn(t, fifthRelease.checkOut(t), "./examples/node"), 0)
	node, backup := harness.BuildExample(t, "node"), filepath.Join(t.TempDir(), "backup")
	o.Put("old")
	o.Quarry("backup", backup)
	o.Move("x", 2)
	o.Put("new")
	o.Restore(backup, 1, 2, 3)
	var earlier [3]*exec.Cmd
	for id := range uint64(3) {
		earlier[id] = exec.CommandContext(t.Context(), o.Binary, o.NodeFlags(id+1, o.Dirs[id+1], nil)...)
		require.NoError(t, earlier[id].Start())
	}
	o.Await("the cluster to open", func() bool {
		closure, err := o.Client().Closure(t.Context())
		return err == nil && closure == nil
	})

	for _, cmd := range earlier {
		// It may have ended by itself, with the advice to upgrade.
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
	o.Binary = node
	for id := range uint64(3) {
		o.StartNode(id + 1)
		o.RequireUnserved(id+1, "x")
	}
	o.Quarry("survey")
	o.RequireValue("x", "new")
}
