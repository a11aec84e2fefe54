package feedconn

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// A subscription's window is the most credit that it holds, and so the most that waits for it here.
// Each has what it started with, and those that read fast share feedBudget on top of that.
const (
	feedBudget, maxWindow = 32 << 20, 4 << 20
	// Credit is given back half a window at a time. A window doubles if that takes less than
	// quickGrant, and halves if it takes longer than slowGrant, a round trip apart. It also loses what the server hands back.
	quickGrant, slowGrant = 500 * time.Millisecond, 2 * time.Second
)

// Stream is one subscription on one connection, with what has come for it. One goroutine reads it at a time.
type Stream struct {
	conn   *conn
	id     uint32
	unhook func() bool
	// arrived is called on the connection's goroutine. pressing says that the server may soon lack credit, or that the stream has failed.
	arrived func(pressing bool)

	mu          sync.Mutex
	first, last *received
	// unread is the length of their changes. inParts says that the last to come ended in the middle of one.
	unread            int
	accepted, inParts bool
	// firstResolved came at answered. It ends the contents, if any.
	firstResolved region.Timestamp
	answered      time.Time
	err           error

	// reading is what the subscriber was last given.
	reading *received
	// waited says that the subscriber has run out of batches since the grant at granted.
	granted time.Time
	waited  bool
	// roundTrip is how long the server took to answer the request. No grant can be used sooner.
	roundTrip time.Duration
	// The stream's lock guards the rest too. owed is the part of the window that is neither with the server
	// nor waiting to be read.
	window, owed int
	least        int
	closed       bool
}

// received is a batch, or several that have been joined.
type received struct {
	data     []byte
	resolved region.Timestamp
	part     bool
	// sealed says that nothing may be joined to it: it is a part, the last included, or ends the contents.
	sealed bool
	next   *received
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
	*r = received{data: spoil.Slice(r.data)}
	receivedPools[bits.Len(uint(cap(r.data)-1))].Put(r)
}

// Stream sends a request to a server, without waiting for a connection. The stream ends with ctx, even if nobody reads it again.
func (p *Pool) Stream(ctx context.Context, address string, request *quarryv1.SubscribeRequest, arrived func(pressing bool)) *Stream {
	request.TakesCreditBack = true
	encoded, err := proto.Marshal(request)
	least := feedwire.CreditFor(request.GetCredit())
	s := &Stream{arrived: arrived, window: least, least: least, granted: time.Now(), err: refusal.Invalid.If(err)}
	if err == nil {
		p.open(address, encoded, s)
		s.unhook = context.AfterFunc(ctx, func() {
			s.release()
			s.fail(context.Cause(ctx))
		})
	}
	return s
}

// Close ends the subscription.
func (s *Stream) Close() {
	if s.conn != nil && s.unhook() {
		s.release()
	}
}

func (s *Stream) release() {
	s.conn.cancel(s.id)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resize(s.least)
	s.closed = true
}

// resize changes the window, if the budget allows. The caller holds mu.
func (s *Stream) resize(window int) {
	s.conn.pool.lending.Lock()
	defer s.conn.pool.lending.Unlock()
	// None takes more than half of what is left, so a latecomer finds some.
	if change := min(max(window, s.least), maxWindow) - s.window; !s.closed && 2*change <= feedBudget-s.conn.pool.lent {
		s.window, s.owed, s.conn.pool.lent = s.window+change, s.owed+change, s.conn.pool.lent+change
	}
}

// takeBack is given credit that the server will not use.
func (s *Stream) takeBack(credit int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owed += credit
	s.resize(s.window - max(s.owed, 0))
}

// receive is lent a batch. Small batches are joined, so that what waits takes little more
// room than its credit, and a resolved timestamp alone takes none.
func (s *Stream) receive(changes []byte, resolved region.Timestamp, part bool) {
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
	if r.sealed, s.inParts = part || s.inParts, part; resolved != 0 && s.firstResolved == 0 {
		r.sealed, s.firstResolved, s.answered = true, resolved, time.Now()
	}
	if !s.accepted {
		s.roundTrip = min(time.Since(s.granted), dialTimeout)
	}
	s.accepted, s.unread = true, s.unread+len(changes)
	pressing := r.sealed || s.unread >= s.window/4
	s.mu.Unlock()
	s.arrived(pressing)
}

// fail ends the stream after what it has received.
func (s *Stream) fail(err error) {
	defer s.arrived(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
}

// State reports whether the server has accepted the request. It gives an error only once all that came has been read.
func (s *Stream) State() (accepted bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first != nil {
		return true, nil
	}
	return s.accepted, s.err
}

// Answer returns the first resolved timestamp and when it came, or 0 until then.
func (s *Stream) Answer() (region.Timestamp, time.Time, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.firstResolved, s.answered, s.err
}

// Read returns the next message, if one has come. It is valid until the next call.
func (s *Stream) Read() (feedwire.Message, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reading != nil {
		s.grant(len(s.reading.data))
		s.reading.recycle()
	}
	r := s.first
	if s.reading = r; r == nil {
		s.waited = true
		return feedwire.Message{}, false
	}
	if s.first, s.unread = r.next, s.unread-len(r.data); s.first == nil {
		s.last = nil
	}
	return feedwire.Message{Changes: r.data, Resolved: r.resolved, Part: r.part}, true
}

// grant gives back the credit that has been read, and fits the window to the subscriber's pace. The caller holds mu.
func (s *Stream) grant(read int) {
	if s.owed += read; s.owed < s.window/2 {
		return
	}
	switch taken := time.Since(s.granted) - s.roundTrip; {
	case taken < quickGrant && s.waited:
		s.resize(2 * s.window)
	case taken > slowGrant:
		s.resize(s.window - s.window/2)
	}
	if s.owed > 0 {
		s.conn.grant(s.id, s.owed)
	}
	s.owed, s.granted, s.waited = 0, time.Now(), false
}
