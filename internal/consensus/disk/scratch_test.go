package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnAbandonedScratchFolderIsRemoved(t *testing.T) {
	parent := t.TempDir()
	filled := func(prefix string) *Scratch {
		s, err := NewScratch(parent, prefix)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Join(s.Path, "data", "more"), 0o700))
		return s
	}
	running, kept, killed, another := filled("up-"), filled("up-"), filled("up-"), filled("sim-")
	kept.Keep()
	require.NoError(t, killed.lock.Unlock())
	require.NoError(t, another.lock.Unlock())
	// An earlier release, which may be running, marks nothing.
	unmarked := filepath.Join(parent, "up-1")
	require.NoError(t, os.Mkdir(unmarked, 0o700))

	next := filled("up-")
	require.NoDirExists(t, killed.Path)
	for _, path := range []string{running.Path, kept.Path, another.Path} {
		require.DirExists(t, filepath.Join(path, "data"))
	}
	require.DirExists(t, unmarked)
	require.NoError(t, next.Remove())
	require.NoDirExists(t, next.Path)
	require.NoError(t, running.Remove())
}
