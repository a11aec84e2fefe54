package server

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

const (
	// historyReaders is how many rounds are read from the stores at once. The rest wait their turn.
	historyReaders = 2
	// roundsKept is how many rounds' worth of memory the finished ones may hold.
	roundsKept = 4
	// roundOverhead is what even an empty round counts as.
	roundOverhead = 64 << 10
	// roundTimeout frees a turn that a dead store holds.
	roundTimeout = time.Minute
	// gatherTime lets subscribers that come together, as after a restart, share a round.
	gatherTime = 50 * time.Millisecond
	// mergeDistance is how far apart two starting points may be and still share a round.
	mergeDistance = 10 * time.Second
	// crowdedQueue is how many rounds must be waiting before ranges that do not touch share one.
	crowdedQueue = 4
)

// history serves what is older than the log. It reads the stores in rounds of bounded size, which
// subscribers share. A reader's place is only a timestamp, so one that stalls holds neither a turn
// nor a round.
type history struct {
	stores     Stores
	roundBytes int
	turns      *semaphore.Weighted
	reads      atomic.Uint64
	running    sync.WaitGroup

	mu       sync.Mutex
	pending  []*round
	finished []*round // least recently used first
}

// window is the changes to keys that are later than after, up to and including through.
type window struct {
	keys           region.Range
	after, through region.Timestamp
}

// serves reports whether w holds what comes next for a reader of keys.
func (w window) serves(keys region.Range, after region.Timestamp) bool {
	return w.after <= after && after < w.through && hull(w.keys, keys).Equal(w.keys)
}

func hull(a, b region.Range) region.Range {
	if bytes.Compare(b.Start, a.Start) < 0 {
		a.Start = b.Start
	}
	if len(a.End) > 0 && b.EndsAfter(a.End) {
		a.End = b.End
	}
	return a
}

// round is one read of the stores. Its fields are guarded by history.mu until done is closed.
type round struct {
	window
	// widens says that the whole keyspace is resolved through the window, so it may take in any keys.
	widens  bool
	waiters int
	cancel  context.CancelFunc
	done    chan struct{}

	blocks []*changelog.Block // in order of time
	size   int
	// cut says that the window was shortened to fit in memory.
	cut bool
	err error
}

// next appends the block that follows after, if a finished round has it, and returns how far that
// takes the reader.
func (h *history) next(buf []byte, keys region.Range, after region.Timestamp) ([]byte, region.Timestamp) {
	h.mu.Lock()
	at := slices.IndexFunc(h.finished, func(r *round) bool { return r.serves(keys, after) })
	if at < 0 {
		h.mu.Unlock()
		return buf, after
	}
	r := h.finished[at]
	h.finished = append(slices.Delete(h.finished, at, at+1), r)
	h.mu.Unlock()

	i := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].Newest() > after })
	if i == len(r.blocks) {
		return buf, r.through
	}
	return r.blocks[i].AppendTo(buf, keys, after), r.blocks[i].Newest()
}

// request returns a round that will read w, or its beginning. The keys must be resolved through w.
// The caller must leave the round.
func (h *history) request(w window, widens bool) *round {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.pending {
		if r.serves(w.keys, w.after) || widens && r.takeIn(w, len(h.pending) > crowdedQueue) {
			r.waiters++
			return r
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &round{window: w, widens: widens, waiters: 1, cancel: cancel, done: make(chan struct{})}
	h.pending = append(h.pending, r)
	gather := gatherTime
	// Those who go on from a finished round have been gathered already.
	if slices.ContainsFunc(h.finished, func(before *round) bool { return before.through == w.after }) {
		gather = 0
	}
	h.running.Go(func() { h.run(ctx, r, gather) })
	return r
}

// takeIn widens a round that has not begun, if w is near enough.
func (r *round) takeIn(w window, crowded bool) bool {
	through := min(r.through, w.through)
	if !r.widens || max(r.after, w.after) >= through || r.after.Time().Sub(w.after.Time()).Abs() > mergeDistance ||
		!crowded && !r.keys.Overlaps(w.keys) {
		return false
	}
	r.window = window{keys: hull(r.keys, w.keys), after: min(r.after, w.after), through: through}
	return true
}

// leave gives up a round, which stops when nobody waits for it.
func (h *history) leave(r *round) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.waiters--; r.waiters == 0 {
		r.cancel()
		h.pending = slices.DeleteFunc(h.pending, func(other *round) bool { return other == r })
	}
}

func (h *history) run(ctx context.Context, r *round, gather time.Duration) {
	defer close(r.done)
	sleep(ctx, gather)
	if r.err = h.turns.Acquire(ctx, 1); r.err != nil {
		return
	}
	defer h.turns.Release(1)
	h.mu.Lock()
	r.widens = false
	w := r.window
	h.mu.Unlock()

	blocks, through, err := h.read(ctx, w)

	h.mu.Lock()
	defer h.mu.Unlock()
	h.pending = slices.DeleteFunc(h.pending, func(other *round) bool { return other == r })
	if r.err = err; err == nil {
		r.cut, r.through, r.blocks = through < w.through, through, blocks
		h.keep(r)
	}
}

// read returns the changes in w, or as many of the earliest as fit in a round.
func (h *history) read(ctx context.Context, w window) ([]*changelog.Block, region.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	h.reads.Add(1)
	var gathered changelog.Builder
	through, limit := w.through, h.roundBytes
	err := h.stores.History(ctx, w.keys, w.after, w.through, func(c *region.Change) error {
		if c.Timestamp > through {
			return nil
		}
		if gathered.Add(c); gathered.Size() > limit {
			through = gathered.Halve()
			// One transaction cannot be halved, however large it is.
			limit = max(limit, gathered.Size()*3/2)
		}
		return nil
	})
	return gathered.SealByTime(flushBytes), through, err
}

func (h *history) keep(r *round) {
	r.size = roundOverhead
	for _, block := range r.blocks {
		r.size += block.Size()
	}
	held := r.size
	for _, other := range h.finished {
		held += other.size
	}
	for len(h.finished) > 0 && held > roundsKept*h.roundBytes {
		held -= h.finished[0].size
		h.finished = slices.Delete(h.finished, 0, 1)
	}
	h.finished = append(h.finished, r)
}
