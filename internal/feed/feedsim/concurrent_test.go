package feedsim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// TestAllAtOnce gives each stream a goroutine, as a feed server does, beside one that starts and stops keys, one that
// lists them and one that advances. The seed fixes the steps of each, and the scheduler their order. What the frontier says is
// recorded, and checked against the truth afterwards.
func TestAllAtOnce(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { newRace(t, seed).run() })
	}
}

// race is a world whose one feed is driven from many goroutines.
type race struct {
	*world
	feed *feed
	seed uint64
	over atomic.Bool
	// worldMu is never held in a call of the frontier.
	worldMu sync.Mutex

	// recordMu guards the rest. Each entry of record checks one thing that was said, and notes it in keys.
	recordMu sync.Mutex
	record   []func(keys []capturedKey)
	// watches has one for each key, from after its last start until just before its next.
	watches []*frontier.Watch
}

func newRace(t *testing.T, seed uint64) *race {
	r := &race{world: newWorld(t, 3), seed: seed, watches: make([]*frontier.Watch, len(allKeys))}
	r.feed = r.addFeedWith(func(*feed) frontier.Output { return frontier.Output{Changes: r.deliver} })
	for key := range allKeys {
		r.split(key)
	}
	return r
}

func (r *race) run() {
	var running sync.WaitGroup
	repeat := func(stream uint64, step func(*rand.Rand)) {
		running.Go(func() {
			for rng := rand.New(rand.NewPCG(r.seed, stream)); !r.over.Load(); runtime.Gosched() {
				step(rng)
			}
		})
	}
	for _, n := range r.nodes {
		l := r.feed.connect(n)
		repeat(n.id, func(rng *rand.Rand) { r.follow(l, rng) })
	}
	captured := make([]bool, len(allKeys))
	repeat(0, func(*rand.Rand) { r.advance() })
	repeat(99, func(rng *rand.Rand) {
		r.feed.listStep(1+rng.IntN(len(allKeys)), func(key int) *region.Span {
			r.worldMu.Lock()
			defer r.worldMu.Unlock()
			return r.mapped(key)
		})
	})
	for rng, turn := rand.New(rand.NewPCG(r.seed, 100)), 0; turn < 150; turn++ {
		r.startOrStop(rng, captured)
	}
	r.over.Store(true)
	running.Wait()
	r.check(captured)
}

// follow has the world take a step, and then one stream.
func (r *race) follow(l *link, rng *rand.Rand) {
	r.worldMu.Lock()
	r.stepWorld(l.node, rng)
	if l.flush(); rng.IntN(2) == 0 {
		l.serve()
	}
	r.worldMu.Unlock()
	for limit := rng.IntN(24); limit > 0 && len(l.batches) > 0; limit-- {
		l.receive(1)
		if rng.IntN(3) == 0 {
			l.ask()
		}
		l.hear(0)
		l.stream.ApplyAnswer(frontier.Lane(rng.IntN(int(frontier.Lanes))))
	}
}

// stepWorld writes only to a node's own keys, so that no stream is given more than it has turns for.
func (r *race) stepWorld(n *node, rng *rand.Rand) {
	for key := range allKeys {
		if r.regionOf(key).owner == n && rng.IntN(2) == 0 {
			r.put(key)
		}
	}
	switch moved := r.regions[rng.IntN(len(r.regions))]; rng.IntN(8) {
	case 0, 1:
		r.move(moved, n)
	case 2:
		r.depose(moved, true)
		r.adopt(moved, n)
	case 3, 4, 5:
		r.tick(n)
	}
}

// startOrStop then waits for the world to go on a little.
func (r *race) startOrStop(rng *rand.Rand, captured []bool) {
	a, b := rng.IntN(len(allKeys)), rng.IntN(len(allKeys))
	keys, now := span{min(a, b), max(a, b) + 1}, r.now()
	if rng.IntN(2) == 0 {
		r.stop(keys, captured)
	} else {
		r.start(keys, now-min(now-1, region.Timestamp(rng.IntN(20))*r.pace), captured)
	}
	for until := now + region.Timestamp(rng.IntN(200))*r.pace; r.now() < until; {
		runtime.Gosched()
	}
}

func (r *race) now() region.Timestamp {
	r.worldMu.Lock()
	defer r.worldMu.Unlock()
	return r.clock
}

func (r *race) start(keys span, after region.Timestamp, captured []bool) {
	started := slices.DeleteFunc(keysIn(keys.keys()), func(key int) bool { return captured[key] })
	for _, key := range started {
		r.setWatch(key, nil)
		r.note(func(keys []capturedKey) { keys[key] = capturedKey{true, after, after, after} })
	}
	r.feed.frontier.StartListed(keys.keys(), after)
	for _, key := range started {
		captured[key] = true
		r.setWatch(key, r.feed.frontier.Watch(span{key, key + 1}.keys()))
	}
}

func (r *race) stop(keys span, captured []bool) {
	r.feed.frontier.Stop(keys.keys())
	for key := keys.lo; key < keys.hi; key++ {
		captured[key] = false
		r.note(func(keys []capturedKey) { keys[key].captured = false })
	}
}

func (r *race) setWatch(key int, w *frontier.Watch) {
	r.recordMu.Lock()
	defer r.recordMu.Unlock()
	if old := r.watches[key]; old != nil {
		r.feed.frontier.Unwatch(old)
	}
	r.watches[key] = w
}

func (r *race) note(check func(keys []capturedKey)) {
	r.recordMu.Lock()
	defer r.recordMu.Unlock()
	r.record = append(r.record, check)
}

// deliver first gives way, since it is called with zones locked, and in the middle of a stream's step.
func (r *race) deliver(encoded []byte) {
	runtime.Gosched()
	changes, err := feedwire.ReadChanges(nil, slices.Clone(encoded))
	r.note(func(keys []capturedKey) {
		require.NoError(r.t, err)
		for _, change := range changes {
			key := slices.Index(allKeys, string(change.Key))
			k := &keys[key]
			if owed := r.changeAfter(key, k.delivered); !k.captured || change.Timestamp <= k.base || change.Timestamp > owed {
				r.t.Fatalf("key %q at %d was delivered, when its next change was at %d and it stood as %+v", change.Key, change.Timestamp, owed, *k)
			}
			k.delivered = max(k.delivered, change.Timestamp)
		}
	})
}

func (r *race) advance() {
	r.feed.frontier.Advance()
	r.recordMu.Lock()
	defer r.recordMu.Unlock()
	for key, w := range r.watches {
		if w == nil {
			continue
		}
		resolved := w.Resolved()
		r.record = append(r.record, func(keys []capturedKey) {
			if owed := r.changeAfter(key, keys[key].delivered); resolved >= owed {
				r.t.Fatalf("key %q was resolved to %d, past its change at %d", allKeys[key], resolved, owed)
			}
		})
	}
}

// changeAfter returns the timestamp of a key's first change after another, or the next that could be.
func (r *race) changeAfter(key int, after region.Timestamp) region.Timestamp {
	truth := r.committed[key]
	at, _ := slices.BinarySearchFunc(truth, after+1, func(c region.Change, ts region.Timestamp) int { return int(c.Timestamp - ts) })
	if at == len(truth) {
		return r.clock + 1
	}
	return truth[at].Timestamp
}

// check lets the streams settle, after which each captured key must have come all the way.
func (r *race) check(captured []bool) {
	r.feed.sync()
	now := r.tick()
	r.feed.sync()
	r.advance()
	keys := make([]capturedKey, len(allKeys))
	for _, check := range r.record {
		check(keys)
	}
	for key, w := range r.watches {
		if captured[key] {
			require.Equal(r.t, now, w.Resolved(), "key %q", allKeys[key])
		}
	}
}
