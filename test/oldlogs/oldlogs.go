// Package oldlogs checks the examples on Pebble against folders as v0.8.0 wrote them, less a log.
package oldlogs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// RequireEachIsMissed takes away each log but the newest, whose loss a mark shows. Each save sets key to what value makes of its number.
func RequireEachIsMissed(t *testing.T, key []byte, value func(saves uint64) []byte, open func(dir string) error) {
	for _, folder := range []struct{ flushed, counted bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		dir, saves := t.TempDir(), uint64(0)
		// Its first memtables are short, and none is flushed unasked before they add up to half of this.
		db, err := pebble.Open(dir, &pebble.Options{MemTableSize: 64 << 20})
		require.NoError(t, err)
		save := func(times int) {
			for range times {
				b := db.NewBatch()
				require.NoError(t, b.Set([]byte("value"), make([]byte, 10_000), nil))
				if folder.counted || times == 1 {
					saves++
					require.NoError(t, b.Set(key, value(saves), nil))
				}
				require.NoError(t, b.Commit(pebble.NoSync))
			}
		}
		if folder.flushed {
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
