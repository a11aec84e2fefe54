package regiontree

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func adjacent(low, high uint64) bool { return high == low+1 }

func TestRunsHoldExactlyTheIDsAddedAndNotRemoved(t *testing.T) {
	const ids = 3000
	var s runs
	rng, versions := rand.New(rand.NewPCG(1, 1)), make([]uint64, ids+1)
	for step := range 20_000 {
		if id := 1 + rng.Uint64N(ids); step%50 == 0 {
			last := min(id+rng.Uint64N(1+uint64(step%7)*20), ids)
			s.remove(id, last)
			clear(versions[id : last+1])
		} else {
			versions[id] = max(versions[id], 1+rng.Uint64N(1000))
			s.add(tombstone{id: id, version: versions[id]}, adjacent)
		}
		if step%100 != 0 {
			continue
		}
		stretches := 0
		for id := uint64(1); id <= ids; id++ {
			if got := s.version(id); got < versions[id] || got != 0 && versions[id] == 0 {
				t.Fatalf("step %d: ID %d has version %d, not %d", step, id, got, versions[id])
			}
			stretches += int(bit(versions[id] != 0 && versions[id-1] == 0))
		}
		require.Equal(t, stretches, s.count)
	}
}

// BenchmarkRuns measures what one more run costs, for good.
func BenchmarkRuns(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, id := range map[string]func(i uint64) uint64{
		"every other ID unused":   func(i uint64) uint64 { return 1<<40 + 2*i },
		"one in a hundred unused": func(i uint64) uint64 { return 1<<40 + i + i/100 },
		"made up":                 func(uint64) uint64 { return rng.Uint64() },
	} {
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			tree := New()
			defer tree.Free()
			tree.Upgrade(NewestRules)
			s := &tree.tombstones.runs
			runtime.GC()
			runtime.ReadMemStats(&before)
			for i := uint64(0); b.Loop(); i++ {
				// A year of the rated load takes versions to about this.
				s.add(tombstone{id: id(i), version: 13_000}, adjacent)
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(int64(after.HeapAlloc-before.HeapAlloc))/float64(s.count), "heap-B/run")
			b.ReportMetric(float64(len(finish(tree.NewSnapshotter())))/float64(s.count), "snapshot-B/run")
		})
	}
}
