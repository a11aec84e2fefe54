//go:build known

package cases

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKC47_AReplicatedFolderOlderThanTheBackupCanBeAccepted(t *testing.T) { acceptAPeer(t, true) }
func TestKC47_Control(t *testing.T)                                          { acceptAPeer(t, false) }

func acceptAPeer(t *testing.T, old bool) {
	t.Parallel()
	s, copied := &site{t: t, program: "raftstore", backup: filepath.Join(t.TempDir(), "backup"), dirs: [4]string{1: t.TempDir()}}, t.TempDir()
	s.found(t.TempDir(), 1)
	s.put(1, "first")
	s.nodes[1].Kill()
	require.NoError(t, os.CopyFS(copied, os.DirFS(s.dirs[1])))
	require.NoError(t, s.nodes[1].Start())
	s.put(1, "second")
	s.quarry("backup", s.backup)
	if s.crash(); old {
		s.dirs[1] = copied
	}
	s.restore()
	_, _ = s.try("survey", "--stores=1", "--accept-old-folders", "--wait=1s")
	require.True(t, s.admits(1, "cannot be accepted"), "the only folder that is left is refused")
	require.NotEmpty(t, s.insist(1, http.MethodGet, ""))
}
