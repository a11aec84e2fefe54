// Package history reads what a feed server's log lacks from the stores: changes of the past, contents and previous values.
//
// A page is in key order, with each key's changes in commit order, and never changes once it is ready. It may be evicted
// at any moment, and is then read again. A reader holds only a position, so one that stalls keeps no scan and no memory
// from the others. A scan that fails goes on from the last change that it read.
package history

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// Stores is where the past is read. Package capture describes each method.
type Stores interface {
	History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error
	HistorySoFar(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error, skip func(region.Range)) error
	Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error
	Previous(ctx context.Context, question previous.Question, leavesOut bool, yield func(*region.Change) error) error
}

// Past serves what the log does not have, history and contents alike, as pages in key order. Readers
// that ask the same question share its pages and the scan that makes them. A reader's place is only a
// position, so one that stalls holds no scan, and no memory that others need. Nothing here takes turns:
// each store has its own, so a dead one delays only those who read its keys.
type Past struct {
	stores Stores
	// memory is for the pages.
	memory *Cache
	// WindowBytes is half of the memory for pages, so that a crowd in one window can share all of it.
	WindowBytes int
	// roomQueue puts the scans that wait for memory in order of arrival. Those with a change longer than
	// pageBytes come to it one at a time, through longQueue, so that the others wait behind one at most.
	roomQueue, longQueue *semaphore.Weighted
	// Large changes that slow links have yet to take are read again in the order of againQueue, and as many bytes
	// in a pageTurn as the pages hold. So they leave most of that memory's time, and of the stores', to others.
	againQueue *semaphore.Weighted
	again      *rate.Limiter

	Reads   atomic.Uint64
	running sync.WaitGroup

	mu    sync.Mutex
	pages map[pageKey]*Page
	// newest is the last window of history that joined no other.
	newest changelog.Window
}

// New returns one whose pages take up to so many bytes.
func New(stores Stores, bytes int64) *Past {
	return &Past{
		stores: stores, memory: NewCache(bytes, StallTime), WindowBytes: int(bytes / 2), pages: map[pageKey]*Page{},
		roomQueue: semaphore.NewWeighted(1), longQueue: semaphore.NewWeighted(1), againQueue: semaphore.NewWeighted(1),
		again: rate.NewLimiter(rate.Limit(float64(bytes)/PageTurn.Seconds()), int(bytes)),
	}
}

// Query asks for the changes in a window that follow a position. For contents, it asks for each live
// key's last change as of Through. With soFar, it leaves out the keys that are not resolved that far.
type Query struct {
	changelog.Window
	From            changelog.Position
	Contents, SoFar bool
	// Inquiry, unless it is nil, has its answers take the place of the contents.
	Inquiry *Inquiry
}

type pageKey struct {
	from, end                 string
	fromAfter, after, through region.Timestamp
	contents, soFar           bool
	inquiry                   digest
}

func (q *Query) key() pageKey {
	return pageKey{string(q.From.Key), string(q.Keys.End), q.From.After, q.After, q.Through, q.Contents, q.SoFar, q.Inquiry.digest()}
}

// Waiter is a reader of pages.
type Waiter struct {
	// Wake asks for a step soon. It is called on other goroutines, and must not wait.
	Wake func()
	// AgainBytes is the length of the change that comes next, if it has been read before, and otherwise 0.
	AgainBytes int
}

// Page is the beginning of a query's answer.
type Page struct {
	key pageKey
	// waiters is guarded by past.mu, and nil once the page is ready or abandoned.
	waiters map[*Waiter]struct{}
	// asked is closed when the page first has a waiter, at askedAt.
	asked    chan struct{}
	AskedAt  time.Time
	stopScan context.CancelFunc
	// hurry, unless it is nil, ends the wait of a page that is read again.
	hurry context.CancelFunc

	// The rest is set before ready.
	Ready   atomic.Bool
	ReadyAt time.Time
	// Block is nil once evicted.
	Block   atomic.Pointer[changelog.Block]
	holding *Holding
	Next    changelog.Position
	// Skipped are the keys left out before the last change, or before the end if this page is the last.
	Skipped Withheld
	Last    bool
	Err     error
}

// Join returns the window to read for w. For a long one that is the newest, if their ends are near:
// rounding alone would part a crowd that arrives across a multiple of grain, or of a tick.
func (p *Past) Join(w changelog.Window) changelog.Window {
	const near = 8 * Grain
	if w.Through-w.After <= near {
		return w
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.newest
	startsNear, endsNear := n.After <= w.After && w.After-n.After <= 2*near, n.Through <= w.Through && w.Through-n.Through <= Grain
	if !startsNear || !endsNear || !n.Keys.Equal(w.Keys) {
		// Readers do not come in the order of their timestamps, and checkpoints are saved seconds apart.
		p.newest, p.newest.After = w, max(w.After, near)-near
	}
	return p.newest
}

// Request returns the page that answers q, and wakes the waiter when that is ready, unless it leaves.
func (p *Past) Request(q Query, s *Waiter) *Page {
	p.mu.Lock()
	defer p.mu.Unlock()
	found := p.pages[q.key()]
	if found == nil {
		ctx, stop := context.WithCancel(context.Background())
		found = p.add(q, stop)
		started := &scan{past: p, query: q, page: found, stop: stop, limit: FirstPageBytes}
		p.Reads.Add(1)
		waiting, hurry := context.WithCancel(ctx)
		againBytes := s.AgainBytes
		found.hurry = hurry
		p.running.Go(func() {
			p.awaitAgain(waiting, againBytes)
			started.run(ctx)
		})
	}
	if s.AgainBytes == 0 && found.hurry != nil {
		found.hurry()
	}
	if found.waiters != nil {
		if len(found.waiters) == 0 {
			found.AskedAt = time.Now()
			close(found.asked)
		}
		found.waiters[s] = struct{}{}
	}
	return found
}

func (p *Past) awaitAgain(ctx context.Context, bytes int) {
	if bytes > 0 && p.againQueue.Acquire(ctx, 1) == nil {
		defer p.againQueue.Release(1)
		_ = p.again.WaitN(ctx, min(bytes, p.again.Burst()))
	}
}

// add makes the page that a scan fills next. The caller holds mu.
func (p *Past) add(q Query, stopScan context.CancelFunc) *Page {
	added := &Page{key: q.key(), waiters: map[*Waiter]struct{}{}, asked: make(chan struct{}), AskedAt: time.Now(), stopScan: stopScan}
	p.pages[added.key] = added
	return added
}

// Leave takes s, which may be nil, off a page's waiters. If none is left, its scan stops.
func (p *Past) Leave(left *Page, s *Waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(left.waiters, s); left.waiters != nil && len(left.waiters) == 0 {
		left.waiters = nil
		left.stopScan()
		p.forget(left)
	}
}

// forget has the next request for a page read it again. The caller holds mu.
func (p *Past) forget(old *Page) {
	if p.pages[old.key] == old {
		delete(p.pages, old.key)
	}
}

func (p *Past) evict(old *Page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(old)
	old.Block.Store(nil)
}

// finish makes a page ready, and returns the one that its scan should fill next, if any.
func (p *Past) finish(done *Page, rest Query) (next *Page) {
	p.mu.Lock()
	waiters := done.waiters
	done.waiters, done.ReadyAt = nil, time.Now()
	done.Ready.Store(true)
	if done.holding == nil || done.Err != nil {
		p.forget(done)
	}
	if !done.Last && waiters != nil && p.pages[rest.key()] == nil {
		next = p.add(rest, done.stopScan)
	}
	p.mu.Unlock()
	for s := range waiters {
		s.Wake()
	}
	return next
}

// Touch keeps a page that is ready from being evicted for a while.
func (p *Past) Touch(used *Page) {
	if used.holding != nil {
		p.memory.Touch(used.holding)
	}
}

// Wait returns when every scan has ended.
func (p *Past) Wait() { p.running.Wait() }
