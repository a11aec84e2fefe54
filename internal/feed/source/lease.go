package source

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/shard"
)

const (
	// RenewEvery is how often a lease is renewed.
	RenewEvery = 750 * time.Millisecond
	// LaggingAfter is how far behind a range must be to have a point of its own in the saved progress.
	LaggingAfter = 2 * time.Second
	// longestCatchUp is how long after the last keys were attached those that are still behind are put down to their stores.
	longestCatchUp = 8 * time.Second
	// From its start or a new shard until it has caught up, a server does the chores of its lease each hurriedEvery, for longestHurry at most.
	hurriedEvery, longestHurry = 150 * time.Millisecond, 10 * time.Second
	// progressMarks is how finely lagging ranges are told from their healthy neighbours.
	progressMarks = 16 * shard.MaxLagging
)

// lease is a server's hold on its shard.
type lease struct {
	// givenUp is the timestamp before which retention waits for no keys.
	givenUp atomic.Uint64
	// awaited is the least floor of the sessions that the stores have kept waiting since progress was last reported, or 0.
	awaited atomic.Uint64
	// hurriedUntil is nil once it has caught up.
	hurriedUntil atomic.Pointer[time.Time]
	// The rest belongs to the goroutine that renews.
	generation uint64
	// inherited is the shard's progress when it was taken up, at adopted. A key's capture may start later
	// than it says, and until a store speaks for the key, retention must go on waiting where it was.
	inherited *quarryv1.CaptureProgress
	adopted   sighting
	caughtUp  bool
}

// measurement is how far a shard had come. Each adoption has a shard pointer of its own.
type measurement struct {
	shard       *region.Range
	now, cutoff region.Timestamp
	marks       []frontier.Mark
	stretches   *quarryv1.KeyLoad
}

// Measure is apart from renew, since it visits every zone of the frontier, and a busy server must keep its lease.
func (s *Source) Measure(context.Context) error {
	v := s.view.Load()
	if held := s.shard.Load(); held != nil {
		marks := s.Capture.Progress(*held, region.Timestamp(s.lease.givenUp.Load()), v.Cutoff, progressMarks)
		s.measured.Store(&measurement{held, v.Now, v.Cutoff, marks, stretchLoad(s.Capture, *held)})
	}
	return nil
}

// Renew saves the shard's progress, reports the load, and takes up whichever shard it is given.
func (s *Source) Renew(life context.Context) error {
	v, held := s.view.Load(), s.shard.Load()
	if v.Directory.GetShards() == nil {
		return nil
	}
	if !s.Healthy() {
		return ErrGivingWay
	}
	request := &quarryv1.RenewFeedLeaseRequest{Address: s.Address, Generation: s.lease.generation, Writes: s.Writes.load(), WritesRelayed: true}
	request.Subscriptions, request.Subscribers = subscriptionLoad(s.listSpans(), v)
	if measured := s.measured.Load(); measured != nil && measured.shard == held {
		request.Stretches = measured.stretches
		s.report(request, measured, region.Timestamp(s.resolved.Load()), s.Capture.AttachedAt())
	}
	if request.GetCaughtUp() {
		s.CaughtUp()
		s.lease.hurriedUntil.Store(nil)
	}
	ctx, cancel := context.WithTimeout(life, 2*RenewEvery)
	defer cancel()
	response, err := s.Cluster.RenewFeedLease(ctx, request)
	if err != nil {
		return err
	}
	if s.lease.givenUp.Store(response.GetGivenUp()); response.GetGeneration() == s.lease.generation {
		return nil
	}
	// The answer has only this server's own shard. If the list is of yet another layout, the next renewal will be too.
	directory, err := s.Cluster.FeedDirectory(ctx)
	if err != nil || directory.GetShards().GetGeneration() != response.GetGeneration() {
		return err
	}
	s.lease.generation, s.lease.inherited = response.GetGeneration(), response.GetShard().GetProgress()
	s.lease.adopted, s.lease.caughtUp = sighting{s.view.Load().Now, time.Now()}, false
	s.Hurry()
	s.keepLeaseDuring(life, func() { s.Adopt(directory.GetShards(), response.GetShard()) })
	s.Logger.Info("the shards have changed", "generation", s.lease.generation, "holds_one", response.GetShard() != nil)
	return nil
}

// keepLeaseDuring is for work that may stop millions of regions. If the lease lapsed meanwhile, the shards would be cut again.
func (s *Source) keepLeaseDuring(ctx context.Context, work func()) {
	ctx, done := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer done()
	renewing.Go(func() {
		for wake.Sleep(ctx, RenewEvery) && s.Healthy() {
			// The next renewal of the usual kind reports any failure.
			_, _ = s.Cluster.RenewFeedLease(ctx, &quarryv1.RenewFeedLeaseRequest{Address: s.Address, Generation: s.lease.generation, WritesRelayed: true})
		}
	})
	work()
}

// report says in a renewal how far the shard has come. resolved is of all the keys captured, those
// that the server stands by for included.
func (s *Source) report(request *quarryv1.RenewFeedLeaseRequest, measured *measurement, resolved region.Timestamp, attachedAt time.Time) {
	l := &s.lease
	adopted := l.adopted.timestamp
	behind := resolved <= adopted || slices.ContainsFunc(measured.marks, func(mark frontier.Mark) bool { return mark.Resolved <= adopted })
	l.caughtUp = l.caughtUp || !behind || min(time.Since(l.adopted.at), time.Since(attachedAt)) > longestCatchUp
	request.CaughtUp = l.caughtUp
	// Sooner, a range that has yet to be attached could not be told from one that is held.
	if measured.cutoff > adopted {
		request.Progress = s.progress(measured)
	}
}

// Await has the next progress go no further than a session's floor.
func (s *Source) Await(floor region.Timestamp) {
	l := &s.lease
	// One that is no longer waited for must not hide the others.
	if floor < max(s.view.Load().Retention, region.Timestamp(l.givenUp.Load())) {
		return
	}
	for old := l.awaited.Load(); (old == 0 || uint64(floor) < old) && !l.awaited.CompareAndSwap(old, uint64(floor)); {
		old = l.awaited.Load()
	}
}

// Deliverable returns the least of captured and the floors that Await has been given since the last call.
func (s *Source) Deliverable(captured region.Timestamp) region.Timestamp {
	return min(captured, cmp.Or(region.Timestamp(s.lease.awaited.Swap(0)), captured))
}

// progress turns a capture's marks into what is saved. Keys are started no further back than longestReplay,
// so more may be captured than can be delivered: what the stores keep subscribers waiting for does not count.
func (s *Source) progress(measured *measurement) *quarryv1.CaptureProgress {
	l := &s.lease
	healthy := measured.now
	progress := new(quarryv1.CaptureProgress)
	for _, mark := range measured.marks {
		if mark.Resolved >= measured.cutoff {
			healthy = min(healthy, mark.Resolved)
			continue
		}
		if mark.Resolved <= l.adopted.timestamp {
			held := &quarryv1.FeedShard{Progress: l.inherited}
			mark.Resolved, _ = shard.OldestAfter(shard.Inherit([]*quarryv1.FeedShard{held}, mark.Keys, mark.Resolved), 0)
		}
		progress.Lagging = append(progress.Lagging, &quarryv1.LaggingRange{Range: wire.RangeToProto(mark.Keys), Captured: uint64(mark.Resolved)})
	}
	progress.ResumeAfter, progress.Captured = uint64(healthy), uint64(s.Deliverable(healthy))
	shard.Bound(progress)
	return progress
}

// Hurry has the chores of the lease done often, until the server has caught up.
func (s *Source) Hurry() { s.lease.hurriedUntil.Store(new(time.Now().Add(longestHurry))) }

// Every returns the time until a chore's next turn.
func (s *Source) Every(usual time.Duration) func() time.Duration {
	return func() time.Duration {
		if until := s.lease.hurriedUntil.Load(); until != nil && time.Now().Before(*until) {
			return hurriedEvery
		}
		return usual
	}
}
