package changelog

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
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

// slowToClose is a file that closes only after thaw.
type slowToClose struct {
	storage
	thaw <-chan struct{}
}

func (s slowToClose) Close() error {
	<-s.thaw
	return s.storage.Close()
}

func TestADiskThatHangsInCloseKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20, DiskBytes: 1 << 20})
		defer log.Open(region.Range{}, 0).Close()
		fill(log, 10)
		log.limits.MemoryBytes = 1
		require.NoError(t, log.Trim())
		log.disk.current.storage = slowToClose{log.disk.current.storage, t.Context().Done()}
		// Close drops the blocks under the lock that appends and reads take, as a seal does.
		log.Close()
		require.Zero(t, log.Usage().DiskBytes)
	})
}

func TestNoFileIsMadeWhileADroppedOneIsStillOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, block := newDisk(t.TempDir(), 1), NewBlock([]byte("changes"))
		first, err := d.write(block)
		require.NoError(t, err)
		thaw := make(chan struct{})
		first.file.storage = slowToClose{first.file.storage, thaw}
		first.file.release()
		var second atomic.Pointer[spill]
		go func() {
			spilled, _ := d.write(block)
			second.Store(spilled)
		}()
		synctest.Wait()
		assert.Nil(t, second.Load())
		close(thaw)
		synctest.Wait()
		second.Load().file.release()
		d.close()
	})
}
