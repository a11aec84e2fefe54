//go:build known

package cases

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// restartBeside leaves a text file in every data folder, and restarts the cluster cleanly.
func restartBeside(t *testing.T, name string) {
	k := newCluster(t, 3)
	for _, r := range k.replicas {
		must(t, os.WriteFile(filepath.Join(r.folder, name), []byte(strings.Repeat("a line of a rotated log\n", 100)), 0o600))
		r.stop()
	}
	for _, r := range k.replicas {
		r.start().awaitAnswer()
		if _, err := os.Stat(filepath.Join(r.folder, name)); err != nil {
			t.Errorf("%s removed a file that is not its own: %v", r.address, err)
		}
	}
	k.mustServe("after a clean restart on intact disks", k.replicas...)
}

// The name is what logrotate's dateext makes of "log".
func TestCO9_AForeignFileIsNeitherRemovedNorTakenForDamage(t *testing.T) {
	restartBeside(t, "log-20270106")
}

func TestCO9_Control(t *testing.T) { restartBeside(t, "log.1") }
