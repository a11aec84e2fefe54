package source

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Keys change hands without a pause. Their old servers go on capturing them until
// all the new ones have caught up, and everyone has had time to see that.
const (
	ReviewEvery = time.Second
	// handoverReviews is that time. Keys that their own servers did not give are kept for rescueReviews.
	handoverReviews, rescueReviews = 3, 30
	// longestReplay is how far back keys are started for everyone. What is older is read as history by
	// those who need it, so that it delays nobody else.
	longestReplay = 20 * time.Second
	// resumeMargin is how far back they are started for subscribers that have yet to come, a few ticks behind.
	resumeMargin = time.Second
)

// duty is what a server does about a key.
type duty uint8

const (
	uncaptured duty = iota
	// Its capture has yet to catch up.
	attaching
	captured
)

// startPoint returns where to start keys that are wanted from after.
func (v *View) startPoint(after region.Timestamp) region.Timestamp {
	if after < v.ago(longestReplay) {
		after = v.Now
	}
	// While timestamps are ahead of the clock, the margin spans any amount of time. Keys started that
	// far back would pass for ones that retention has given up on.
	var saved region.Timestamp
	for _, shard := range v.Directory.GetShards().GetShards() {
		resume := region.Timestamp(shard.GetProgress().GetResumeAfter())
		saved = min(cmp.Or(saved, resume), resume)
	}
	return min(after, max(v.ago(resumeMargin), min(saved, v.Now)))
}

// Adopt starts this server's keys in a new layout. Each range of its own shard, if it is given one,
// starts from its saved point.
func (s *Source) Adopt(table *quarryv1.FeedShards, given *quarryv1.FeedShard) {
	defer s.change()()
	s.generation, s.keepFor = table.GetGeneration(), handoverReviews
	// A server that is out of memory could attach no new keys beside its old ones, and has only some of those.
	if s.Capture.Full() && s.resolved.Load() == 0 {
		s.detach(slices.Concat(s.having(region.Range{}, attaching), s.having(region.Range{}, captured)))
	}
	for _, lagging := range given.GetProgress().GetLagging() {
		s.attach(wire.RangeFromProto(lagging.GetRange()), region.Timestamp(lagging.GetCaptured()))
	}
	for i, shard := range table.GetShards() {
		if keys := wire.RangeFromProto(shard.GetRange()); slices.Contains(merge.Capturers(table, i), s.Address) {
			s.attach(keys, s.view.Load().startPoint(region.Timestamp(shard.GetProgress().GetResumeAfter())))
		} else {
			s.detach(s.having(keys, attaching))
		}
	}
	if s.shard.Store(nil); given != nil {
		s.shard.Store(new(wire.RangeFromProto(given.GetRange())))
	}
}

// Start captures those of keys that are not yet, from after on.
func (s *Source) Start(keys region.Range, after region.Timestamp) {
	defer s.change()()
	s.attach(keys, after)
}

// Stop lets go of keys.
func (s *Source) Stop(keys region.Range) {
	defer s.change()()
	s.detach([]region.Range{keys})
}

// StartUnsharded captures every key if there are no shards, so that the first subscribers need not wait for them.
func (s *Source) StartUnsharded(after region.Timestamp) {
	if v := s.view.Load(); len(v.Directory.GetShards().GetShards()) == 0 {
		s.Start(region.Range{}, v.startPoint(after))
	}
}

// Rescue captures the shards that keys are in, since none of their servers gives them.
func (s *Source) Rescue(keys region.Range, after region.Timestamp) {
	defer s.change()()
	v := s.view.Load()
	for _, shard := range v.Directory.GetShards().GetShards() {
		if whole := wire.RangeFromProto(shard.GetRange()); whole.Overlaps(keys) {
			s.attach(whole, v.startPoint(after))
			s.keepFor = rescueReviews
		}
	}
}

// CaughtUp says that all the keys that are captured have.
func (s *Source) CaughtUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range s.having(region.Range{}, attaching) {
		s.setDuty(part, captured)
	}
}

// Review lets go of the keys that the shards give to others, once those have caught up.
func (s *Source) Review(context.Context) error {
	directory := s.view.Load().Directory
	table := directory.GetShards()
	defer s.change()()
	if merge.Settled(directory) {
		s.settled = table
	}
	if s.settled != table || s.generation != table.GetGeneration() {
		return nil
	}
	if s.keepFor--; s.keepFor > 0 {
		return nil
	}
	for i, shard := range table.GetShards() {
		if servers := merge.Capturers(table, i); !slices.Contains(servers, s.Address) && slices.ContainsFunc(servers, s.Mesh.Reaches) {
			s.detach(s.having(wire.RangeFromProto(shard.GetRange()), captured))
		}
	}
	return nil
}

// Defers reports whether some of keys are being attached while all their old servers are there to give them.
func (s *Source) Defers(keys region.Range) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	servers, old := s.view.Load().Directory.GetServers(), s.settled.GetShards()
	isAway := func(shard *quarryv1.FeedShard) bool {
		return !slices.ContainsFunc(servers, func(f *quarryv1.FeedServer) bool { return f.GetAddress() == shard.GetServer() && f.GetLeased() })
	}
	return len(old) > 1 && s.settled.GetGeneration() != s.generation && len(s.having(keys, attaching)) > 0 && !slices.ContainsFunc(old, isAway)
}

// change takes both locks, for a caller that attaches or detaches keys.
func (s *Source) change() (done func()) {
	s.changing.Lock()
	s.mu.Lock()
	return func() {
		s.mu.Unlock()
		s.changing.Unlock()
	}
}

// having returns the parts of keys that have a duty. The caller holds mu, as for all that follows.
func (s *Source) having(keys region.Range, wanted duty) (parts []region.Range) {
	for part, d := range s.duties.Pieces(keys) {
		if d == wanted {
			parts = append(parts, part)
		}
	}
	return parts
}

// attach starts to capture those of keys that are not yet.
func (s *Source) attach(keys region.Range, after region.Timestamp) {
	for _, part := range s.having(keys, uncaptured) {
		s.Log.Start(part, after)
		s.Capture.Start(part, after)
		s.setDuty(part, attaching)
	}
}

// detach stops capturing some keys. Their subscribers go elsewhere once they have read the log.
// It lets go of mu meanwhile, since a million regions take a second.
func (s *Source) detach(parts []region.Range) {
	for _, part := range parts {
		s.setDuty(part, uncaptured)
		for _, sp := range s.spans.Items() {
			if sp.Keys.Overlaps(part) {
				s.forget(sp)
			}
		}
		s.mu.Unlock()
		s.Capture.Stop(part)
		s.mu.Lock()
	}
}

func (s *Source) setDuty(keys region.Range, d duty) {
	s.duties.Set(keys, d)
	var all []region.Range
	follows := false
	for part, d := range s.duties.Pieces(region.Range{}) {
		if d != uncaptured && follows {
			all[len(all)-1].End = part.End
		} else if d != uncaptured {
			all = append(all, part)
		}
		follows = d != uncaptured
	}
	s.ranges.Store(int64(len(all)))
	s.Servers.SetOwn(s.Address, s.having(region.Range{}, captured), all)
}
