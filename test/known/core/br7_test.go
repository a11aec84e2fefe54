//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"
)

func TestBR7_RecoverRefusesALogThatWasCutAfterACrash(t *testing.T) {
	recoverACutLog(t, (*replica).kill)
}
func TestBR7_Control(t *testing.T) { recoverACutLog(t, (*replica).stop) }

func recoverACutLog(t *testing.T, end func(*replica)) {
	k := newCluster(t, 1)
	survivor := k.replicas[0]
	k.saveVersion(1)
	end(survivor)
	must(t, os.Remove(survivor.folder+".member")) // A copy of the folder has none.
	must(t, os.Truncate(filepath.Join(survivor.folder, "log-000001"), 200))
	if output, err := k.run("recover", survivor.folder, "--data", t.TempDir()); err == nil {
		t.Errorf("a log that lacks acknowledged writes was accepted: %s", output)
	}
}
