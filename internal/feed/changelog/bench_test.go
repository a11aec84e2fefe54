package changelog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
)

// BenchmarkRound takes 60,000 narrow cursors past 75 ms of 20,000 writes a second, which are in the
// ranges of about one in forty.
func BenchmarkRound(b *testing.B) {
	const count, keysEach, blocks, changesEach = 60_000, 100, 8, 190
	key := func(i int) []byte { return fmt.Appendf(nil, "table/%020d", i) }
	for name, sweeps := range map[string]bool{"read": false, "sweep": true} {
		b.Run(name, func(b *testing.B) {
			log, rng := New(b.TempDir(), 0, Limits{MemoryBytes: 16 << 20}), rand.New(rand.NewPCG(1, 0))
			defer log.Close()
			cursors := make([]*Cursor, count)
			for i := range cursors {
				cursors[i] = log.Open(region.Range{Start: key(i * keysEach), End: key((i + 1) * keysEach)}, 0)
			}
			var sweep Sweep
			buf, value := make([]byte, 0, 64<<10), make([]byte, 100)
			for now := region.Timestamp(1); b.Loop(); now++ {
				b.StopTimer()
				for range blocks {
					for range changesEach {
						log.Append([]region.Change{{Key: key(rng.IntN(count * keysEach)), Value: value, Timestamp: now}})
					}
					log.Seal()
				}
				b.StartTimer()
				sweep.Begin(log)
				for _, c := range cursors {
					if sweeps {
						if _, skipped := sweep.Skip(c, now-1); skipped {
							continue
						}
					}
					c.Read(&Batch{Changes: buf}, now-1)
				}
				sweep.End()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/cursor")
		})
	}
}

// traffic returns runs of changes to random keys, as stores send them.
func traffic(valueBytes int) (runs [][]byte) {
	rng, value := rand.New(rand.NewPCG(1, 0)), make([]byte, valueBytes)
	for range 1 << 10 {
		var run []byte
		for range 16 {
			run = feedwire.AppendChange(run, &region.Change{Key: fmt.Appendf(nil, "t/%03d/%026x", rng.IntN(1000), rng.Uint64()), Value: value, Timestamp: 1})
		}
		runs = append(runs, run)
	}
	return runs
}

// pour appends a beat's worth of runs, and has the disk take what it will.
func pour(b *testing.B, log *Log, runs [][]byte) {
	for beat := range slices.Chunk(runs, 256) {
		for _, run := range beat {
			_, _ = log.AppendEncoded(run)
		}
		log.Seal()
		require.NoError(b, log.Save())
	}
}

// BenchmarkAppend takes changes all the way to the disk, on one goroutine.
func BenchmarkAppend(b *testing.B) {
	for _, valueBytes := range []int{100, 1 << 10} {
		b.Run(strconv.Itoa(valueBytes), func(b *testing.B) {
			log, runs := New(b.TempDir(), 0, Limits{MemoryBytes: 256 << 20, DiskBytes: 4 << 30}), traffic(valueBytes)
			defer log.Close()
			b.SetBytes(int64(len(runs) * len(runs[0])))
			for b.Loop() {
				pour(b, log, runs)
			}
		})
	}
}

// BenchmarkReadBack reads a gigabyte of log, most of which is on disk. It counts the bytes that the reader gets.
func BenchmarkReadBack(b *testing.B) {
	log, runs := New(b.TempDir(), 0, Limits{MemoryBytes: 256 << 20, DiskBytes: 4 << 30}), traffic(300)
	defer log.Close()
	for range 1 << 30 / (len(runs) * len(runs[0])) {
		pour(b, log, runs)
	}
	for name, keys := range map[string]region.Range{"all": {}, "thousandth": {Start: []byte("t/500"), End: []byte("t/501")}} {
		b.Run(name, func(b *testing.B) {
			buf := make([]byte, 0, 128<<10)
			for b.Loop() {
				b.StopTimer()
				runtime.GC() // so that nothing is left of the last read
				b.StartTimer()
				cursor, got := log.Open(keys, 0), 0
				for more := true; more; {
					out := Batch{Changes: buf}
					more = cursor.Read(&out, 0).More
					got += out.Size()
				}
				cursor.Close()
				b.SetBytes(int64(got))
			}
		})
	}
}
