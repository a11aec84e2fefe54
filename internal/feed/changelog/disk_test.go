package changelog

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// onDisk returns a log whose changes, at timestamps from 1 on, each have a segment and have left memory.
func onDisk(t *testing.T, changes int) *Log {
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 64 << 10, DiskBytes: 1 << 30})
	t.Cleanup(log.Close)
	for i := range changes {
		log.Append([]region.Change{{Key: key(i), Value: make([]byte, 64<<10), Timestamp: region.Timestamp(i + 1)}})
		log.Seal()
		require.NoError(t, log.Save())
	}
	require.Empty(t, log.blocks)
	return log
}

// wrapFiles puts something in front of each of a log's files.
func wrapFiles(log *Log, wrap func(storage) storage) {
	for _, f := range log.disk.made {
		f.storage = wrap(f.storage)
	}
}

// readAll returns the timestamps that a reader gets from the log, and the bases that it is sent elsewhere for.
func readAll(t *testing.T, c *Cursor, after region.Timestamp) (got, bases []region.Timestamp) {
	for more := true; more; {
		data, progress := read(c, after, 1<<20)
		changes, err := feedwire.ReadChanges(nil, data)
		require.NoError(t, err)
		for _, change := range changes {
			got = append(got, change.Timestamp)
		}
		if more = progress.More || progress.Base != 0; progress.Base != 0 {
			after, bases = progress.Base, append(bases, progress.Base)
		}
	}
	return got, bases
}

func TestTheDiskKeepsWhatNoCursorNeedsUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	log := onDisk(t, 6)
	require.Zero(t, log.Usage().Base)
	log.Forget(2)
	require.EqualValues(t, 2, log.Usage().Base)
	// The first is sent elsewhere in any case.
	log.Open(region.Range{}, 0)
	cursor := log.Open(region.Range{}, 3)
	log.Forget(5)
	require.EqualValues(t, 3, log.Usage().Base)
	got, _ := readAll(t, cursor, 3)
	require.Equal(t, []region.Timestamp{4, 5, 6}, got)
}

func TestTheLogTakesNoMoreDiskThanItLeavesFree(t *testing.T) {
	t.Parallel()
	log := onDisk(t, 10)
	used := log.Usage().DiskBytes
	kept, fits := log.makeRoom(0, used)
	require.True(t, fits && kept == used)
	kept, _ = log.makeRoom(0, 0)
	require.Equal(t, used/2, kept)
}

func TestADiskThatTakesNothingLeavesWhatIsInMemory(t *testing.T) {
	t.Parallel()
	log := New(filepath.Join(t.TempDir(), "missing"), 0, Limits{MemoryBytes: 1000, DiskBytes: 1 << 20})
	defer log.Close()
	cursor := log.Open(region.Range{}, 0)
	fill(log, 10)
	got, bases := readAll(t, cursor, 0)
	require.Equal(t, []region.Timestamp{4}, bases)
	require.Equal(t, []region.Timestamp{5, 6, 7, 8, 9, 10}, got)
	log.Append([]region.Change{{Value: make([]byte, 100), Timestamp: 11}})
	log.Seal()
	require.Error(t, log.Save())
}

func TestDamageSendsAReaderElsewhereEverFurther(t *testing.T) {
	t.Parallel()
	log := onDisk(t, 12)
	for _, i := range []int{1, 3, 4, 5, 6} {
		s := log.segments[i].segment
		_, err := s.file.WriteAt([]byte{1}, s.offset+50)
		require.NoError(t, err)
	}
	got, bases := readAll(t, log.Open(region.Range{}, 0), 0)
	require.Equal(t, []region.Timestamp{1, 3, 10, 11, 12}, got)
	require.Equal(t, []region.Timestamp{2, 5, 9}, bases)
}

// frozen is a file whose reads and writes wait for thaw.
type frozen struct {
	storage
	thaw <-chan struct{}
}

func (f frozen) ReadAt(data []byte, offset int64) (int, error) {
	<-f.thaw
	return f.storage.ReadAt(data, offset)
}

func (f frozen) WriteAt(data []byte, offset int64) (int, error) {
	<-f.thaw
	return f.storage.WriteAt(data, offset)
}

func TestASlowDiskWakesItsReaderAndDoesNotHoldIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, thaw, woken := onDisk(t, 1), make(chan struct{}), make(chan struct{})
		wrapFiles(log, func(s storage) storage { return frozen{s, thaw} })
		cursor, began := log.Open(region.Range{}, 0), time.Now()
		cursor.Wake = func() { close(woken) }
		for range 10 {
			require.True(t, cursor.Read(new(Batch), 0).Blocked)
		}
		require.Equal(t, diskWait, time.Since(began))
		close(thaw)
		<-woken
		got, _ := readAll(t, cursor, 0)
		require.Len(t, got, 1)
	})
}

func TestReadersThatFindTheDiskTakenAreAllWoken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const changes = 3 * diskReaders
		log, thaw := onDisk(t, changes), make(chan struct{})
		wrapFiles(log, func(s storage) storage { return frozen{s, thaw} })
		var readers sync.WaitGroup
		for i := range region.Timestamp(2 * changes) {
			cursor, woken := log.Open(region.Range{}, i/2), wake.NewSignal()
			cursor.Wake = woken.Raise
			readers.Go(func() {
				for cursor.Read(&Batch{Changes: make([]byte, 0, 65<<10)}, i/2).Blocked {
					<-woken
				}
			})
			synctest.Wait()
		}
		close(thaw)
		readers.Wait()
	})
}

func TestADiskThatHangsSendsItsReadersElsewhere(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := onDisk(t, 100)
		wrapFiles(log, func(s storage) storage { return frozen{s, t.Context().Done()} })
		cursor, began := log.Open(region.Range{}, 0), time.Now()
		for after := region.Timestamp(0); after < 100; time.Sleep(diskWait) {
			progress := cursor.Read(new(Batch), after)
			require.LessOrEqual(t, progress.Through, after)
			after = max(after, progress.Base)
		}
		require.InDelta(t, diskReaders*hungAfter, time.Since(began), float64(20*diskWait))
	})
}

func TestAWriteThatHangsLosesOnlyWhatLeftMemoryMeanwhile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, thaw := onDisk(t, 40), make(chan struct{})
		require.NoError(t, log.disk.nextFile())
		wrapFiles(log, func(s storage) storage { return frozen{s, thaw} })
		for now := region.Timestamp(41); now <= 50; now++ {
			log.Append([]region.Change{{Value: make([]byte, 20<<10), Timestamp: now}})
			if log.Seal(); now == 41 {
				go func() { assert.NoError(t, log.Save()) }()
				synctest.Wait()
			}
			require.LessOrEqual(t, log.Usage().MemoryBytes, log.limits.MemoryBytes*3/2)
		}
		close(thaw)
		synctest.Wait()
		got, bases := readAll(t, log.Open(region.Range{}, 39), 39)
		require.Equal(t, []region.Timestamp{40, 41, 48, 49, 50}, got)
		require.Equal(t, []region.Timestamp{47}, bases)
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
		log := onDisk(t, 10)
		wrapFiles(log, func(s storage) storage { return slowToClose{s, t.Context().Done()} })
		// Close drops the segments under the lock that appends and reads take.
		log.Close()
		require.Zero(t, log.Usage().DiskBytes)
	})
}

func TestNoFileIsMadeWhileADroppedOneIsStillOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, blocks := newDisk(t.TempDir(), nil), []*Block{NewBlock(feedwire.AppendChange(nil, &region.Change{}))}
		first, err := d.write(0, blocks, 0)
		require.NoError(t, err)
		thaw := make(chan struct{})
		first.file.storage = slowToClose{first.file.storage, thaw}
		first.file.release()
		var second atomic.Pointer[segment]
		go func() {
			written, _ := d.write(1, blocks, 0)
			second.Store(written)
		}()
		synctest.Wait()
		assert.Nil(t, second.Load())
		close(thaw)
		synctest.Wait()
		second.Load().file.release()
		d.close()
	})
}
