package capture

import (
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// One Advance spends admitBudget on new and ended watches, and lets go of the frontier after each admitStep.
const admitBudget, admitStep = 10 * time.Millisecond, 32

// Watch is the resolved timestamp of one range.
type Watch struct {
	keys region.Range
	// own is nil until an Advance has admitted the watch.
	own atomic.Pointer[frontier.Watch]
}

type watchChange struct {
	*Watch
	ended bool
}

// Resolved returns the range's timestamp as of the last Advance, without a lock. It never falls, and
// is 0 until stores have promised something for all the keys. A watch must not outlast a Stop of any
// of its keys if they may be started again.
func (w *Watch) Resolved() region.Timestamp {
	if own := w.own.Load(); own != nil {
		return own.Resolved()
	}
	return 0
}

// Watch starts to track the resolved timestamp of keys, which must be a valid range. Like Unwatch
// it leaves the work to Advance, since thousands come at once, and each would otherwise queue for
// the frontier behind every store.
func (c *Capture) Watch(keys region.Range) *Watch {
	w := &Watch{keys: keys.Clone()}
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

// admitWatches tells the frontier of some waiting watches.
func (c *Capture) admitWatches() {
	for began := time.Now(); time.Since(began) < admitBudget; {
		changes := c.dequeue()
		if len(changes) == 0 {
			return
		}
		c.lock()
		for _, change := range changes {
			if change.ended {
				c.frontier.Unwatch(change.own.Load())
			} else {
				change.own.Store(c.frontier.Watch(change.keys))
			}
		}
		c.unlock()
		clear(changes)
	}
}

func (c *Capture) dequeue() []watchChange {
	c.waitingMu.Lock()
	defer c.waitingMu.Unlock()
	first := c.waiting[:min(admitStep, len(c.waiting))]
	c.waiting = c.waiting[len(first):]
	return first
}
