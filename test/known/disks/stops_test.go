//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func foreign(t *testing.T, name string) {
	k := newCluster(t, 1)
	r := k.replicas[0]
	r.stop()
	must(t, os.Mkdir(filepath.Join(r.folder, name), 0o700))
	if !serve(5*time.Second, r.start()) {
		t.Error("the replica does not start")
	}
}

func TestTI8_ADatedFolderIsLeftAlone(t *testing.T) { foreign(t, "log-20270106") }
func TestTI8_Control(t *testing.T)                 { foreign(t, "logs-20270106") }
