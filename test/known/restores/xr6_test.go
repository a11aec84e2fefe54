//go:build known

package cases

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestXR6_AnotherClustersFolderWithoutARollStaysOut(t *testing.T) { bringAStranger(t, true) }
func TestXR6_Control(t *testing.T)                                   { bringAStranger(t, false) }

func bringAStranger(t *testing.T, withoutRoll bool) {
	s, other := newSite(t, 1, 2), &site{t: t, dirs: [3]string{1: t.TempDir()}}
	other.found(t.TempDir(), 1)
	other.put(1, "a stranger's")
	if other.crash(); withoutRoll {
		dropRoll(t, other.dirs[1])
	}
	s.crash()
	s.restore(2)
	printed, err := s.try("survey", "--stores=1-2", "--wait=3s")
	require.Error(t, err, printed)
	s.dirs[1] = other.dirs[1]
	require.False(t, s.admits(1, "belongs to another cluster"), "another cluster's folder is let in")
}

// dropRoll leaves a folder with no roll, like one that last ran under replicas of v0.6.0.
func dropRoll(t *testing.T, dir string) {
	db, err := pebble.Open(dir, &pebble.Options{ErrorIfNotExists: true})
	require.NoError(t, err)
	keys, err := db.NewIter(nil)
	require.NoError(t, err)
	for keys.First(); keys.Valid(); keys.Next() {
		if bytes.HasSuffix(keys.Key(), []byte("roll")) {
			require.NoError(t, db.Delete(keys.Key(), pebble.Sync))
		}
	}
	require.NoError(t, keys.Close())
	require.NoError(t, db.Close())
}
