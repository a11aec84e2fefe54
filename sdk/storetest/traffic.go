package storetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// The writers share few keys, so that their writes meet.
const (
	writers, keyCount = 8, 20
	firstKey, lastKey = "k00", "k19"
)

// traffic is writers, and a subscriber that follows them live.
type traffic struct {
	*suite
	began   region.Timestamp
	stop    context.CancelFunc
	writing sync.WaitGroup
	// end is where the live subscriber stops, once it is set.
	end  atomic.Uint64
	live chan history

	mu           sync.Mutex
	acknowledged history
	// refused has the values of the writes that failed with NotLeader.
	refused sync.Map
}

func (s *suite) now() region.Timestamp {
	now, err := s.client.Timestamp(s.Context())
	must(s.T, err)
	return now
}

func (s *suite) startTraffic() *traffic {
	ctx, stop := context.WithCancel(s.Context())
	t := &traffic{suite: s, began: s.now(), stop: stop, live: make(chan history, 1)}
	var following sync.WaitGroup
	following.Go(func() { t.live <- t.follow(s.Context(), client.SubscribeOptions{After: t.began}) })
	s.Cleanup(following.Wait)
	for key := range keyCount {
		t.write(ctx, key, false)
	}
	for range writers {
		t.writing.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				// Most keys are never deleted, so that there is always one to split at.
				key := rand.IntN(keyCount)
				t.write(ctx, key, key%5 == 2 && rand.IntN(3) == 0)
			}
		})
	}
	s.Cleanup(t.writing.Wait)
	return t
}

func (t *traffic) write(ctx context.Context, key int, deleted bool) {
	change := region.Change{Key: fmt.Appendf(nil, "k%02d", key), Deleted: deleted}
	if !deleted {
		change.Value = fmt.Appendf(nil, "%016x", rand.Uint64())
	}
	span, err := t.client.Locate(ctx, change.Key)
	if err != nil || span.IsGap() {
		return
	}
	p := t.stores[span.Leader-1].process.Load()
	if t.replicated {
		// A leader that is cut off would keep every writer waiting.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*moment)
		defer cancel()
	}
	switch change.Timestamp, err = p.Write(ctx, change); {
	case err == nil:
		t.mu.Lock()
		defer t.mu.Unlock()
		t.acknowledged = append(t.acknowledged, change)
	case errors.Is(err, t.NotLeader):
		t.refused.Store(string(change.Value), true)
	case ctx.Err() == nil && p.failing.Load() == nil && !t.replicated:
		t.Errorf("a write failed though nothing was wrong (obligations 1 and 3): %v", err)
		t.stop()
	}
}

func (t *traffic) awaitMore(writes int) {
	count := func() int {
		t.mu.Lock()
		defer t.mu.Unlock()
		return len(t.acknowledged)
	}
	writes += count()
	await(t.T, "more writes are acknowledged", func() bool { return count() >= writes })
}

// follow returns a feed's changes up to the end.
func (t *traffic) follow(ctx context.Context, options client.SubscribeOptions) (changes history) {
	options.Deduplicate = true
	feed, err := t.client.Subscribe(ctx, options)
	if err == nil {
		defer feed.Close()
	}
	for resolved := region.Timestamp(0); err == nil && (t.end.Load() == 0 || uint64(resolved) < t.end.Load()); {
		var batch client.Batch
		batch, err = feed.Next()
		for _, c := range batch.Changes {
			changes = append(changes, clone(c))
		}
		resolved = max(resolved, batch.Resolved)
	}
	if err != nil && t.Context().Err() == nil {
		t.Errorf("a feed that starts within the retention window failed, or never resolved (obligations 3 to 6): %v", err)
	}
	changes.sort()
	return changes.between(region.Range{}, 0, region.Timestamp(t.end.Load()))
}

// check stops the writers, and compares what they were told, the live feed and what the stores hold now.
func (t *traffic) check() {
	t.stop()
	t.writing.Wait()
	end := t.now()
	t.end.Store(uint64(end))
	var live history
	select {
	case live = <-t.live:
	case <-time.After(patience):
		t.Fatal("the live feed never resolved: some keys have no store that ticks for them (obligations 3 and 5)")
	}
	t.restartFeed()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stored, contents := t.follow(ctx, client.SubscribeOptions{After: t.began}), t.follow(ctx, client.SubscribeOptions{After: end, Contents: true})
	t.acknowledged.sort()
	madeThoughRefused := slices.DeleteFunc(slices.Clone(stored), func(c region.Change) bool {
		_, refused := t.refused.Load(string(c.Value))
		return !refused || c.Deleted
	})
	for complaint, wrong := range map[string]history{
		"writes were made though they failed with NotLeader":                                madeThoughRefused,
		"the live feed lacks writes that were acknowledged (obligations 1 to 3)":            t.acknowledged.without(live),
		"the live feed was resolved past writes that the stores hold (obligations 2 and 5)": stored.without(live),
		"the stores' history lacks changes that were published (obligations 2, 4 and 6)":    live.without(stored),
		"the contents lack keys' last values (obligations 4 and 6)":                         live.newest().without(contents),
		"the contents have values that are not the last":                                    contents.without(live.newest()),
	} {
		if len(wrong) > 0 {
			t.Errorf("%s: %s", complaint, wrong)
		}
	}
	if len(t.acknowledged) < 5*keyCount {
		t.Errorf("only %d writes were acknowledged, which shows too little", len(t.acknowledged))
	}
}
