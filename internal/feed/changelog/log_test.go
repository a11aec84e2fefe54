package changelog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

func key(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }

// reader is a cursor and what it has read, by key.
type reader struct {
	cursor *Cursor
	sweep  Sweep
	after  region.Timestamp
	got    map[string][]region.Timestamp
}

// TestCursorsAgainstModel appends changes out of timestamp order across keys, to a log so small that
// blocks are merged, leave memory and are lost all the time. A cursor must see a prefix of each key's changes, as far as its
// progress says, or else be told that it was dropped.
func TestCursorsAgainstModel(t *testing.T) {
	var dropped, spilled int
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		log := New(t.TempDir(), 0, Limits{MemoryBytes: 10_000, DiskBytes: 20_000})
		model := map[string][]region.Timestamp{}
		open := func() *reader {
			start := rng.IntN(20)
			keys := []region.Range{{}, {Start: key(start)}, {Start: key(start), End: key(start + 1 + rng.IntN(5))}}[rng.IntN(3)]
			after := region.Timestamp(rng.IntN(3000))
			return &reader{cursor: log.Open(keys, after), after: max(after, log.Base(keys)), got: map[string][]region.Timestamp{}}
		}
		readers := []*reader{open(), open(), open()}
		for now := range 3000 {
			switch i := rng.IntN(len(readers)); rng.IntN(12) {
			case 0:
				log.Seal()
			case 1:
				require.NoError(t, log.Save())
				usage := log.Usage()
				require.LessOrEqual(t, usage.MemoryBytes, int64(10_000))
				require.LessOrEqual(t, usage.DiskBytes, int64(20_000))
				spilled += int(min(usage.DiskBytes, 1))
			case 2:
				if i == 0 && rng.IntN(20) > 0 {
					continue
				}
				if !readers[i].check(t, model, 1+rng.IntN(600)) {
					readers[i].cursor.Close()
					readers[i] = open()
					dropped++
				}
			default:
				k := string(key(rng.IntN(20)))
				ts := region.Timestamp(1 + max(now-rng.IntN(200), 0))
				if n := len(model[k]); n > 0 {
					ts = max(ts, model[k][n-1]+1)
				}
				model[k] = append(model[k], ts)
				log.Append([]region.Change{{Key: []byte(k), Value: []byte(k), Timestamp: ts}})
			}
		}
		log.Close()
	}
	require.Positive(t, dropped)
	require.Positive(t, spilled)
}

func (r *reader) check(t *testing.T, model map[string][]region.Timestamp, limit int) (alive bool) {
	data, progress := []byte(nil), Progress{}
	var skipped bool
	r.sweep.Begin(r.cursor.log)
	progress.Through, skipped = r.sweep.Skip(r.cursor, r.after)
	if r.sweep.End(); !skipped {
		data, progress = read(r.cursor, r.after, limit)
	}
	if progress.Base != 0 {
		return false
	}
	changes, err := feedwire.ReadChanges(nil, data)
	require.NoError(t, err)
	for _, c := range changes {
		require.Equal(t, c.Key, c.Value)
		r.got[string(c.Key)] = append(r.got[string(c.Key)], c.Timestamp)
	}
	for k, all := range model {
		got := r.got[k]
		for _, ts := range all {
			switch {
			case ts <= r.after || !r.cursor.keys.Contains([]byte(k)):
			case len(got) > 0:
				require.Equal(t, ts, got[0], k)
				got = got[1:]
			default:
				require.Greater(t, ts, progress.Through, "%s is missing", k)
			}
		}
		require.Empty(t, got, k)
	}
	return true
}

func read(c *Cursor, after region.Timestamp, limit int) ([]byte, Progress) {
	batch := Batch{Changes: make([]byte, 0, limit), Pin: func(*Block, []byte) bool { return true }}
	progress := c.Read(&batch, after)
	for progress.Blocked {
		progress = c.Read(&batch, after)
	}
	return append(batch.Changes, batch.Large...), progress
}

// missing returns the base that a cursor is sent elsewhere for, or 0.
func missing(c *Cursor, after region.Timestamp) region.Timestamp {
	_, progress := read(c, after, 1)
	return progress.Base
}

func fill(log *Log, blocks int) {
	for i := range blocks {
		log.Append([]region.Change{{Key: key(i), Value: make([]byte, 100), Timestamp: region.Timestamp(i + 1)}})
		log.Seal()
		_ = log.Save()
	}
}

// TestMemoryAndDiskLevelOff sends forty times the limits through a log. It
// measures the heap and the open files, not the log's own accounts.
func TestMemoryAndDiskLevelOff(t *testing.T) {
	const memory, disk, blockBytes = 1 << 20, 2 << 20, 16 << 10
	// The runtime keeps threads and spent goroutines for each core, on the heap that is measured.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	files := map[*file]bool{}
	onDisk := func() (total int64) {
		for f := range files {
			// A file is closed on another goroutine.
			if f.users.Load() == 0 {
				require.Eventually(t, func() bool { _, err := f.Stat(); return err != nil }, time.Minute, time.Millisecond)
			}
			if info, err := f.Stat(); err == nil {
				total += info.Size()
			} else {
				delete(files, f)
			}
		}
		return total
	}
	runtime.GC() // What earlier tests left in pools takes two.
	before := heap()
	log := New(t.TempDir(), 0, Limits{MemoryBytes: memory, DiskBytes: disk})
	changes, value := make([]region.Change, 16), make([]byte, blockBytes/16)
	var now region.Timestamp
	for lap := range 40 {
		for range (memory + disk) / blockBytes {
			for i := range changes {
				now++
				changes[i] = region.Change{Key: key(i), Value: value, Timestamp: now}
			}
			log.Append(changes)
			log.Seal()
			require.NoError(t, log.Save())
			if log.disk.current != nil {
				files[log.disk.current] = true
			}
		}
		require.InDelta(t, memory, heap()-before, memory/4, "lap %d", lap)
		require.InDelta(t, disk, onDisk(), disk/8+2*blockBytes, "lap %d", lap)
	}
	log.Close()
	require.Zero(t, onDisk())
}

func TestSkipDropsEvenACursorThatIsUpToDate(t *testing.T) {
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1000, DiskBytes: 1000})
	defer log.Close()
	cursor := log.Open(region.Range{}, 0)
	log.Skip(region.Range{}, 50)
	require.EqualValues(t, 50, missing(cursor, 0))
}

func TestASweepSkipsExactlyTheCursorsWithNothingToRead(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1 << 20})
	defer log.Close()
	var cursors []*Cursor
	for i := range 90 {
		cursors = append(cursors, log.Open(region.Range{Start: key(i), End: key(i + 1 + rng.IntN(9))}, 0))
	}
	var sweep Sweep
	for round := range region.Timestamp(200) {
		for range rng.IntN(10) {
			if log.Append([]region.Change{{Key: key(rng.IntN(100)), Timestamp: round + 1}}); rng.IntN(2) == 0 {
				log.Seal()
			}
		}
		log.Seal()
		sweep.Begin(log)
		for _, c := range cursors {
			_, skipped := sweep.Skip(c, round)
			twin := log.Open(c.keys, round)
			data, _ := read(twin, round, 1000)
			require.Equal(t, len(data) == 0, skipped)
			read(c, round, 1000)
			twin.Close()
		}
		sweep.End()
	}
}

func TestEachRangeHasItsOwnBase(t *testing.T) {
	log := New(t.TempDir(), Never, Limits{MemoryBytes: 1000, DiskBytes: 1000})
	defer log.Close()
	left, right := region.Range{End: key(5)}, region.Range{Start: key(5)}
	log.Start(left, 10)
	require.Equal(t, Never, log.Base(region.Range{}))
	log.Start(right, 20)
	require.EqualValues(t, 10, log.Base(left))
	require.EqualValues(t, 20, log.Base(region.Range{}))

	spared := log.Open(left, 10)
	hit := log.Open(right, 20)
	log.Skip(right, 50)
	require.Zero(t, missing(spared, 10))
	require.EqualValues(t, 50, missing(hit, 20))

	// What the log kept of the first capture would come before the second one's earlier changes.
	log.Start(right, 30)
	require.EqualValues(t, 50, log.Base(right))
}

func TestABlockIsNotWrittenPastTheLimitOfTheDisk(t *testing.T) {
	t.Parallel()
	log := New(t.TempDir(), 0, Limits{MemoryBytes: 1000, DiskBytes: 1000})
	defer log.Close()
	cursor := log.Open(region.Range{}, 0)
	log.Append([]region.Change{{Key: key(1), Value: make([]byte, 5000), Timestamp: 1}})
	log.Seal()
	require.NoError(t, log.Save())
	require.Nil(t, log.disk.current)
	require.EqualValues(t, 1, missing(cursor, 0))
}
