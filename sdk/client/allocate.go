package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// AllocateIDs reserves the region IDs from first to first+count-1, which no one else ever gets.
// While callers ask for over a billion a second, the largest calls wait, and may get ErrOverloaded.
func (c *Client) AllocateIDs(ctx context.Context, count uint64) (first uint64, err error) {
	return c.ids.await(ctx, count)
}

// Timestamp returns a timestamp above every one that was handed out before the call began.
func (c *Client) Timestamp(ctx context.Context) (region.Timestamp, error) {
	return c.Timestamps(ctx, 1)
}

// Timestamps is Timestamp for the count timestamps that start at first. While callers ask for
// more than 2^18 a millisecond, the largest calls wait, and may get ErrOverloaded.
func (c *Client) Timestamps(ctx context.Context, count uint64) (first region.Timestamp, err error) {
	n, err := c.timestamps.await(ctx, count)
	c.given.note(region.Timestamp(n))
	return region.Timestamp(n), err
}

// allocator asks for numbers on behalf of many callers in one message. A caller never joins a
// request that has already left, which could have been answered before its call began.
type allocator struct {
	lane  *lane
	op    wire.Op
	most  uint64
	start time.Time
	// token names this client in its registrations. Once one has succeeded it is the session, which goes with each request.
	token   uint64
	session atomic.Uint64
	// marked says that the client has registered a folder, so that each request carries a mark too.
	marked atomic.Bool

	mu      sync.Mutex
	waiting []*allocation
	// callers adds up those of waiting.
	callers  int
	inFlight bool
}

const (
	// deadlineShare is the part of the timeout by which the callers of one request may have begun apart. All have the last one's deadline.
	deadlineShare = 32
	// Waiting for a context as well doubles what a caller costs, so those in a crowd do not for this long.
	crowdPatience = 5 * time.Millisecond
)

// allocation is one request, which its callers share. The allocator's lock guards it until it is sent.
type allocation struct {
	call
	// opened and lastJoined count from the allocator's start.
	opened, lastJoined time.Duration
	callers            int
	total              uint64
	mark               region.Mark

	// answered is closed once first or err is set.
	answered chan struct{}
	first    uint64
	err      error
	// crowd is nil until it has had over fewWaiters callers. It is closed after crowdPatience, or by rouse.
	crowd <-chan struct{}
	rouse context.CancelFunc
	// parties counts, once it is sent, the callers that have yet to return, and the answer until it has come.
	parties atomic.Int32
}

// crowded says that the next request is to wait until this one's callers have all woken. Those that call again can then
// share it, where the first of them would have kept the others waiting for a round trip.
func (r *allocation) crowded() bool { return r.crowd != nil }

func newIDAllocator(l *lane) *allocator {
	return &allocator{lane: l, start: time.Now(), op: wire.OpIDs, most: region.MaxIDs}
}

func newTimestampAllocator(l *lane) *allocator {
	return &allocator{lane: l, start: time.Now(), op: wire.OpTimestamps, most: region.MaxTimestamps, token: newToken()}
}

func (a *allocator) await(ctx context.Context, count uint64) (uint64, error) {
	if count == 0 || count > a.most {
		return 0, refusal.Invalid.Because("the count must be from 1 to %d, not %d", a.most, count)
	}
	return a.join(ctx, count, region.Mark{})
}

func (a *allocator) awaitMark(ctx context.Context, count uint64, mark region.Mark) (uint64, error) {
	if !a.marked.Load() {
		return 0, refusal.Invalid.Because("only a client that has called RegisterFolder has marks to give")
	}
	return a.join(ctx, count, mark)
}

func (a *allocator) join(ctx context.Context, count uint64, mark region.Mark) (uint64, error) {
	if ctx.Err() != nil {
		return 0, a.lane.gaveUp(ctx)
	}
	mine := a.board(count, mark)
	r := mine.allocation
	if r == nil {
		return 0, errTooManyCalls
	}
	if mine.sends {
		a.sendNext()
	}
	if mine.inCrowd {
		<-r.crowd
	}
	if !r.await(ctx) {
		if !a.withdraw(r) {
			a.leave(r)
		}
		return 0, a.lane.gaveUp(ctx)
	}
	a.leave(r)
	switch {
	case r.err != nil:
		return 0, r.err
	case r.first == 0 && count > 0:
		return 0, ErrClusterClosed // It takes the mark, and hands out nothing.
	default:
		return r.first + mine.offset, nil
	}
}

// await reports whether the answer came before ctx ended.
func (r *allocation) await(ctx context.Context) bool {
	select {
	case <-r.answered:
		return true
	default:
	}
	select {
	case <-r.answered:
		return true
	case <-ctx.Done():
		return false
	}
}

// seat is a caller's place in a request.
type seat struct {
	*allocation
	offset uint64
	// sends says that the allocator was idle.
	sends, inCrowd bool
}

// board adds a caller to a request that has yet to leave, unless too many wait.
func (a *allocator) board(count uint64, mark region.Mark) seat {
	now := time.Since(a.start)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.callers >= maxCalls {
		return seat{}
	}
	var r *allocation
	if len(a.waiting) > 0 {
		r = a.waiting[len(a.waiting)-1]
	}
	if r == nil || r.total+count > a.most || now-r.opened > a.lane.timeout/deadlineShare {
		r = &allocation{opened: now, answered: make(chan struct{})}
		a.waiting = append(a.waiting, r)
	}
	if mark.Compare(r.mark) > 0 {
		r.mark = mark
	}
	if r.callers == fewWaiters && !r.crowded() {
		patient, rouse := context.WithTimeout(context.Background(), crowdPatience)
		r.crowd, r.rouse = patient.Done(), rouse
	}
	mine := seat{allocation: r, offset: r.total, sends: !a.inFlight, inCrowd: r.crowded()}
	r.total, r.callers, r.lastJoined = r.total+count, r.callers+1, max(r.lastJoined, now)
	a.callers, a.inFlight = a.callers+1, true
	return mine
}

// withdraw takes a caller off a request, and reports false if that has left. One with no callers is dropped.
func (a *allocator) withdraw(r *allocation) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.Index(a.waiting, r)
	if i < 0 {
		return false
	}
	if a.callers, r.callers = a.callers-1, r.callers-1; r.callers == 0 {
		a.waiting = slices.Delete(a.waiting, i, i+1)
	}
	return true
}

func (a *allocator) leave(r *allocation) {
	if r.crowded() && r.parties.Add(-1) == 0 {
		a.sendNext()
	}
}

func (a *allocator) sendNext() {
	r := a.take()
	if r == nil {
		return
	}
	r.deadline = a.start.Add(r.lastJoined).Add(a.lane.timeout)
	r.ctx, r.op, r.body = a.lane.life, a.op, wire.AppendUints(nil, r.total)
	session := a.session.Load()
	if session != 0 {
		r.body = wire.AppendUints(r.body, session)
	}
	if a.marked.Load() {
		r.body = wire.AppendUints(r.body, r.mark.Registration, r.mark.Saves)
	}
	r.done = func(body []byte, err error) {
		if session == 0 { // A store has more to do than wait.
			poll.Main.Awaited()
		}
		d := wire.Decode(body)
		if r.first, r.err = d.Uint(), err; err == nil {
			r.err = refusal.Unavailable.If(d.Err())
		}
		if r.crowded() {
			close(r.answered)
			go r.rouse() // Waking them all would hold up other clients' answers.
			a.leave(r)
		} else {
			a.sendNext()
			close(r.answered)
		}
	}
	a.lane.add(&r.call)
}

// take removes the next request. If there is none, the allocator is idle.
func (a *allocator) take() (r *allocation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inFlight = len(a.waiting) > 0; a.inFlight {
		r = a.waiting[0]
		a.waiting, a.callers = slices.Delete(a.waiting, 0, 1), a.callers-r.callers
		r.parties.Store(int32(r.callers) + 1)
	}
	return r
}
