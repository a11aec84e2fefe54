package server

import (
	"bytes"
	"cmp"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	sweepEvery = time.Second
	// lingerSweeps is how long keys are captured after the last need of them, in case it comes back.
	lingerSweeps = 2
	// spare stands for any sweep before that.
	spare = 1
	// exactRanges is how many ranges are captured as they are asked for. Each costs a question to every
	// store and a place in every relay's filter, so past that whole shards are taken.
	exactRanges = 64
	// longestReplay is how far back a capture starts for all of a range. What is older is read as history
	// by those who need it, so that it delays nobody else.
	longestReplay = 20 * time.Second
	// resumeMargin is how far back one starts for subscribers that have yet to come. They are a few ticks behind.
	resumeMargin = time.Second
)

// demand starts to capture any of keys that are not captured yet, for a subscriber at after.
func (s *source) demand(keys region.Range, after region.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	missing, stale := false, false
	for _, sweep := range s.needed.Pieces(keys) {
		missing, stale = missing || sweep == 0, stale || sweep < s.sweeps
	}
	if !missing && !stale {
		return
	}
	v := s.view.Load()
	if missing && s.ranges.Load() >= exactRanges {
		keys = v.widen(keys)
	}
	s.start(keys, v.startPoint(after))
}

// startPoint returns where to start keys that are wanted from after.
func (v *view) startPoint(after region.Timestamp) region.Timestamp {
	if after < v.ago(longestReplay) {
		after = v.now
	}
	// While timestamps are ahead of the clock, the margin spans any amount of time. Keys started that
	// far back would pass for ones that retention has given up on.
	var saved region.Timestamp
	for _, shard := range v.directory.GetShards().GetShards() {
		resume := region.Timestamp(shard.GetProgress().GetResumeAfter())
		saved = min(cmp.Or(saved, resume), resume)
	}
	return min(after, max(v.ago(resumeMargin), saved))
}

// widen returns the shards that keys overlap, or all keys while there are no shards.
func (v *view) widen(keys region.Range) (wide region.Range) {
	for _, shard := range v.directory.GetShards().GetShards() {
		held := wire.RangeFromProto(shard.GetRange())
		if held.Contains(keys.Start) {
			wide.Start = held.Start
		}
		if held.Overlaps(keys) {
			wide.End = held.End
		}
	}
	return wide
}

// start marks keys as needed, and captures those that are not yet from after. The caller holds s.mu.
func (s *source) start(keys region.Range, after region.Timestamp) {
	s.startUncaptured(keys, after, s.sweeps)
	s.needed.Set(keys, s.sweeps)
}

// startUncaptured returns how many ranges it has started, as needed at the given sweep.
func (s *source) startUncaptured(keys region.Range, after region.Timestamp, needed uint64) int {
	var missing []region.Range
	for piece, sweep := range s.needed.Pieces(keys) {
		if sweep == 0 {
			missing = append(missing, piece)
		}
	}
	for _, piece := range missing {
		s.log.Start(piece, after)
		s.capture.Start(piece, after)
		s.needed.Set(piece, needed)
	}
	s.ranges.Add(int64(len(missing)))
	return len(missing)
}

// sweep notes which keys are still needed, and settles which of the others to capture.
func (s *source) sweep(subscribed []*span) {
	v := s.view.Load()
	needed := v.cover(subscribed, s.shard.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweeps++
	for _, keys := range needed {
		s.needed.Update(keys, func(sweep uint64) uint64 { return min(sweep, 1) * s.sweeps })
	}
	s.needed.Update(region.Range{}, func(sweep uint64) uint64 {
		if sweep+lingerSweeps < s.sweeps {
			return min(sweep, spare)
		}
		return sweep
	})
	s.warmUp(v)
	s.stopSpare(region.Range{})
}

// stopSpare stops capturing those of keys that are spare and not warm. The caller holds s.mu.
func (s *source) stopSpare(keys region.Range) {
	var cold []region.Range
	for piece, sweep := range s.needed.Pieces(keys) {
		for part, warm := range s.warm.Pieces(piece) {
			if sweep == spare && !warm {
				cold = append(cold, part)
			}
		}
	}
	for _, part := range cold {
		s.capture.Stop(part)
		s.log.Stop(part)
		s.needed.Set(part, 0)
	}
	var ranges int64
	captured := false
	for _, sweep := range s.needed.Pieces(region.Range{}) {
		if sweep != 0 && !captured {
			ranges++
		}
		captured = sweep != 0
	}
	s.ranges.Store(ranges)
}

// cover returns a few ranges that hold the shard, if there is one, and all the spans, which are in
// order of first key.
func (v *view) cover(spans []*span, shard *region.Range) []region.Range {
	var outside []region.Range
	for _, sp := range spans {
		if shard == nil || !covers(*shard, sp.keys) {
			outside = appendJoined(outside, sp.keys)
		}
	}
	if outside = v.coarsen(outside); shard != nil {
		return append(outside, *shard)
	}
	return outside
}

// coarsen replaces ranges by their shards if there are too many.
func (v *view) coarsen(exact []region.Range) (wide []region.Range) {
	if len(exact) <= exactRanges {
		return exact
	}
	for _, keys := range exact {
		if n := len(wide); n == 0 || !covers(wide[n-1], keys) {
			wide = appendJoined(wide, v.widen(keys))
		}
	}
	return wide
}

// appendJoined adds keys to sorted, disjoint ranges. It must start no earlier than the last of them.
func appendJoined(ranges []region.Range, keys region.Range) []region.Range {
	if len(ranges) == 0 {
		return append(ranges, keys)
	}
	switch last := &ranges[len(ranges)-1]; {
	case covers(*last, keys):
	case last.EndsAfter(keys.Start) || bytes.Equal(last.End, keys.Start):
		last.End = keys.End
	default:
		return append(ranges, keys)
	}
	return ranges
}

func covers(outer, inner region.Range) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 && (len(outer.End) == 0 || !inner.EndsAfter(outer.End))
}
