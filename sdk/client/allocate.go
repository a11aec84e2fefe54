package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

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
	return region.Timestamp(n), err
}

// allocator asks for numbers on behalf of many callers in one message. A caller never joins a
// request that has already left, which could have been answered before its call began.
type allocator struct {
	lane *lane
	op   wire.Op
	most uint64
	// token names this client in its registrations. Once one has succeeded it is the session, which goes with each request.
	token   uint64
	session atomic.Uint64
	// marked says that the client has registered a folder, so that each request carries a mark too.
	marked atomic.Bool

	mu       sync.Mutex
	waiting  []*allocation
	inFlight bool
}

type allocation struct {
	ctx          context.Context
	count, first uint64
	mark         region.Mark
	done         chan error
}

func newIDAllocator(l *lane) *allocator {
	return &allocator{lane: l, op: wire.OpIDs, most: region.MaxIDs}
}

func newTimestampAllocator(l *lane) *allocator {
	return &allocator{lane: l, op: wire.OpTimestamps, most: region.MaxTimestamps, token: newToken()}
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
	// Its time runs from now, and not from when its request leaves.
	ctx, cancel := context.WithTimeout(ctx, a.lane.timeout)
	defer cancel()
	mine := &allocation{ctx: ctx, count: count, mark: mark, done: make(chan error, 1)}
	a.mu.Lock()
	if len(a.waiting) >= maxCalls {
		a.mu.Unlock()
		return 0, errTooManyCalls
	}
	a.waiting = append(a.waiting, mine)
	idle := !a.inFlight
	a.inFlight = true
	a.mu.Unlock()
	if idle {
		a.sendNext()
	}
	select {
	case err := <-mine.done:
		return mine.first, err
	case <-ctx.Done():
		return 0, a.lane.gaveUp(ctx)
	}
}

func (a *allocator) sendNext() {
	batch, total := a.take()
	if len(batch) == 0 {
		return
	}
	request := wire.AppendUints(nil, total)
	if session := a.session.Load(); session != 0 {
		request = wire.AppendUints(request, session)
	}
	if a.marked.Load() {
		mark := slices.MaxFunc(batch, func(a, b *allocation) int { return a.mark.Compare(b.mark) }).mark
		request = wire.AppendUints(request, mark.Registration, mark.Saves)
	}
	a.lane.start(a.lane.life, a.op, request, func(body []byte, err error) {
		d := wire.Decode(body)
		next := d.Uint()
		if err == nil {
			err = refusal.Unavailable.If(d.Err())
		}
		for _, w := range batch {
			switch {
			case err != nil:
				w.done <- err
			case next == 0 && w.count > 0:
				// A closed cluster takes the mark, and hands out nothing.
				w.done <- ErrClusterClosed
			default:
				w.first, next = next, next+w.count
				w.done <- nil
			}
		}
		a.sendNext()
	})
}

// take removes the callers that fit in one request. If there are none, the allocator is idle.
func (a *allocator) take() (batch []*allocation, total uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.waiting) > 0 && total+a.waiting[0].count <= a.most {
		if w := a.waiting[0]; w.ctx.Err() == nil {
			batch, total = append(batch, w), total+w.count
		}
		a.waiting = a.waiting[1:]
	}
	a.inFlight = len(batch) > 0
	return batch, total
}
