package pebbledb

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func open(dir string) error {
	db, err := Open(dir)
	if err != nil {
		return err
	}
	return db.Close()
}

// It takes away each log but the newest, whose loss a mark shows.
func TestAFolderThatLacksALogIsRefused(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		dir := t.TempDir()
		// Its first memtables are short, and none is flushed unasked before they add up to half of this.
		db, err := pebble.Open(dir, &pebble.Options{MemTableSize: 64 << 20})
		require.NoError(t, err)
		save := func(times int) {
			for range times {
				require.NoError(t, db.Set([]byte("value"), make([]byte, 10_000), pebble.NoSync))
			}
		}
		if flushed {
			save(1)
			require.NoError(t, db.Flush())
		}
		save(250)
		save(1)
		require.NoError(t, db.Close())
		logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(logs), 3)
		for _, log := range logs[len(logs)-3 : len(logs)-1] {
			require.NoError(t, os.Rename(log, log+".aside"))
			require.ErrorContains(t, open(dir), "lacks a file")
			require.NoError(t, os.Rename(log+".aside", log))
			require.NoError(t, open(dir))
		}
	}
}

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

// The missing log was complete before the flush of the one before it ended, so the manifest's last number is past it.
func TestAFolderThatLacksItsFirstUnflushedLogIsRefused(t *testing.T) {
	dir, copied, held := t.TempDir(), t.TempDir(), heldFlushes{vfs.Default, make(chan struct{}, 16), make(chan struct{})}
	db, err := pebble.Open(dir, &pebble.Options{FS: held, MemTableStopWritesThreshold: 8})
	require.NoError(t, err)
	defer db.Close()
	defer close(held.pass)
	fillLog := func(key string) {
		require.NoError(t, db.Set([]byte(key), nil, pebble.Sync))
		_, err := db.AsyncFlush()
		require.NoError(t, err)
	}
	fillLog("flushed")
	<-held.arrived
	fillLog("missing")
	require.NoError(t, db.Set([]byte("last"), nil, pebble.Sync))
	held.pass <- struct{}{}
	<-held.arrived
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.NoError(t, open(copied))
	logs, err := filepath.Glob(filepath.Join(copied, "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(logs[len(logs)-2]))
	require.ErrorContains(t, open(copied), "lacks a file")
}

// Each run of a database ends in a power cut, amid flushes and compactions. Its folder must open, and without any
// one log be refused just if it would have lost a write from before its last.
func TestAfterAnyCrashAFolderIsRefusedJustIfItHasAGap(t *testing.T) {
	for seed := range uint64(8) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		for range 6 {
			disk = runUntilCrash(t, disk, random)
			dir := t.TempDir()
			_, err := vfs.Clone(disk, vfs.Default, "data", dir)
			require.NoError(t, err)
			require.NoError(t, open(dir), "seed %d", seed)
			logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
			require.NoError(t, err)
			for _, log := range logs {
				require.NoError(t, os.Rename(log, log+".aside"))
				if hasGap(t, dir) {
					require.ErrorContains(t, open(dir), "lacks a file", "seed %d", seed)
				} else {
					require.NoError(t, open(dir), "seed %d", seed)
				}
				require.NoError(t, os.Rename(log+".aside", log))
			}
		}
	}
}

var counted = &pebble.IterOptions{LowerBound: []byte("n"), UpperBound: []byte("o")}

func countKey(n int) []byte { return fmt.Appendf(nil, "n%06d", n) }

// runUntilCrash writes batches of many lengths, each with the next countKey, and returns what the disk has kept.
func runUntilCrash(t *testing.T, disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	db, err := pebble.Open("data", &pebble.Options{
		FS: disk, Logger: quietLogger{pebble.DefaultLogger}, MemTableSize: 64 << 10, MemTableStopWritesThreshold: 6, L0CompactionThreshold: 1,
	})
	require.NoError(t, err)
	defer db.Close()
	first := len(keysCounted(t, db))
	for n := range []int{0, 1, 5, 20, 40}[random.IntN(5)] {
		b, value := db.NewBatch(), []byte{'v', byte(random.IntN(4))}
		require.NoError(t, b.Set(countKey(first+n), nil, nil))
		require.NoError(t, b.Set(value, make([]byte, []int{10, 20_000, 50_000}[random.IntN(3)]), nil))
		switch random.IntN(4) {
		case 0:
			require.NoError(t, b.Delete(value, nil))
		case 1:
			require.NoError(t, b.DeleteRange([]byte("v"), []byte("w"), nil))
		}
		require.NoError(t, b.Commit(&pebble.WriteOptions{Sync: random.IntN(2) == 0}))
	}
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func keysCounted(t *testing.T, db *pebble.DB) (keys [][]byte) {
	it, err := db.NewIter(counted)
	require.NoError(t, err)
	for it.First(); it.Valid(); it.Next() {
		keys = append(keys, slices.Clone(it.Key()))
	}
	require.NoError(t, it.Close())
	return keys
}

func hasGap(t *testing.T, dir string) bool {
	db, err := pebble.Open(dir, &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer db.Close()
	keys := keysCounted(t, db)
	return len(keys) > 0 && !slices.Equal(keys[len(keys)-1], countKey(len(keys)-1))
}
