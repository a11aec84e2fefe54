//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYA5_ALaterFolderOpensBesideAMemberFileThatItNeverSaw(t *testing.T) { foundAgain(t, false) }
func TestYA5_Control(t *testing.T)                                          { foundAgain(t, true) }

func foundAgain(t *testing.T, seesFile bool) {
	k := newCluster(t, 1)
	r := k.replicas[0]
	r.Stop()
	require.NoError(t, os.RemoveAll(r.folder))
	if !seesFile { // As under v0.6.0.
		r.flags = []string{"--member-file", filepath.Join(t.TempDir(), "member")}
	}
	r.start()
	k.newReplica().start()
	k.newReplica().start()
	k.found()
	r.Stop()
	r.flags = nil
	k.mustServe("on its current folder", r.start())
}
