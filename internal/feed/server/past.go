package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// past serves what the log does not have, history and contents alike, as pages in key order. Readers
// that ask the same question share its pages and the scan that makes them. A reader's place is only a
// position, so one that stalls holds no scan, and no memory that others need. Nothing here takes turns:
// each store has its own, so a dead one delays only those who read its keys.
type past struct {
	stores Stores
	memory *memory
	// windowBytes is half of the memory for pages, so that a crowd in one window can share all of it.
	windowBytes int
	// roomQueue puts the scans that wait for memory in order of arrival. Those with a change longer than
	// pageBytes come to it one at a time, through longQueue, so that the others wait behind one at most.
	roomQueue, longQueue *semaphore.Weighted
	// Large changes that slow links have yet to take are read again in the order of againQueue, and as many bytes
	// in a pageTurn as the pages hold. So they leave most of that memory's time, and of the stores', to others.
	againQueue *semaphore.Weighted
	again      *rate.Limiter

	reads   atomic.Uint64
	running sync.WaitGroup

	mu    sync.Mutex
	pages map[pageKey]*page
	// newest is the last window of history that joined no other.
	newest changelog.Window
}

func newPast(stores Stores, memory *memory) *past {
	return &past{
		stores: stores, memory: memory, windowBytes: int(memory.pages.size / 2), pages: map[pageKey]*page{},
		roomQueue: semaphore.NewWeighted(1), longQueue: semaphore.NewWeighted(1), againQueue: semaphore.NewWeighted(1),
		again: rate.NewLimiter(rate.Limit(float64(memory.pages.size)/pageTurn.Seconds()), int(memory.pages.size)),
	}
}

// query asks for the changes in a window that follow a position. For contents, it asks for each live
// key's last change as of Through. With soFar, it leaves out the keys that are not resolved that far.
type query struct {
	changelog.Window
	from            changelog.Position
	contents, soFar bool
	// inquiry, unless it is nil, has its answers take the place of the contents.
	inquiry *inquiry
}

type pageKey struct {
	from, end                 string
	fromAfter, after, through region.Timestamp
	contents, soFar           bool
	inquiry                   digest
}

func (q *query) key() pageKey {
	return pageKey{string(q.from.Key), string(q.Keys.End), q.from.After, q.After, q.Through, q.contents, q.soFar, q.inquiry.digest()}
}

// page is the beginning of a query's answer.
type page struct {
	key pageKey
	// waiters is guarded by past.mu, and nil once the page is ready or abandoned.
	waiters map[*session]struct{}
	// asked is closed when the page first has a waiter, at askedAt.
	asked    chan struct{}
	askedAt  time.Time
	stopScan context.CancelFunc
	// hurry, unless it is nil, ends the wait of a page that is read again.
	hurry context.CancelFunc

	// The rest is set before ready.
	ready   atomic.Bool
	readyAt time.Time
	// block is nil once evicted.
	block   atomic.Pointer[changelog.Block]
	holding *holding
	next    changelog.Position
	// skipped are the keys left out before the last change, or before the end if this page is the last.
	skipped withheld
	last    bool
	err     error
}

// join returns the window to read for w. For a long one that is the newest, if their ends are near:
// rounding alone would part a crowd that arrives across a multiple of grain, or of a tick.
func (p *past) join(w changelog.Window) changelog.Window {
	const near = 8 * grain
	if w.Through-w.After <= near {
		return w
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.newest
	startsNear, endsNear := n.After <= w.After && w.After-n.After <= 2*near, n.Through <= w.Through && w.Through-n.Through <= grain
	if !startsNear || !endsNear || !n.Keys.Equal(w.Keys) {
		// Readers do not come in the order of their timestamps, and checkpoints are saved seconds apart.
		p.newest, p.newest.After = w, max(w.After, near)-near
	}
	return p.newest
}

// request returns the page that answers q, and wakes the session when that is ready, unless it leaves.
func (p *past) request(q query, s *session) *page {
	p.mu.Lock()
	defer p.mu.Unlock()
	found := p.pages[q.key()]
	if found == nil {
		ctx, stop := context.WithCancel(context.Background())
		found = p.add(q, stop)
		started := &scan{past: p, query: q, page: found, stop: stop, limit: firstPageBytes}
		p.reads.Add(1)
		waiting, hurry := context.WithCancel(ctx)
		againBytes := s.againBytes
		found.hurry = hurry
		p.running.Go(func() {
			p.awaitAgain(waiting, againBytes)
			started.run(ctx)
		})
	}
	if s.againBytes == 0 && found.hurry != nil {
		found.hurry()
	}
	if found.waiters != nil {
		if len(found.waiters) == 0 {
			found.askedAt = time.Now()
			close(found.asked)
		}
		found.waiters[s] = struct{}{}
	}
	return found
}

func (p *past) awaitAgain(ctx context.Context, bytes int) {
	if bytes > 0 && p.againQueue.Acquire(ctx, 1) == nil {
		defer p.againQueue.Release(1)
		_ = p.again.WaitN(ctx, min(bytes, p.again.Burst()))
	}
}

// add makes the page that a scan fills next. The caller holds mu.
func (p *past) add(q query, stopScan context.CancelFunc) *page {
	added := &page{key: q.key(), waiters: map[*session]struct{}{}, asked: make(chan struct{}), askedAt: time.Now(), stopScan: stopScan}
	p.pages[added.key] = added
	return added
}

// leave takes s, which may be nil, off a page's waiters. If none is left, its scan stops.
func (p *past) leave(left *page, s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(left.waiters, s); left.waiters != nil && len(left.waiters) == 0 {
		left.waiters = nil
		left.stopScan()
		p.forget(left)
	}
}

// forget has the next request for a page read it again. The caller holds mu.
func (p *past) forget(old *page) {
	if p.pages[old.key] == old {
		delete(p.pages, old.key)
	}
}

func (p *past) evict(old *page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(old)
	old.block.Store(nil)
}

// finish makes a page ready, and returns the one that its scan should fill next, if any.
func (p *past) finish(done *page, rest query) (next *page) {
	p.mu.Lock()
	waiters := done.waiters
	done.waiters, done.readyAt = nil, time.Now()
	done.ready.Store(true)
	if done.holding == nil || done.err != nil {
		p.forget(done)
	}
	if !done.last && waiters != nil && p.pages[rest.key()] == nil {
		next = p.add(rest, done.stopScan)
	}
	p.mu.Unlock()
	for s := range waiters {
		s.wake()
	}
	return next
}
