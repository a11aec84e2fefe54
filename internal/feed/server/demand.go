package server

import (
	"bytes"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	sweepEvery = time.Second
	// lingerSweeps is how long keys are captured after the last need of them, in case it comes back.
	lingerSweeps = 3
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
		missing, stale = missing || sweep == 0, stale || sweep+lingerSweeps/2 < s.sweeps
	}
	if !missing && !stale {
		return
	}
	v := s.view.Load()
	if after < v.ago(longestReplay) {
		after = v.now
	}
	if s.ranges.Load() >= exactRanges {
		keys = v.widen(keys)
	}
	s.start(keys, min(after, v.ago(resumeMargin)))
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
	for piece, sweep := range s.needed.Pieces(keys) {
		if sweep == 0 {
			s.log.Start(piece, after)
			s.capture.Start(piece, after)
			s.ranges.Add(1)
		}
	}
	s.needed.Set(keys, s.sweeps)
}

// sweep stops capturing the keys that have not been needed for a while.
func (s *source) sweep(subscribed []*span) {
	needed := s.view.Load().cover(subscribed)
	s.mu.Lock()
	defer s.mu.Unlock()
	if shard := s.shard.Load(); shard != nil {
		needed = append(needed, *shard)
	}
	s.sweeps++
	for _, keys := range needed {
		s.needed.Update(keys, func(sweep uint64) uint64 { return min(sweep, 1) * s.sweeps })
	}
	var unneeded []region.Range
	ranges, captured := 0, false
	for keys, sweep := range s.needed.Pieces(region.Range{}) {
		keep := sweep != 0 && sweep+lingerSweeps >= s.sweeps
		if sweep != 0 && !keep {
			unneeded = append(unneeded, keys)
		}
		if keep && !captured {
			ranges++
		}
		captured = keep
	}
	for _, keys := range unneeded {
		s.capture.Stop(keys)
		s.log.Stop(keys)
		s.needed.Set(keys, 0)
	}
	s.ranges.Store(int64(ranges))
}

// cover returns a few ranges that hold all the spans, which are in order of first key.
func (v *view) cover(spans []*span) []region.Range {
	var exact, wide []region.Range
	for _, sp := range spans {
		exact = appendJoined(exact, sp.keys)
	}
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
