package server

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// span is a range that someone subscribes to.
type span struct {
	keys region.Range
	// early says that it goes by this server's capture of keys that are still attaching, which others import.
	early bool
	users atomic.Int64
	plan  atomic.Pointer[plan]
}

// plan is where a span's keys come from. It is replaced, never changed.
type plan struct {
	parts []part
	// resolved is how far the plans before it came.
	resolved region.Timestamp
	// earlierGate is the latest gate that they had.
	earlierGate region.Timestamp
	// from is where the first plan began.
	from    region.Timestamp
	imports bool
}

// part is some keys that are all captured, or all imported from one shard.
type part struct {
	keys region.Range
	// importGate is nil if they are captured.
	importGate *atomic.Uint64
	Watch
}

func (p *part) gate() region.Timestamp {
	if p.importGate == nil {
		return 0
	}
	return region.Timestamp(p.importGate.Load())
}

// gate returns what a cursor must Require, to be given all that an earlier call of resolved has promised.
func (sp *span) gate() region.Timestamp {
	plan := sp.plan.Load()
	latest := plan.earlierGate
	for i := range plan.parts {
		latest = max(latest, plan.parts[i].gate())
	}
	return latest
}

// resolved returns a timestamp up to which every change to the span has been appended to the log, or is no
// later than the log's base. It is 0 until the stores have promised one, and takes no lock.
func (sp *span) resolved() region.Timestamp {
	for {
		plan, least := sp.plan.Load(), changelog.Never
		for i := range plan.parts {
			least = min(least, plan.parts[i].Resolved())
		}
		// An import that the span has left may since have gone on behind a gate that the span will not have.
		if sp.plan.Load() == plan {
			return max(plan.resolved, least)
		}
	}
}

func (sp *span) before(other *span) bool {
	order := cmp.Or(bytes.Compare(sp.keys.Start, other.keys.Start), bytes.Compare(sp.keys.End, other.keys.End))
	return order < 0 || order == 0 && !sp.early && other.early
}

// acquire has the log filled with keys, from about after if it is not yet. The caller must release the span.
func (s *source) acquire(keys region.Range, after region.Timestamp, early bool) *span {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.join(keys, after, early)
}

// join is acquire for a caller that holds mu.
func (s *source) join(keys region.Range, after region.Timestamp, early bool) *span {
	sp, found := s.spans.Get(&span{keys: keys, early: early})
	if !found {
		sp = &span{keys: keys.Clone(), early: early}
		sp.plan.Store(s.newPlan(sp, &plan{from: s.view.Load().startPoint(after)}, nil))
		s.spans.Set(sp)
	}
	sp.users.Add(1)
	return sp
}

func (s *source) release(sp *span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp.users.Add(-1) == 0 {
		s.spans.Delete(sp)
		sp.plan.Load().close()
	}
}

// listSpans returns them in order of first key. It holds the lock only to copy the tree's root.
func (s *source) listSpans() []*span {
	s.mu.Lock()
	snapshot := s.spans.Copy()
	s.mu.Unlock()
	return snapshot.Items()
}

// mayExport refuses a peer, unless this server's own capture serves all of keys. So imports make no cycle.
//
// One that has no other source does not wait for the rest of the shard to catch up, and is given an early span.
func (s *source) mayExport(keys region.Range, lastResort bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.having(keys, uncaptured)) > 0:
		return refusal.Unavailable.Because("the feed server at %s does not capture these keys", s.address)
	case lastResort || s.allCaptured(keys):
		return nil
	default:
		return refusal.NotReady.Because("the feed server at %s is still catching up with these keys", s.address)
	}
}

// allCaptured is for a caller that holds mu, as is all that follows.
func (s *source) allCaptured(keys region.Range) bool {
	return slices.EqualFunc(s.having(keys, captured), []region.Range{keys}, region.Range.Equal)
}

// newPlan gives p its parts, which go on from where the earlier ones stand.
func (s *source) newPlan(sp *span, p *plan, earlier []part) *plan {
	for stretch, d := range s.duties.Pieces(sp.keys) {
		if d == captured || d == attaching && sp.early {
			p.parts = append(p.parts, part{stretch, nil, s.capture.Follow(stretch)})
			continue
		}
		for _, shard := range s.routing.shards {
			if shard.keys.Overlaps(stretch) {
				var stood region.Timestamp
				wanted := keymap.Clip(shard.keys, stretch)
				for _, old := range earlier {
					if resolved := max(old.Resolved(), p.resolved, p.from); old.keys.Overlaps(wanted) {
						stood = min(cmp.Or(stood, resolved), resolved)
					}
				}
				p.parts, p.imports = append(p.parts, s.importKeys(wanted, shard, cmp.Or(stood, p.from))), true
			}
		}
	}
	return p
}

// replan follows a change of duties or of routing. The imports that are still wanted go on undisturbed.
func (s *source) replan() {
	s.spans.Scan(func(sp *span) bool {
		if old := sp.plan.Load(); old.imports || !s.allCaptured(sp.keys) {
			sp.plan.Store(s.newPlan(sp, &plan{resolved: sp.resolved(), earlierGate: sp.gate(), from: old.from}, old.parts))
			old.close()
		}
		return true
	})
}

func (p *plan) close() {
	for _, part := range p.parts {
		part.Close()
	}
}
