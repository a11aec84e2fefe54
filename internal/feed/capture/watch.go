package capture

import (
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// admitBudget is how long one Advance may hold up the capture for new and ended watches.
const admitBudget = 5 * time.Millisecond

// Watch is the resolved timestamp of one range.
type Watch struct {
	frontier *frontier.Frontier
	keys     region.Range
	// own is nil until an Advance has admitted the watch.
	own atomic.Pointer[frontier.Watch]
}

type watchChange struct {
	*Watch
	ended bool
}

// Resolved returns the range's timestamp as of the last Advance, without a lock. It never falls. A
// new watch shows the whole keyspace's until its turn has come.
func (w *Watch) Resolved() region.Timestamp {
	// The whole's is read first: a watch admitted meanwhile starts no lower.
	whole := w.frontier.Resolved()
	if own := w.own.Load(); own != nil {
		return own.Resolved()
	}
	return whole
}

// Watch starts to track the resolved timestamp of keys, which must be a valid range. Like Unwatch
// it leaves the work to Advance, since thousands come at once, and each would otherwise queue for
// the frontier behind every store.
func (c *Capture) Watch(keys region.Range) *Watch {
	w := &Watch{frontier: c.frontier, keys: keys.Clone()}
	c.queue(watchChange{Watch: w})
	return w
}

// Unwatch ends a Watch. It must be called at most once for each.
func (c *Capture) Unwatch(w *Watch) { c.queue(watchChange{Watch: w, ended: true}) }

func (c *Capture) queue(change watchChange) {
	c.waitingMu.Lock()
	defer c.waitingMu.Unlock()
	c.waiting = append(c.waiting, change)
}

// admitWatches tells the frontier of some waiting watches, and reports whether there were any. The
// caller holds c.mu.
func (c *Capture) admitWatches() bool {
	c.waitingMu.Lock()
	defer c.waitingMu.Unlock()
	done := 0
	for began := time.Now(); done < len(c.waiting) && time.Since(began) < admitBudget; done++ {
		if change := c.waiting[done]; change.ended {
			c.frontier.Unwatch(change.own.Load())
		} else {
			change.own.Store(c.frontier.Watch(change.keys))
		}
	}
	clear(c.waiting[:done])
	c.waiting = c.waiting[done:]
	return done > 0
}
