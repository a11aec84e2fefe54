package replica

import (
	"context"
	"os"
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
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/total:bytes"}}
	for wake.Sleep(ctx, time.Second) {
		metrics.Read(samples)
		stacks, scanned := samples[1].Value.Uint64(), samples[2].Value.Uint64()
		live := samples[0].Value.Uint64() + stacks
		_, _, leads := s.node.Leader()
		switch percent := gcPercentFor(uint64(s.state.Map.Stats().MemoryBytes), live); {
		case percent == crowdedGCPercent && isBulk(live, scanned, stacks):
			set(bulkGCPercent)
		case leads:
			set(percent)
		default:
			set(min(percent, usualGCPercent))
		}
	}
}

// isBulk reports whether a heap is quick to collect for its size. A crowd's is mostly buffers, but each of its thousands of
// goroutines must be stopped and unwound. See journal/requests/crowd-causes.md.
func isBulk(live, scanned, stacks uint64) bool {
	const stackWeight = 8
	return scanned+stackWeight*stacks < live/2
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
