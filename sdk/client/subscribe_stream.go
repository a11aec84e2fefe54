package client

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/feedconn"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// A subscription's window is the most credit that it holds, and so the most that waits for it here.
// Each has feedwire.InitialCredit, and those that read fast share feedBudget on top of that.
const (
	feedBudget, maxWindow = 32 << 20, 4 << 20
	// Credit is given back half a window at a time. A window doubles if that takes less than
	// quickGrant, and halves if it takes longer than slowGrant. It also loses what the server hands back.
	quickGrant, slowGrant = 500 * time.Millisecond, 2 * time.Second
)

// feedConns is a client's connections to feed servers, and its budget for what they bring.
type feedConns struct {
	mu   sync.Mutex
	pool *feedconn.Pool
	// lent is how much of feedBudget the streams have.
	lent int
}

func (c *Client) feedPool() *feedconn.Pool {
	c.feedConns.mu.Lock()
	defer c.feedConns.mu.Unlock()
	if c.feedConns.pool == nil {
		c.feedConns.pool = feedconn.NewPool(c.life, c.config.TLS)
	}
	return c.feedConns.pool
}

// feedStream is one subscription on one connection. Only close and a Receiver's methods may be called
// from other goroutines than the subscriber's.
type feedStream struct {
	feedconn.Subscription
	budget  *feedConns
	unhook  func() bool
	arrived wake.Signal

	mu          sync.Mutex
	first, last *received
	// everResolved says that the contents, if any, have ended.
	everResolved bool
	err          error

	// reading is what the subscriber was last given.
	reading *received
	parts   feedwire.Parts
	// waited says that the subscriber has run out of batches since the grant at granted.
	granted time.Time
	waited  bool
	// The stream's lock guards the rest too. owed is the part of the window that is neither with the server
	// nor waiting to be read.
	window, owed int
	closed       bool
}

// received is a batch, or several that have been joined.
type received struct {
	data     []byte
	resolved region.Timestamp
	part     bool
	// sealed says that nothing may be joined to it: it is a part, or ends the contents.
	sealed  bool
	changes []region.Change
	next    *received
}

// The process's subscriptions share their buffers, so one that is up to date holds none. They are
// pooled by the bit length of their capacity.
var receivedPools [bits.UintSize]sync.Pool

const leastReceivedBytes = 1 << 10

func newReceived(size int) *received {
	class := bits.Len(uint(max(size, leastReceivedBytes) - 1))
	if r, ok := receivedPools[class].Get().(*received); ok {
		return r
	}
	return &received{data: make([]byte, 0, 1<<class)}
}

func (r *received) recycle() {
	*r = received{data: spoil.Slice(r.data), changes: spoil.Slice(r.changes)}
	receivedPools[bits.Len(uint(cap(r.data)-1))].Put(r)
}

// openStream returns a stream that ends with ctx, even if nobody reads it again.
func (c *Client) openStream(ctx context.Context, address string, request []byte) *feedStream {
	s := &feedStream{budget: &c.feedConns, arrived: wake.NewSignal(), window: feedwire.InitialCredit, granted: time.Now()}
	s.Subscription = c.feedPool().Open(address, request, s)
	s.unhook = context.AfterFunc(ctx, func() {
		s.release()
		s.Fail(context.Cause(ctx))
	})
	return s
}

func (s *feedStream) close() {
	s.unhook()
	s.release()
}

func (s *feedStream) release() {
	s.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resize(feedwire.InitialCredit)
	s.closed = true
}

// resize changes the window, if the budget allows. The caller holds mu.
func (s *feedStream) resize(window int) {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	// None takes more than half of what is left, so a latecomer finds some.
	if change := min(max(window, feedwire.InitialCredit), maxWindow) - s.window; !s.closed && 2*change <= feedBudget-s.budget.lent {
		s.window, s.owed, s.budget.lent = s.window+change, s.owed+change, s.budget.lent+change
	}
}

// TakeBack implements feedconn.Receiver.
func (s *feedStream) TakeBack(credit int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owed += credit
	s.resize(s.window - max(s.owed, 0))
}

// Receive implements feedconn.Receiver. Small batches are joined, so that what waits takes little more
// room than its credit, and a resolved timestamp alone takes none.
func (s *feedStream) Receive(changes []byte, resolved region.Timestamp, part bool) {
	s.mu.Lock()
	r := s.last
	if r == nil || part || r.sealed || len(changes) > cap(r.data)-len(r.data) {
		if r = newReceived(len(changes)); s.last == nil {
			s.first = r
		} else {
			s.last.next = r
		}
		s.last, r.part = r, part
	}
	r.data, r.resolved = append(r.data, changes...), max(r.resolved, resolved)
	r.sealed = part || resolved != 0 && !s.everResolved
	s.everResolved = s.everResolved || resolved != 0
	s.mu.Unlock()
	s.arrived.Raise()
}

// Fail implements feedconn.Receiver. The stream ends after what it has received.
func (s *feedStream) Fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
	s.arrived.Raise()
}

// await returns once there is a batch to read, or at due.
func (s *feedStream) await(due <-chan time.Time) (some bool, err error) {
	for {
		s.mu.Lock()
		some, err = s.first != nil, s.err
		s.mu.Unlock()
		if some {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		s.waited = true
		select {
		case <-s.arrived:
		case <-due:
			return false, nil
		}
	}
}

// read waits for a batch, which is valid until the next call. At due it returns an empty one.
func (s *feedStream) read(due <-chan time.Time) (Batch, error) {
	if s.reading != nil {
		s.grant(len(s.reading.data))
		s.reading.recycle()
		s.reading = nil
	}
	if some, err := s.await(due); !some {
		return Batch{}, err
	}
	s.mu.Lock()
	r := s.first
	if s.first = r.next; s.first == nil {
		s.last = nil
	}
	s.mu.Unlock()
	s.reading = r
	changes, err := feedwire.ReadChanges(r.changes, s.parts.Join(r.data, r.part))
	if r.changes = changes; len(changes) > 0 && len(changes[0].Value) > cap(r.data) {
		r.changes = nil // or the pool would keep a large value alive
	}
	return Batch{Changes: changes, Resolved: r.resolved}, err
}

// grant gives back the credit that has been read, and fits the window to the subscriber's pace.
func (s *feedStream) grant(read int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed += read; s.owed < s.window/2 {
		return
	}
	switch taken := time.Since(s.granted); {
	case taken < quickGrant && s.waited:
		s.resize(2 * s.window)
	case taken > slowGrant:
		s.resize(s.window - s.window/2)
	}
	if s.owed > 0 {
		s.Grant(s.owed)
	}
	s.owed, s.granted, s.waited = 0, time.Now(), false
}
