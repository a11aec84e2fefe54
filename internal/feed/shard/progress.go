// Package shard holds the limits and rules for a shard's saved progress, which feed servers write
// and replicas keep. It is pure. Replicas apply it to their log, so a change needs a cluster version.
package shard

import (
	"cmp"
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// MaxShards is the most servers that hold a shard. Any others are only proxies and relays.
	MaxShards = 64
	// MaxLagging is the most ranges that one shard's progress lists.
	MaxLagging = 64
	// MaxQuantiles is the most keys that describe one load.
	MaxQuantiles = 64
	// MaxBoundaryBytes bounds the table. Keys that share a longer prefix stay in one shard.
	MaxBoundaryBytes = 4 << 10
	// maxLaggingBytes is the most that the listed ranges' keys take.
	maxLaggingBytes = 32<<10 + 1
)

func keyBytes(l *quarryv1.LaggingRange) int {
	return len(l.GetRange().GetStart()) + len(l.GetRange().GetEnd())
}

// CheckProgress refuses progress that is past the limits. nil is valid.
func CheckProgress(p *quarryv1.CaptureProgress) error {
	total := 0
	for _, l := range p.GetLagging() {
		if keys := wire.RangeFromProto(l.GetRange()); !keys.EndsAfter(keys.Start) {
			return refusal.Invalid.Because("a lagging range must end after it starts")
		}
		total += keyBytes(l)
	}
	if n := len(p.GetLagging()); n > MaxLagging || total > maxLaggingBytes {
		return refusal.Invalid.Because("progress lists at most %d ranges with %d bytes of keys, not %d with %d", MaxLagging, maxLaggingBytes, n, total)
	}
	return nil
}

// Bound keeps as many of p's lagging ranges as fit the limits, the furthest behind first. The rest
// still hold retention back, through p.Captured, but a successor resumes them with the healthy keys.
func Bound(p *quarryv1.CaptureProgress) {
	slices.SortStableFunc(p.GetLagging(), func(a, b *quarryv1.LaggingRange) int { return cmp.Compare(a.GetCaptured(), b.GetCaptured()) })
	total := 0
	for i, l := range p.GetLagging() {
		if total += keyBytes(l); i == MaxLagging || total > maxLaggingBytes {
			p.Captured, p.Lagging = min(p.GetCaptured(), l.GetCaptured()), p.GetLagging()[:i]
			return
		}
	}
}

// Inherit returns the progress of keys according to shards, or else progress up to now.
func Inherit(shards []*quarryv1.FeedShard, keys region.Range, now region.Timestamp) *quarryv1.CaptureProgress {
	p := &quarryv1.CaptureProgress{ResumeAfter: uint64(now), Captured: uint64(now)}
	for _, s := range shards {
		if !keys.Overlaps(wire.RangeFromProto(s.GetRange())) {
			continue
		}
		old := s.GetProgress()
		p.ResumeAfter, p.Captured = min(p.GetResumeAfter(), old.GetResumeAfter()), min(p.GetCaptured(), old.GetCaptured())
		for _, l := range old.GetLagging() {
			if held := wire.RangeFromProto(l.GetRange()); held.Overlaps(keys) {
				p.Lagging = append(p.Lagging, &quarryv1.LaggingRange{Range: wire.RangeToProto(keymap.Clip(held, keys)), Captured: l.GetCaptured()})
			}
		}
	}
	Bound(p)
	return p
}

// OldestAfter returns the oldest timestamp in p that is later than after, if there is one.
func OldestAfter(p *quarryv1.CaptureProgress, after region.Timestamp) (oldest region.Timestamp, found bool) {
	oldest = math.MaxUint64
	consider := func(ts uint64) {
		if region.Timestamp(ts) > after {
			oldest, found = min(oldest, region.Timestamp(ts)), true
		}
	}
	consider(p.GetResumeAfter())
	consider(p.GetCaptured())
	for _, l := range p.GetLagging() {
		consider(l.GetCaptured())
	}
	return oldest, found
}
