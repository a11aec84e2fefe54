package replica

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quarry.example/quarry/internal/wake"
)

const (
	usualGCPercent, gcPercentStep = 100, 50
	// A leader lets garbage build up to one part in garbageShare of its map's memory.
	garbageShare = 5
	// Only a crowd of clients fills a small map's heap past crowdedBytes. Garbage must not double what they take.
	crowdedBytes, crowdedGCPercent = 320 << 20, 60
	// A heap of that size that is mostly keys or tombstones is quick to collect, since the collector does not read those.
	bulkGCPercent = 25
	// A crowd's is mostly buffers, but each of its goroutines must be stopped and unwound. A gRPC connection has four or more.
	crowdGoroutines = 10_000
	// A crowded leader looks at its heap every crowdedLook. It allows farGoal times its garbage before Go would step in.
	crowdedLook, farGoal = 50 * time.Millisecond, 3
)

// spaceCollections keeps the garbage collections of a large map's leader over ten seconds apart, and the garbage of any
// large heap small, unless GOGC is set.
//
// With thousands of stores connected, one takes every idle processor for 50 ms, and two in ten seconds can make a hundredth
// of the reports late. Most of the garbage is the Raft library's copy of each entry. See journal/requests/leader-stalls.md.
func (s *Server) spaceCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	current := usualGCPercent
	set := func(percent int) {
		// Setting it stops every goroutine for a moment.
		if percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
	defer set(usualGCPercent)
	for pause := time.Second; wake.Sleep(ctx, pause); {
		_, _, leads := s.node.Leader()
		now := readHeap()
		percent, due := now.plan(uint64(s.state.Map.Stats().MemoryBytes), leads)
		set(percent)
		if due {
			s.reads.YieldDuring(runtime.GC)
		}
		if pause = time.Second; leads && now.crowded() {
			pause = crowdedLook
		}
	}
}

// heap is the process's, in bytes. live and scanned are as the last collection found them, stacks included.
type heap struct {
	live, scanned, garbage uint64
	goroutines             int
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	live, stacks, scanned, objects := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	return heap{live: live + stacks, scanned: scanned, garbage: max(objects, live) - live, goroutines: runtime.NumGoroutine()}
}

func (h heap) crowded() bool { return h.goroutines > crowdGoroutines }

// plan returns the collector's setting, and whether to start a collection now.
//
// One that Go starts must end by its goal, so every goroutine that allocates is made to help, and among a crowd's the reports
// wait tens of milliseconds. So a crowded leader sets a far goal, and starts each itself, while readers give way.
// See journal/requests/crowd-causes.md.
func (h heap) plan(mapBytes uint64, leads bool) (percent int, due bool) {
	percent = gcPercentFor(mapBytes, h.live)
	switch {
	case h.crowded() && leads:
		return farGoal * percent, 100*h.garbage > h.live*uint64(percent)*4/5
	case !h.crowded() && percent == crowdedGCPercent && h.scanned < h.live/2:
		return bulkGCPercent, false
	case leads:
		return percent, false
	default:
		return min(percent, usualGCPercent), false
	}
}

// gcPercentFor returns the setting for a heap of which so much is in use.
func gcPercentFor(mapBytes, liveBytes uint64) int {
	percent := int(100 * (mapBytes / garbageShare) / max(liveBytes, 32<<20))
	least := usualGCPercent
	if liveBytes > crowdedBytes {
		least = crowdedGCPercent
	}
	return max(percent-percent%gcPercentStep, least)
}
