// Command treelayout compares the region tree's flat slabs with a library B-tree of pointers. It
// measures one layout in one process: loading, heartbeats, lookups and memory, and then the wait of
// heartbeats that fall due on a schedule while another goroutine makes garbage as a server does.
//
//	GOMAXPROCS=8 go run ./experiments/treelayout -layout pointers
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

var (
	name     = flag.String("layout", "slabs", "slabs or pointers")
	regions  = flag.Int("regions", 2_000_000, "regions in the map")
	rate     = flag.Int("rate", 200_000, "heartbeats a second")
	garbage  = flag.Int("garbage", 100, "MB of garbage a second")
	duration = flag.Duration("duration", 30*time.Second, "length of the scheduled load")
)

const (
	entryReports = 200
	// heapFloor is untouched ballast, as a replica has, so that a small heap is not collected constantly.
	heapFloor = 64 << 20
)

type layout interface {
	apply([]region.Report, []region.Verdict)
	locate(key []byte) (id uint64)
}

type slabTree struct {
	tree  *regiontree.Tree
	state regiontree.State
	view  regiontree.View
	span  region.Span
}

func (t *slabTree) apply(reports []region.Report, verdicts []region.Verdict) {
	t.tree.Begin(t.tree.Position()+1, 1)
	t.tree.Heartbeats(reports, verdicts)
	t.tree.End()
	t.state = t.tree.Freeze()
	t.tree.Reclaim(&t.state)
}

func (t *slabTree) locate(key []byte) uint64 {
	t.view.Of(&t.state)
	t.view.Lookup([]region.Query{{Key: key}}, &t.span, func(*region.Span) {})
	return t.span.ID
}

type trial struct {
	layout
	grid     regionmodel.Grid
	rng      *rand.Rand
	counter  uint64
	reports  [entryReports]region.Report
	verdicts [entryReports]region.Verdict
}

func main() {
	flag.Parse()
	t := &trial{grid: regionmodel.Grid{Regions: *regions}, rng: rand.New(rand.NewPCG(1, 1)), counter: 1}
	switch *name {
	case "slabs":
		t.layout = &slabTree{tree: regiontree.New()}
	case "pointers":
		t.layout = newPointerTree()
	default:
		log.Fatalf("there is no layout %q", *name)
	}
	defer runtime.KeepAlive(make([]byte, heapFloor))
	fmt.Printf("%s: first report %v", *name, t.load())
	start := time.Now()
	runtime.GC()
	fmt.Printf(", one collection %v, heartbeat %v, lookup %v\n", time.Since(start).Round(100*time.Microsecond), t.heartbeat(), t.lookup())

	cycles, seconds := collections()
	waits := t.schedule()
	moreCycles, moreSeconds := collections()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Print(err)
	}
	at := func(share float64) time.Duration {
		return waits[int(share*float64(len(waits)-1))].Round(time.Microsecond)
	}
	fmt.Printf("  wait p50 %v, p99 %v, p99.9 %v, max %v; %d collections took %.2f core-seconds; peak resident %d MiB\n",
		at(0.5), at(0.99), at(0.999), at(1), moreCycles-cycles, moreSeconds-seconds, usage.Maxrss>>10)
}

// entry applies the first n reports, and returns how long that took.
func (t *trial) entry(n int) time.Duration {
	start := time.Now()
	t.apply(t.reports[:n], t.verdicts[:n])
	took := time.Since(start)
	if verdict := slices.Max(t.verdicts[:n]); verdict != region.Saved {
		log.Fatalf("a report was answered %q", verdict)
	}
	return took
}

func (t *trial) load() (took time.Duration) {
	for group := range slices.Chunk(t.rng.Perm(*regions), entryReports) {
		for j, i := range group {
			t.reports[j] = t.grid.Report(i)
		}
		took += t.entry(len(group))
	}
	return took / time.Duration(*regions)
}

func (t *trial) drawHeartbeats() {
	t.counter++
	for j := range t.reports {
		t.reports[j] = t.grid.Heartbeat(t.rng.IntN(*regions), t.counter)
	}
}

func (t *trial) heartbeat() (took time.Duration) {
	const entries = 10_000
	for range entries {
		t.drawHeartbeats()
		took += t.entry(entryReports)
	}
	return took / entries / entryReports
}

func (t *trial) lookup() time.Duration {
	places, keys := t.rng.Perm(*regions)[:*regions/10], [][]byte{}
	for _, i := range places {
		keys = append(keys, t.grid.Key(i))
	}
	start := time.Now()
	for j, key := range keys {
		if t.locate(key) != uint64(places[j]+1) {
			log.Fatalf("key %q is in the wrong region", key)
		}
	}
	return time.Since(start) / time.Duration(len(keys))
}

// schedule returns, sorted, how long after falling due each entry had been applied.
func (t *trial) schedule() []time.Duration {
	start, gap := time.Now(), time.Second*entryReports/time.Duration(*rate)
	go litter(start.Add(*duration))
	waits := make([]time.Duration, *duration/gap)
	for i := range waits {
		t.drawHeartbeats()
		due := start.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		// An entry arrives in a buffer, so the applying goroutine allocates too.
		allocate(24 * entryReports)
		t.entry(entryReports)
		waits[i] = time.Since(due)
	}
	slices.Sort(waits)
	return waits
}

// lastAllocated makes allocations escape to the heap.
var lastAllocated atomic.Pointer[byte]

func allocate(bytes int) { lastAllocated.Store(&make([]byte, bytes)[0]) }

func litter(until time.Time) {
	for now := range time.Tick(time.Millisecond) {
		if now.After(until) {
			return
		}
		for range *garbage {
			allocate(1000)
		}
	}
}

func collections() (cycles uint64, coreSeconds float64) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Float64()
}
