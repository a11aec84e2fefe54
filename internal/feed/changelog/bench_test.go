package changelog

import (
	"fmt"
	"math/rand/v2"
	"testing"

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
