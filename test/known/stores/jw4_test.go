//go:build known

package cases

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestJW4_AnOldFolderThatLacksItsFirstUnflushedLogIsRefused(t *testing.T) { lackALog(t, true) }

// The log before it has not been flushed either.
func TestJW4_Control(t *testing.T) { lackALog(t, false) }

// heldFlushes has each of Pebble's tables wait to be created.
type heldFlushes struct {
	vfs.FS
	arrived, pass chan struct{}
}

func (h heldFlushes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" {
		h.arrived <- struct{}{}
		<-h.pass
	}
	return h.FS.Create(name, category)
}

// lackALog writes three logs as a raftstore of v0.8.0 would, of which the second has no save, and takes that away.
func lackALog(t *testing.T, firstIsFlushed bool) {
	dir, copied, held := t.TempDir(), t.TempDir(), heldFlushes{vfs.Default, make(chan struct{}, 16), make(chan struct{})}
	db, err := pebble.Open(dir, &pebble.Options{FS: held, MemTableStopWritesThreshold: 8})
	require.NoError(t, err)
	defer db.Close()
	defer close(held.pass)
	save := func(count int) {
		require.NoError(t, db.Set([]byte("f"), fmt.Appendf(nil, `{"Store":1,"Mark":{"Saves":%d}}`, count), pebble.Sync))
	}
	save(1)
	require.NoError(t, harness.ErrorOf(db.AsyncFlush()))
	<-held.arrived
	require.NoError(t, db.Set([]byte("value"), nil, pebble.Sync))
	require.NoError(t, harness.ErrorOf(db.AsyncFlush()))
	save(2)
	if firstIsFlushed {
		held.pass <- struct{}{}
		<-held.arrived
	}
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	logs, err := filepath.Glob(filepath.Join(copied, "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(logs[len(logs)-2]))
	program, limit := harness.BuildExample(t, "raftstore"), map[bool]time.Duration{true: 10 * time.Second, false: harness.Patience}
	ctx, cancel := context.WithTimeout(t.Context(), limit[firstIsFlushed])
	defer cancel()
	host := harness.OwnLoopback()
	said, _ := exec.CommandContext(ctx, program, "-id", "1", "-data", copied, "-endpoints", host+":1", "-listen", host+":0", "-http", host+":0").CombinedOutput()
	require.Contains(t, string(said), "lacks a file")
}
