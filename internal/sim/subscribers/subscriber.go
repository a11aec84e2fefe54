package subscribers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// subscriber is one subscription, and the checks on it. Only its own goroutine touches
// the fields above the atomics until it has ended.
type subscriber struct {
	group  *Group
	cohort *Cohort
	via    *connection
	keys   region.Range
	// name is empty unless the subscription is a named one.
	name     string
	stream   stream
	contents contents
	// claims are the previous values that it was given.
	claims []claim
	rng    *rand.Rand

	arrivals     []arrivalSample
	untilSample  int
	sampleWeight int
	nextRead     time.Time // under a read cap
	reconnects   uint64
	failure      error
	// expired says that it ended so, as its cohort allows.
	expired bool

	resolved   atomic.Uint64
	deliveries atomic.Uint64
	// connectedMicros is when a feed server first answered in this life, or 0 between lives. The time
	// that the client takes to replace a lost feed server counts as connected.
	connectedMicros atomic.Int64
	// readingMicros is since when it has wanted changes, or 0 while it is killed or paused.
	readingMicros atomic.Int64
	// untimed says that it was ever capped, rewound, paused or given contents.
	untimed atomic.Bool
	ended   atomic.Bool
	// holdup is what it last waited for while it was late, or nil.
	holdup atomic.Pointer[merge.Holdup]

	mu            sync.Mutex
	changed       sync.Cond
	kills, pauses int
	disconnect    context.CancelFunc
}

func (s *subscriber) String() string {
	return fmt.Sprintf("a subscriber of cohort %d to %s", s.cohort.Index, keytext.Range(s.keys))
}

// run lives one life after another, until ctx ends or the subscriber has all that it wants.
func (s *subscriber) run(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { s.update(func() {}) })()
	if s.name != "" {
		defer s.unregister(ctx)
		s.fail(ctx, s.register(ctx))
	}
	defer s.ended.Store(true)
	// Like the stores and the routers, those who are there from the start connect before it.
	if s.cohort.From > 0 {
		s.sleep(ctx, s.group.config.Epoch.Add(s.cohort.From.Duration()))
	}
	for s.wantsMore() && s.waitUntil(ctx, func() bool { return s.kills == 0 }) {
		life, disconnect := context.WithCancel(ctx)
		s.update(func() {
			s.disconnect = disconnect
			if s.kills > 0 {
				disconnect()
			}
		})
		s.fail(life, s.live(life))
		disconnect()
		s.connectedMicros.Store(0)
	}
	s.readingMicros.Store(0)
}

func (s *subscriber) wantsMore() bool {
	return s.failure == nil && !s.expired && (s.stream.resolved < s.stream.end || s.contents.awaited)
}

// fail ends the subscriber, if err is final and did not come of ctx.
func (s *subscriber) fail(ctx context.Context, err error) {
	switch {
	case err == nil || ctx.Err() != nil || refusal.Retryable(err):
	case s.cohort.MayExpire && errors.Is(err, client.ErrExpired):
		s.expired = true
	default:
		s.failure = err
	}
}

func (s *subscriber) live(ctx context.Context) error {
	if err := s.via.acquire(); err != nil {
		return err
	}
	defer s.via.release()
	options := client.SubscribeOptions{Name: s.name, Contents: s.contents.awaited, PreviousValues: s.cohort.Previous}
	if s.name == "" {
		options.Range, options.After = s.keys, s.stream.resolved
	}
	if s.contents.awaited {
		s.contents.delivered = digest{}
	}
	feed, err := s.via.subscribe(merge.WithWitness(ctx, func(held merge.Holdup) { s.holdup.Store(&held) }), options)
	if err != nil {
		return err
	}
	defer func() { s.reconnects += feed.Reconnects() }()
	defer feed.Close()
	s.stream.promised = feed.After()
	if s.stream.promised > s.stream.resolved {
		return refusal.Invalid.Because("it resumed after %d, but had consumed only up to %d", s.stream.promised, s.stream.resolved)
	}
	s.connectedMicros.Store(time.Now().UnixMicro())
	for s.wantsMore() && s.waitUntil(ctx, func() bool { return s.pauses == 0 }) {
		batch, err := feed.Next()
		if err != nil {
			return err
		}
		s.read(ctx, batch.Changes, time.Now().UnixMicro())
		if batch.Resolved != 0 {
			s.resolve(batch.Resolved)
		}
	}
	return nil
}

func (s *subscriber) resolve(ts region.Timestamp) {
	s.contents.awaited = false
	s.stream.resolve(ts)
	s.resolved.Store(uint64(s.stream.resolved))
}

// read checks changes, no faster than the cohort's cap until its time is up.
func (s *subscriber) read(ctx context.Context, changes []region.Change, now int64) {
	const stepsPerSecond = 10
	perSecond := s.cohort.ReadPerSecond
	for perSecond > 0 && len(changes) > 0 {
		step := min(len(changes), max(int(perSecond/stepsPerSecond), 1))
		if region.TimestampAt(time.Now()) > s.stream.end || !s.sleep(ctx, s.nextRead) {
			break
		}
		s.nextRead = time.Now().Add(time.Duration(float64(step) / perSecond * float64(time.Second)))
		s.check(changes[:step], now)
		changes = changes[step:]
	}
	s.check(changes, now)
}

func (s *subscriber) check(changes []region.Change, now int64) {
	for i := range changes {
		if s.contents.awaited {
			s.contents.take(&changes[i])
			continue
		}
		if i%touchedAtOnce == 0 {
			s.stream.recent.expect(changes[i:min(i+touchedAtOnce, len(changes))])
		}
		if s.cohort.Previous && changes[i].Timestamp <= s.stream.end {
			s.claims = append(s.claims, claimOf(&changes[i]))
		}
		if fingerprint, first := s.stream.take(&changes[i]); first {
			s.untilSample--
			if s.untilSample <= 0 {
				s.sampleArrival(changes[i].Timestamp, fingerprint, now)
			}
		}
	}
	s.deliveries.Add(uint64(len(changes)))
}

// sleep reports whether it slept until the given time. The drain cuts every sleep short.
func (s *subscriber) sleep(ctx context.Context, until time.Time) bool {
	select {
	case <-s.group.draining.Done():
		return false
	default:
	}
	select {
	case <-time.After(time.Until(until)):
		return true
	case <-s.group.draining.Done():
	case <-ctx.Done():
	}
	return false
}

// waitUntil waits until ready or until ctx ends, and reports whether ctx is still alive.
func (s *subscriber) waitUntil(ctx context.Context, ready func() bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !ready() && ctx.Err() == nil {
		s.readingMicros.Store(0)
		s.changed.Wait()
	}
	if s.readingMicros.Load() == 0 {
		s.readingMicros.Store(time.Now().UnixMicro())
	}
	return ctx.Err() == nil
}

func (s *subscriber) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}
