package client

import (
	"context"
	"errors"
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
	for err != nil {
		recovered, resume := errors.AsType[recoveredError](err)
		if !resume {
			return 0, err
		}
		if err = c.resumeStores(ctx, recovered.recovery); err == nil {
			n, err = c.timestamps.await(ctx, count)
		}
	}
	return region.Timestamp(n), c.confirmStores(ctx)
}

// allocator asks for numbers on behalf of many callers in one message. A caller never joins a
// request that has already left, which could have been answered before its call began.
type allocator struct {
	lane *lane
	op   wire.Op
	most uint64
	// registrar's session, once the client has registered a store, goes with each request for timestamps.
	registrar
	resumer
	// highest is the last number that it has been given.
	highest atomic.Uint64

	mu       sync.Mutex
	waiting  []*allocation
	inFlight bool
}

type allocation struct {
	ctx          context.Context
	count, first uint64
	done         chan error
}

func newIDAllocator(l *lane) *allocator {
	return &allocator{lane: l, op: wire.OpIDs, most: region.MaxIDs}
}

func newTimestampAllocator(l *lane) *allocator {
	return &allocator{lane: l, op: wire.OpTimestamps, most: region.MaxTimestamps, resumer: resumer{turn: make(chan struct{}, 1), stores: map[uint64]rankedStore{}}}
}

func (a *allocator) await(ctx context.Context, count uint64) (uint64, error) {
	if count == 0 || count > a.most {
		return 0, refusal.Invalid.Because("the count must be from 1 to %d, not %d", a.most, count)
	}
	// Its time runs from now, and not from when its request leaves.
	ctx, cancel := context.WithTimeout(ctx, a.lane.timeout)
	defer cancel()
	mine := &allocation{ctx: ctx, count: count, done: make(chan error, 1)}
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
	a.lane.start(a.lane.life, a.op, request, func(body []byte, err error) {
		d := wire.Decode(body)
		next := d.Uint()
		if d.More() {
			d.Uint()
			a.confirmable.Store(true)
		}
		if err == nil {
			err = refusal.Unavailable.If(d.Err())
		}
		if err == nil {
			a.highest.Store(max(a.highest.Load(), next+total-1))
		}
		err = a.checkRecovery(&d, err)
		for _, w := range batch {
			if err == nil {
				w.first, next = next, next+w.count
			}
			w.done <- err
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
