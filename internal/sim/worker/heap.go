package worker

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/workload"
)

// hostGCPercent is low because a store host's heap is mostly tables without pointers, which take no time to mark.
// But takeovers would then bring a collection every second, just when the cores are short.
func hostGCPercent(w *workload.Workload) int {
	const usual, forTakeovers = 30, 200
	if slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.TakeoverMillis != nil }) {
		return forTakeovers
	}
	return usual
}

// spacing keeps a small heap from being collected many times a second, as when hot regions move with their history.
type spacing struct {
	// percent is the collector's setting, and least the usual one.
	percent, least int
	// allocated is the process's total at the last look.
	allocated uint64
	looked    time.Time
}

func (s *spacing) look() {
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	if s.adjust(heap[0].Value.Uint64(), heap[1].Value.Uint64(), time.Now()) {
		debug.SetGCPercent(s.percent)
	}
}

// adjust gives the heap room for some seconds of garbage. It makes only large changes, since each stops the process for a moment.
func (s *spacing) adjust(allocated, live uint64, now time.Time) (changed bool) {
	const seconds, mostRoom = 4, 512 << 20
	room := min(float64(allocated-s.allocated)*seconds/now.Sub(s.looked).Seconds(), mostRoom)
	s.allocated, s.looked = allocated, now
	wanted := int(100 * room / float64(live+1))
	tooWide := wanted < s.percent/4 || live/100*uint64(s.percent) > mostRoom*5/4
	if changed = wanted > 2*s.percent || tooWide && s.percent > s.least; changed {
		s.percent = max(wanted, s.least)
	}
	return changed
}

// A store host collects in only one of collectingRounds. Hosts fill their heaps at the same rate, and a collection
// takes all of a process's idle processors, so together they would take every core.
const collectingRounds = 8

// BytesPerRegion is more than any process's heap takes for each region of the map, but for hostBytesPerRegion for each of a store host's own.
const BytesPerRegion, hostBytesPerRegion = 128, 1024

// heapRoom returns how much garbage the collector allows, and how much there is.
func heapRoom() (room, used uint64) {
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	goal, live, objects := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
	return max(goal, live) - live, max(objects, live) - live
}

// warmHeap collects the garbage of setting up, and touches the memory that the heap will grow into
// before the next collection. The load would otherwise begin with thousands of page faults a second.
func warmHeap() {
	runtime.GC()
	room, _ := heapRoom()
	garbage := make([]byte, room*3/4)
	for i := 0; i < len(garbage); i += os.Getpagesize() {
		garbage[i] = 1
	}
	runtime.GC()
}

// collectEarly collects garbage well before the runtime would. A collection that starts just short of
// its goal makes whoever allocates wait for it, and that includes the goroutines that keep time.
// The runtime begins from about three quarters on.
func collectEarly() {
	if room, used := heapRoom(); used > room*5/8 {
		alarm.ExpectLongJob()
		runtime.GC()
	}
}
