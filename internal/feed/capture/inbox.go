package capture

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/wake"
)

// Live events come first. A batch that finds the frontier in use is left in the inbox, which whoever
// takes the lock next empties before anything else, so its sender never queues. All the work of scans
// is done by one goroutine, a shift at a time, so there is no queue for others to wait in either.
const (
	// inboxBytes is the backlog at which a sender waits for the lock after all. A shift ends at a
	// quarter of it, so while live events are behind, scans get little.
	inboxBytes = 4 << 20
	// batchBytes is about what a batch costs in the inbox, its events apart.
	batchBytes = 96
	// A shift lasts as long as it was waited for, within these bounds, so that scans end on a busy server too.
	// There the lock is idle between two holders until the next is scheduled, so short shifts waste most of it.
	shortestShift, longestShift = 10 * time.Millisecond, 40 * time.Millisecond
	// hurriedShift is what scans get even while live events are behind. With one step a shift, regions
	// would move faster than they were attached.
	hurriedShift = 3 * time.Millisecond
	// queuedStep is a step of ApplyQueued.
	queuedStep = 64
)

// inbox is what waits for the frontier.
type inbox struct {
	mu   sync.Mutex
	live backlog
	// chores are the steps of scans, oldest first. Each is called with the frontier locked.
	chores []func()
	// filled is signalled when there may be work for doScanWork.
	filled wake.Signal
}

// backlog is some batches in order of arrival, with their events end to end.
type backlog struct {
	batches []arrival
	events  []byte
}

type arrival struct {
	path  *path
	batch storewire.Batch
	// end is where the batch's events end in the backlog's.
	end int
}

// receive applies a batch, now or ahead of the frontier's next use.
func (c *Capture) receive(from *path, batch *storewire.Batch) {
	if c.mu.TryLock() {
		c.applyBacklog()
		from.apply(batch)
		c.unlock()
		return
	}
	if c.inbox.addBatch(from, batch) > inboxBytes {
		c.lock()
		c.unlock()
	}
}

// addBatch copies a batch, and returns the size of the backlog.
func (in *inbox) addBatch(from *path, batch *storewire.Batch) int {
	in.mu.Lock()
	defer in.mu.Unlock()
	live, header := &in.live, *batch
	header.Events, live.events = nil, append(live.events, batch.Events...)
	live.batches = append(live.batches, arrival{from, header, len(live.events)})
	in.filled.Raise()
	return live.size()
}

func (in *inbox) backlogBytes() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.live.size()
}

func (b *backlog) size() int { return len(b.events) + len(b.batches)*batchBytes }

func (in *inbox) addChore(chore func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.chores = append(in.chores, chore)
	in.filled.Raise()
}

// nextChore returns nil if there is none.
func (in *inbox) nextChore() (chore func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.chores) > 0 {
		chore, in.chores[0], in.chores = in.chores[0], nil, in.chores[1:]
	}
	return chore
}

// lock takes the frontier, and brings it up to date with the live events.
func (c *Capture) lock() {
	c.mu.Lock()
	c.applyBacklog()
}

// unlock passes on the changes that the frontier has delivered, and releases it.
func (c *Capture) unlock() {
	if c.flush(); c.frontier.Queued() {
		c.inbox.filled.Raise()
	}
	c.mu.Unlock()
}

func (c *Capture) applyBacklog() {
	taken := &c.spare
	c.inbox.mu.Lock()
	*taken, c.inbox.live = c.inbox.live, *taken
	c.inbox.mu.Unlock()
	start := 0
	for i := range taken.batches {
		next := &taken.batches[i]
		next.batch.Events, start = taken.events[start:next.end], next.end
		next.path.apply(&next.batch)
	}
	clear(taken.batches)
	taken.batches, taken.events = taken.batches[:0], spoil.Slice(taken.events)
	if cap(taken.events) > 2*inboxBytes {
		taken.events = nil
	}
}

// doScanWork does the work of scans until ctx ends.
func (c *Capture) doScanWork(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.inbox.filled:
		}
		asked := time.Now()
		c.lock()
		began := time.Now()
		for length := min(max(began.Sub(asked), shortestShift), longestShift); c.step(); {
			if taken := time.Since(began); taken > length || taken > hurriedShift && c.inbox.backlogBytes() > inboxBytes/4 {
				c.inbox.filled.Raise()
				break
			}
		}
		c.unlock()
	}
}

// step does a little of the scans' work, and reports whether there was any. Long answers come last,
// since a range that has moved is waiting for a short one.
func (c *Capture) step() bool {
	switch chore := c.inbox.nextChore(); {
	case chore != nil:
		chore()
	case c.frontier.Queued():
		c.frontier.ApplyQueued(queuedStep)
	default:
		return false
	}
	return true
}
