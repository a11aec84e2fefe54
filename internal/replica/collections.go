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
	usualGCPercent, gcPercentStep = 100, 25
	// A leader lets garbage build up to one part in garbageShare of its map's memory.
	garbageShare = 5
	// Otherwise there is as much garbage as live heap, up to usualGarbageBytes. Past that a crowd has filled the heap, and there is half as much.
	usualGarbageBytes = 256 << 20
)

// spaceCollections keeps the garbage collections of a large map's leader over ten seconds apart, and a crowd
// from doubling its own memory, unless GOGC is set.
//
// With thousands of stores connected, one takes every idle processor for 50 ms, and two in ten seconds can make a hundredth
// of the reports late. Most of the garbage is the Raft library's copy of each entry. See journal/leader-stalls.md.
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
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for wake.Sleep(ctx, time.Second) {
		var mapBytes uint64
		if _, _, leads := s.node.Leader(); leads {
			mapBytes = uint64(s.state.Map.Stats().MemoryBytes)
		}
		metrics.Read(samples)
		set(gcPercentFor(mapBytes, samples[0].Value.Uint64()+samples[1].Value.Uint64()))
	}
}

// gcPercentFor returns the setting for a heap of which so much is in use. mapBytes is 0 on a follower.
func gcPercentFor(mapBytes, liveBytes uint64) int {
	liveBytes = max(liveBytes, 32<<20)
	percent := int(100 * max(mapBytes/garbageShare, min(liveBytes, usualGarbageBytes)) / liveBytes)
	return max(percent-percent%gcPercentStep, usualGCPercent/2)
}
