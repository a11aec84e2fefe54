package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Keys change hands without a pause. Their new servers start to capture them, and go on importing them
// until they have caught up. The old ones go on capturing until all have, and everyone has had time to see that.
const (
	reviewEvery = time.Second
	// handoverReviews is that time.
	handoverReviews = 3
	// longestReplay is how far back keys are started for everyone. What is older is read as history by
	// those who need it, so that it delays nobody else.
	longestReplay = 20 * time.Second
	// resumeMargin is how far back they are started for subscribers that have yet to come, a few ticks behind.
	resumeMargin = time.Second
)

// duty is what a server does about a key.
type duty uint8

const (
	// The key is imported if anyone subscribes to it.
	uncaptured duty = iota
	// So is one whose capture has yet to catch up.
	attaching
	captured
)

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
	return min(after, max(v.ago(resumeMargin), min(saved, v.now)))
}

// adopt starts this server's keys in a new layout. Each range of its own shard, if it is given one,
// starts from its saved point.
func (s *source) adopt(assigned layout, given *quarryv1.FeedShard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.assigned = assigned
	s.noteImported(nil)
	for _, lagging := range given.GetProgress().GetLagging() {
		s.attach(wire.RangeFromProto(lagging.GetRange()), region.Timestamp(lagging.GetCaptured()))
	}
	var spare []region.Range
	for _, shard := range assigned.shards {
		if slices.Contains(shard.servers, s.address) {
			s.attach(shard.keys, s.view.Load().startPoint(region.Timestamp(shard.progress.GetResumeAfter())))
		} else {
			spare = append(spare, s.having(shard.keys, attaching)...)
		}
	}
	if !s.everSettled {
		s.routeBy(assigned)
	}
	s.detach(spare)
	if s.shard.Store(nil); given != nil {
		s.shard.Store(new(wire.RangeFromProto(given.GetRange())))
	}
}

// having returns the parts of keys that have a duty. The caller holds mu, as for all that follows.
func (s *source) having(keys region.Range, wanted duty) (parts []region.Range) {
	for part, d := range s.duties.Pieces(keys) {
		if d == wanted {
			parts = append(parts, part)
		}
	}
	return parts
}

// attach starts to capture those of keys that are not yet, from after or a little before.
func (s *source) attach(keys region.Range, after region.Timestamp) {
	for _, part := range s.having(keys, uncaptured) {
		from := after
		for _, through := range s.imported.Pieces(part) {
			if through != 0 {
				from = min(from, s.view.Load().startPoint(through))
			}
		}
		s.startLog(part, from)
		s.capture.Start(part, from)
		s.setDuty(part, attaching)
	}
}

// startLog tells the log that the changes to keys later than from are coming. Where those do not follow
// on from what has been imported, its base rises.
func (s *source) startLog(keys region.Range, from region.Timestamp) {
	for part, through := range s.imported.Pieces(keys) {
		if through < from {
			s.log.Start(part, from)
		}
	}
}

// detach stops capturing some keys. Any that have subscribers are imported from where they stand.
func (s *source) detach(parts []region.Range) {
	if len(parts) == 0 {
		return
	}
	s.noteImported(parts)
	for _, part := range parts {
		s.setDuty(part, uncaptured)
	}
	s.replan()
	for _, part := range parts {
		s.capture.Stop(part)
		s.stopLog(part)
	}
}

// stopLog tells the log which of keys are neither captured nor imported.
func (s *source) stopLog(keys region.Range) {
	for _, idle := range s.having(keys, uncaptured) {
		for part, through := range s.imported.Pieces(idle) {
			if through == 0 {
				s.log.Stop(part)
			}
		}
	}
}

func (s *source) setDuty(keys region.Range, d duty) {
	s.duties.Set(keys, d)
	s.ranges.Store(int64(s.duties.Count(region.Range{}) - len(s.having(region.Range{}, uncaptured))))
}

// serve has the subscribers to keys that are attaching go by this server's own capture.
func (s *source) serve(keys region.Range) {
	parts := s.having(keys, attaching)
	for _, part := range parts {
		s.setDuty(part, captured)
	}
	if len(parts) > 0 {
		s.replan()
	}
}

func (s *source) routeBy(l layout) {
	if l.generation != s.routing.generation {
		s.routing, s.settledFor = l, 0
		s.replan()
	}
}

// caughtUp says that the keys last adopted have.
func (s *source) caughtUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serve(region.Range{})
}

// review turns the imports to a layout once it has settled, and later lets go of the keys that it gives to others.
func (s *source) review(context.Context) error {
	directory := s.view.Load().directory
	latest, isSettled := newLayout(directory.GetShards()), settled(directory)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteImported(nil)
	for _, i := range s.imports {
		i.leaveSlowServer()
	}
	if isSettled || s.routing.generation == 0 {
		s.routeBy(latest)
	}
	if !isSettled {
		return nil
	}
	s.everSettled = true
	if s.settledFor++; s.settledFor < handoverReviews || s.assigned.generation != latest.generation {
		return nil
	}
	var spare []region.Range
	for _, shard := range latest.shards {
		if !slices.Contains(shard.servers, s.address) && slices.ContainsFunc(shard.servers, s.mesh.Reaches) {
			spare = append(spare, s.having(shard.keys, captured)...)
		}
	}
	s.detach(spare)
	return nil
}

// noteImported brings imported up to date. It adds the subscribed keys of some ranges that are about to be.
func (s *source) noteImported(next []region.Range) {
	before := s.imported
	s.imported = keymap.New[region.Timestamp](0, nil)
	for _, i := range s.imports {
		s.raiseImported(i.keys, i.covered())
	}
	for _, keys := range next {
		s.spans.Scan(func(sp *span) bool {
			// What came by a gated import, in this plan or an earlier one, is not in the log for every reader.
			for _, p := range sp.plan.Load().parts {
				if p.keys.Overlaps(keys) && p.gate() == 0 {
					s.raiseImported(keymap.Clip(p.keys, keys), p.Resolved())
				}
			}
			return true
		})
	}
	for keys, through := range before.Pieces(region.Range{}) {
		if through != 0 {
			s.stopLog(keys)
		}
	}
}

func (s *source) raiseImported(keys region.Range, through region.Timestamp) {
	s.imported.Update(keys, func(old region.Timestamp) region.Timestamp { return max(old, through) })
}
