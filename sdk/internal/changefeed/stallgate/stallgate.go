// Package stallgate bounds the reads of a store that are at work. Nothing can hurry a read that hangs, so one that has
// taken long gives its place to the next, and counts against a far wider bound.
//
// A read that hangs is soon asked for again. Such repeats have places of their own, so that it delays the others only once.
// So have reads from new keys among those that hang, of which there may be no end.
package stallgate

import (
	"bytes"
	"context"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Places is how many reads may be at work, and how many of each of those two kinds beside them.
	Places = 32
	// A read has stalled once it has taken stallTime, and up to maxStalled give up their places.
	stallTime, maxStalled = 2 * time.Second, 1024
	// maxUnanswered is how many keys are remembered.
	maxUnanswered = 2 * maxStalled
)

var seed = maphash.MakeSeed()

// Gate is safe for concurrent use.
type Gate struct {
	working, repeating, nearby, stalled *semaphore.Weighted

	mu sync.Mutex
	// unanswered has the hashes of the keys from which a read has stalled or been given up, and none been answered since.
	unanswered map[uint64]struct{}
	marks      marks
}

// start is what a gate keeps of a read's first key.
type start struct {
	hash uint64
	head []byte
}

// New returns a gate with every place free.
func New() *Gate {
	return &Gate{
		working: semaphore.NewWeighted(Places), repeating: semaphore.NewWeighted(Places), nearby: semaphore.NewWeighted(Places),
		stalled: semaphore.NewWeighted(maxStalled), unanswered: map[uint64]struct{}{},
	}
}

// Enter waits for a place for a read that starts from a key. It counts as answered if it leaves before ctx ends.
// leave may be called more than once.
func (g *Gate) Enter(ctx context.Context, from []byte) (leave func(), err error) {
	key := start{maphash.Bytes(seed, from), bytes.Clone(from[:min(len(from), markBytes)])}
	places, err := g.acquire(ctx, key)
	if err != nil {
		return nil, err
	}
	staying, left := context.WithCancel(context.WithoutCancel(ctx))
	stall := time.AfterFunc(stallTime, func() {
		g.note(key, false)
		err := g.stalled.Acquire(staying, 1)
		if places.Release(1); err == nil {
			context.AfterFunc(staying, func() { g.stalled.Release(1) })
		}
	})
	return sync.OnceFunc(func() {
		g.note(key, ctx.Err() == nil)
		if left(); stall.Stop() {
			places.Release(1)
		}
	}), nil
}

// acquire takes a place of the right kind, which may change during the wait.
func (g *Gate) acquire(ctx context.Context, key start) (*semaphore.Weighted, error) {
	for {
		places := g.placesFor(key)
		if err := places.Acquire(ctx, 1); err != nil || places == g.repeating || places == g.placesFor(key) {
			return places, err
		}
		places.Release(1)
	}
}

func (g *Gate) placesFor(key start) *semaphore.Weighted {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, repeat := g.unanswered[key.hash]; repeat {
		return g.repeating
	}
	if g.marks.hangs(key.head) {
		return g.nearby
	}
	return g.working
}

func (g *Gate) note(key start, answered bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.marks = g.marks.with(key.head, !answered)
	if delete(g.unanswered, key.hash); answered {
		return
	}
	for other := range g.unanswered {
		if len(g.unanswered) < maxUnanswered {
			break
		}
		delete(g.unanswered, other)
	}
	g.unanswered[key.hash] = struct{}{}
}
