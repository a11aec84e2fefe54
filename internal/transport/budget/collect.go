package budget

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quarry.example/quarry/internal/wake"
)

const (
	// leastGarbageBytes spaces out the collections of a small heap.
	leastGarbageBytes = 96 << 20
	// distantGoal is the GOGC at which the runtime still collects by itself, should Collect fall behind.
	distantGoal   = 300
	collectPeriod = 20 * time.Millisecond
)

// Collect starts the process's garbage collections, until ctx ends, and serves only light clients during each.
// Every goroutine that allocates during a collection must first help with it. Thousands of readers' would
// take every core for a tenth of a second, and heartbeats would wait for one.
func (b *Budget) Collect(ctx context.Context) {
	defer debug.SetGCPercent(debug.SetGCPercent(distantGoal))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for wake.Sleep(ctx, collectPeriod) {
		metrics.Read(heap)
		if live := heap[0].Value.Uint64(); heap[1].Value.Uint64() > live+max(live*2/3, leastGarbageBytes) {
			b.holdHeavy(runtime.GC)
		}
	}
}

// holdHeavy keeps heavy clients and new connections waiting while f runs.
func (b *Budget) holdHeavy(f func()) {
	set := func(held bool) {
		b.mu.Lock()
		defer b.unlock()
		b.lanes[small].held, b.lanes[large].held = held, held
	}
	b.accepting.Lock()
	defer b.accepting.Unlock()
	set(true)
	defer set(false)
	f()
}
