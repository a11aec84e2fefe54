package changelog

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// hanging is a file whose reads return only when the test ends.
type hanging struct {
	storage
	t *testing.T
}

func (h hanging) ReadAt([]byte, int64) (int, error) {
	<-h.t.Context().Done()
	return 0, io.ErrUnexpectedEOF
}

func TestADiskThatHangsSendsItsReadersElsewhere(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20, DiskBytes: 1 << 20})
		defer log.Close()
		cursor := log.Open(region.Range{}, 0)
		defer cursor.Close()
		fill(log, 10)
		log.limits.MemoryBytes = 1
		require.NoError(t, log.Trim())
		log.disk.current.storage = hanging{log.disk.current.storage, t}
		for _, e := range log.entries {
			e.spill.loaded.Store(new(weak.Pointer[Block]))
		}
		began := time.Now()
		for after := range region.Timestamp(10) {
			require.Zero(t, missing(cursor, after))
			require.Equal(t, after+1, missing(cursor, after))
		}
		require.Equal(t, diskReaders*hungAfter, time.Since(began))
	})
}
