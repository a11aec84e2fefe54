package history

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

const (
	// FirstPageBytes is small, so a reader that stalls wastes little.
	FirstPageBytes = 32 << 10
	// PageBytes is what a scan's pages double up to, while they are read in time.
	PageBytes = 1 << 20
	// pageOverhead is what a page costs besides its changes and keys.
	pageOverhead = 1 << 10
	// pageTime is how long a page waits to be filled, and how long a scan waits for its readers to want
	// the next. So neither a slow store nor a slow reader holds memory.
	pageTime = 100 * time.Millisecond
	// PageTurn is how long a page may be kept from others by a large change that is sent from it in parts.
	PageTurn = time.Second
	// roomPoll is how often the first scan in the queue looks for memory that has gone unused.
	roomPoll = 2 * time.Millisecond
)

// scan reads the stores, and cuts what comes into pages. It has no deadline, and after a failure goes
// on from the last change read.
type scan struct {
	past *Past
	stop context.CancelFunc

	mu sync.Mutex
	// query is what has yet to be read.
	query Query
	// page is being filled with changes, in the memory reserved. It is nil once the scan has stopped.
	page     *Page
	changes  []byte
	reserved *Holding
	limit    int
	// skipped are the keys left out since the last change.
	skipped Withheld
}

func (s *scan) run(ctx context.Context) {
	defer s.stop()
	pauses := backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1.6, MaxInterval: time.Second}
	err := s.read(ctx)
	for err != nil && refusal.Retryable(err) && wake.Sleep(ctx, pauses.NextBackOff()) {
		err = s.read(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.page == nil {
		return
	}
	// A scan is stopped only when nobody waits for its page.
	if ctx.Err() != nil {
		if s.reserved != nil {
			s.past.memory.Release(s.reserved)
		}
		s.page = nil
		return
	}
	s.noteSkipped()
	if s.page.Last, s.page.Err = true, err; err == nil && s.reserved == nil {
		s.reserved = s.past.memory.Reserve(pageOverhead)
	}
	s.publish()
}

// read asks the stores for all that is left.
func (s *scan) read(ctx context.Context) error {
	s.mu.Lock()
	q := s.query
	s.mu.Unlock()
	stores, keys := s.past.stores, region.Range{Start: bytes.Clone(q.From.Key), End: q.Keys.End}
	add := func(c *region.Change) error { return s.add(ctx, c) }
	if q.Inquiry != nil {
		return stores.Previous(ctx, q.Inquiry.Past(region.Change{Key: keys.Start, Timestamp: q.From.After}), q.Inquiry.LeavesOut, add)
	}
	history := stores.History
	if s.skipped = nil; q.SoFar {
		history = func(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
			return stores.HistorySoFar(ctx, keys, after, through, yield, s.skipped.Add)
		}
	}
	if q.From.After != 0 {
		begun := keymap.Point(q.From.Key)
		if keys.Start = begun.End; !q.Contents && q.From.After < q.Through {
			if err := history(ctx, begun, max(q.From.After, q.After), q.Through, add); err != nil {
				return err
			}
		}
	}
	switch {
	case !keys.EndsAfter(keys.Start):
		return nil
	case q.Contents:
		return stores.Contents(ctx, keys, q.Through, add)
	default:
		return history(ctx, keys, q.After, q.Through, add)
	}
}

func (s *scan) add(ctx context.Context, c *region.Change) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := len(c.Key) + len(c.Value)
	if len(s.changes) > 0 && len(s.changes)+size > s.limit {
		s.limit = min(2*s.limit, PageBytes)
		s.publish()
	}
	if s.page == nil {
		return context.Canceled
	}
	if s.reserved == nil {
		// No timer touches a page that has not begun, and an earlier page's must not be kept waiting.
		s.mu.Unlock()
		reserved, err := s.past.awaitRoom(ctx, s.page, max(size, s.limit))
		s.mu.Lock()
		if err != nil {
			return err
		}
		s.beginPage(reserved)
	}
	s.noteSkipped()
	s.changes = feedwire.AppendChange(s.changes, c)
	s.query.From = changelog.Position{Key: append(s.query.From.Key[:0], c.Key...), After: c.Timestamp}
	return nil
}

// noteSkipped moves those keys to the page. The caller holds mu.
func (s *scan) noteSkipped() {
	for _, keys := range s.skipped {
		s.page.Skipped.Add(keys)
	}
	s.skipped = nil
}

// awaitRoom waits until a page is wanted, and then for its memory.
func (p *Past) awaitRoom(ctx context.Context, wanted *Page, size int) (*Holding, error) {
	select {
	case <-wanted.asked:
	case <-ctx.Done():
	}
	if size > PageBytes {
		if err := p.longQueue.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer p.longQueue.Release(1)
	}
	if err := p.roomQueue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.roomQueue.Release(1)
	for {
		if reserved := p.memory.Reserve(int64(size)); reserved != nil {
			return reserved, nil
		}
		if !wake.Sleep(ctx, roomPoll) {
			return nil, ctx.Err()
		}
	}
}

func (s *scan) beginPage(reserved *Holding) {
	begun := s.page
	s.reserved = reserved
	// The position is overwritten from here on, and until now was shared with the page's readers.
	s.query.From.Key = bytes.Clone(s.query.From.Key)
	time.AfterFunc(pageTime, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.page == begun {
			s.publish()
		}
	})
}

// publish hands the page to its readers, and begins the next. The caller holds mu.
func (s *scan) publish() {
	// A long change comes in one append, and leaves no room to be rid of.
	if len(s.changes) <= 2*PageBytes {
		s.changes = bytes.Clone(s.changes)
	}
	past, done, block := s.past, s.page, changelog.NewBlock(s.changes)
	done.Block.Store(block)
	done.holding, done.Next = s.reserved, s.query.From
	s.changes, s.reserved = nil, nil
	if done.holding != nil {
		size := pageOverhead + block.Size() + len(done.key.from) + len(done.key.end) + len(done.Next.Key)
		s.past.memory.Keep(done.holding, int64(size), func() { past.evict(done) })
	}
	next := s.past.finish(done, s.query)
	if s.page = next; next == nil {
		s.stop()
		return
	}
	time.AfterFunc(pageTime, func() { s.past.Leave(next, nil) })
}
