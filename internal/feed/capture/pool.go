package capture

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/storewire"
)

const (
	// A pool gives out mainBytes in turn. The oldest charges, up to keptBytes, never give way, so that slow ones end too.
	// That leaves room for the longest frame.
	mainBytes, keptBytes = 54 << 20, 26 << 20
	// A frame that would have to wait may take half of what is left of bypassBytes. So none waits behind much longer ones.
	bypassBytes = 10 << 20
	// spareBytes is for work that can make do with less, and so never waits. Long or slow frames take none of it.
	spareBytes = 64 << 20
	// A charge is slow if it lasts longer than turn. While any frame waits, the pool looks for those every reviewEvery.
	turn, reviewEvery = time.Second, 100 * time.Millisecond
)

var errNoRoom = errors.New("the feed server needs the memory for a quicker store")

// pool is memory for what comes from the stores. A frame's first part shows its pace, and the rest stays with
// the store until the frame has been charged in full. When memory is short, slow charges give way to quicker
// ones, and their frames are asked for again. The zero value is ready.
type pool struct {
	mu sync.Mutex
	// holders have main between them, and are the oldest first, as are waiters.
	holders             list.List
	waiters             []*charge
	main, bypass, spare int
	// Turns go to the oldest waiter and to the quickest alternately. So nobody starves, or waits for a whole crowd that came before.
	oldestNext bool
	reviewing  bool
}

// charge is one frame's part of a pool. The caller must release it.
type charge struct {
	pool *pool
	// giveWay must lead to its release, and must not wait.
	giveWay func()
	// missing is how many of its bytes have yet to arrive.
	missing atomic.Int64

	// The pool's lock guards the rest. account is where bytes are counted, or nil while it has none.
	bytes   int
	account *int
	place   *list.Element
	// took is the time of its first part, and since is when it got its memory.
	took    time.Duration
	since   time.Time
	granted chan struct{}
}

// receive reads a body. After the first part it calls fit, which must charge for the whole, or fail.
func (c *charge) receive(ctx context.Context, length int, from io.Reader, fit func(context.Context, int) error) ([]byte, error) {
	first, began := make([]byte, min(length, storewire.PartBytes)), time.Now()
	if _, err := io.ReadFull(from, first); err != nil {
		return nil, err
	}
	c.pool.mu.Lock()
	c.took, c.since = time.Since(began), time.Now()
	c.pool.mu.Unlock()
	c.missing.Store(int64(length - len(first)))
	if err := fit(ctx, length); err != nil || len(first) == length {
		return first, err
	}
	body := make([]byte, length)
	for have := copy(body, first); have < length; c.missing.Store(int64(length - have)) {
		n, err := io.ReadAtLeast(from, body[have:], 1)
		if have += n; err != nil {
			return nil, err
		}
	}
	return body, nil
}

// lasts estimates for how long the charge needs memory in all.
func (c *charge) lasts() time.Duration {
	took := c.took
	if c.account != nil {
		took += time.Since(c.since)
	}
	return time.Duration(float64(took) * float64(c.bytes) / float64(max(c.bytes-int(c.missing.Load()), 1)))
}

// spareLeft returns what is left of spareBytes.
func (p *pool) spareLeft() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return spareBytes - p.spare
}

// takeSpare takes bytes if they are spare. Like the other ways to take, it first gives back what it had.
func (c *charge) takeSpare(bytes int) bool {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.giveBack()
	if c.bytes = bytes; c.pool.spare+bytes <= spareBytes {
		c.grant(&c.pool.spare)
	}
	return c.account != nil
}

// tryTake takes bytes if that needs no wait.
func (c *charge) tryTake(bytes int) bool {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return c.takeNow(bytes)
}

// take waits its turn for bytes.
func (c *charge) take(ctx context.Context, bytes int) error {
	p := c.pool
	p.mu.Lock()
	if c.takeNow(bytes) {
		p.mu.Unlock()
		return nil
	}
	c.granted, p.waiters = make(chan struct{}), append(p.waiters, c)
	p.serve()
	p.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
		c.release()
		return context.Cause(ctx)
	}
}

func (c *charge) takeNow(bytes int) bool {
	p := c.pool
	c.giveBack()
	switch c.bytes = bytes; {
	case len(p.waiters) == 0 && p.main+bytes <= mainBytes:
		c.grant(&p.main)
	case p.bypass+2*bytes <= bypassBytes:
		c.grant(&p.bypass)
	}
	return c.account != nil
}

func (c *charge) grant(account *int) {
	*account += c.bytes
	if c.account, c.since = account, time.Now(); account == &c.pool.main {
		c.place = c.pool.holders.PushBack(c)
	}
}

// shrink gives back what the charge has past so many bytes.
func (c *charge) shrink(bytes int) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.account != nil && bytes < c.bytes {
		*c.account -= c.bytes - bytes
		c.bytes = bytes
	}
}

// release gives back whatever the charge has, or its place in the queue.
func (c *charge) release() {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiters = slices.DeleteFunc(p.waiters, func(other *charge) bool { return other == c })
	c.giveBack()
}

func (c *charge) giveBack() {
	if c.account != nil {
		*c.account -= c.bytes
	}
	if c.place != nil {
		c.pool.holders.Remove(c.place)
	}
	c.account, c.place = nil, nil
	c.pool.serve()
}

// serve gives waiters their turns, for as long as the next one fits.
func (p *pool) serve() {
	for len(p.waiters) > 0 {
		at := 0
		if !p.oldestNext {
			at = p.quickest()
		}
		next := p.waiters[at]
		if p.main+next.bytes > mainBytes {
			break
		}
		p.waiters, p.oldestNext = slices.Delete(p.waiters, at, at+1), !p.oldestNext
		next.grant(&p.main)
		close(next.granted)
	}
	if len(p.waiters) > 0 && !p.reviewing {
		p.reviewing = true
		time.AfterFunc(reviewEvery, p.review)
	}
}

// quickest returns the index of the newest waiter that is not slow, or else of the least slow.
func (p *pool) quickest() int {
	best := len(p.waiters) - 1
	for i := best - 1; i >= 0 && p.waiters[best].lasts() > turn; i-- {
		if p.waiters[i].lasts() < p.waiters[best].lasts() {
			best = i
		}
	}
	return best
}

// review has the slowest charges give way to the quickest waiter, if they are much slower than it.
func (p *pool) review() {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.serve()
	if p.reviewing = false; len(p.waiters) == 0 {
		return
	}
	var slow []*charge
	waiter, older := p.waiters[p.quickest()], 0
	for at := p.holders.Front(); at != nil; at = at.Next() {
		c := at.Value.(*charge)
		if older += c.bytes; older > keptBytes && c.lasts() > turn+2*waiter.lasts() {
			slow = append(slow, c)
		}
	}
	slices.SortFunc(slow, func(a, b *charge) int { return cmp.Compare(b.lasts(), a.lasts()) })
	for short := p.main + waiter.bytes - mainBytes; short > 0 && len(slow) > 0; slow = slow[1:] {
		short, p.oldestNext = short-slow[0].bytes, false
		slow[0].giveWay()
	}
}
