//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBR7_RecoverRefusesALogWhoseEndIsBlankAfterACrash(t *testing.T) {
	recoverACutLog(t, (*replica).Kill)
}
func TestBR7_Control(t *testing.T) { recoverACutLog(t, (*replica).Stop) }

func recoverACutLog(t *testing.T, end func(*replica)) {
	k := newCluster(t, 1)
	survivor := k.replicas[0]
	k.saveVersion(1)
	end(survivor)
	require.NoError(t, os.Remove(survivor.folder+".member")) // A copy of the folder has none.
	log := filepath.Join(survivor.folder, "log-000001")
	whole, err := os.Stat(log)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(log, 200))
	require.NoError(t, os.Truncate(log, whole.Size())) // As a tool leaves it that sets the length first.
	if output, err := k.run("recover", survivor.folder, "--data", t.TempDir()); err == nil {
		t.Errorf("a log that lacks acknowledged writes was accepted: %s", output)
	}
}
