package capture

import (
	"context"
	"errors"
	"sync"

	"quarry.example/quarry/internal/feed/storewire"
)

var (
	errNoRoom   = errors.New("the reader's memory is short")
	errTooEarly = errors.New("the answer is too long to be read ahead")
	errNoPlace  = errors.New("too many of the store's long answers are waiting")
)

// call is one scan of a fetch. Its answer is charged before it is received.
type call struct {
	*Reader
	*visit
	// head says that the fetch waits for it, and alone that it has no other, and holds nothing else.
	// most is the longest answer that is taken otherwise.
	head, alone bool
	most        int
	// reserved is what it holds of the reader's memory, long of that for long answers, and placed says that it has
	// one of the store's places for those.
	reserved, long int
	placed         bool
	// answered gives back what was allowed for an answer that had yet to come.
	answered func()

	answer *storewire.Answer
	failed error
}

// run makes the scan, and leaves reserved what the answer holds.
func (c *call) run(ctx context.Context) {
	allowed := c.reserved
	c.answered = sync.OnceFunc(func() { c.settle(c.share, allowed) })
	defer c.answered()
	if c.answer, c.failed = c.ask(ctx); errors.Is(c.failed, errNoPlace) {
		if c.failed = c.share.longs.Acquire(ctx, 1); c.failed == nil {
			c.placed = true
			c.answer, c.failed = c.ask(ctx)
		}
	}
	if c.placed {
		c.share.longs.Release(1)
	}
	used := 0
	for i := 0; c.failed == nil && i < len(c.answer.Parts); i++ {
		used += len(c.answer.Parts[i].Changes)
	}
	if c.keep(min(used, c.reserved)); used == 0 {
		c.dropLong()
	}
}

func (c *call) ask(ctx context.Context) (*storewire.Answer, error) {
	if err := c.share.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.share.slots.Release(1)
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	// An answer names the ranges again, and regionBytes has paid for that.
	slack, excess := 2*leastBytes+c.keyBytes+partBytes*len(c.request.Ranges), 0
	room := storewire.Room{Bytes: c.reserved + slack, Release: c.release, Grow: func(waiting context.Context, length int) error {
		excess = length
		err := c.grow(waiting, length)
		if err != nil && waiting.Err() == nil {
			refuse(err)
		}
		return err
	}}
	answer, err := ask(ctx, c.routes, c.retention, c.store, &c.request, room)
	if err == nil || excess > 0 {
		c.share.lastExcess.Store(int64(excess))
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return answer, err
}

// grow makes room for an answer that is longer than was asked for.
func (c *call) grow(ctx context.Context, length int) error {
	switch c.answered(); {
	case length <= max(c.reserved, c.long):
		return nil
	case !c.head && length > c.most:
		return errTooEarly
	case length > longAnswerBytes:
		return c.growLong(ctx, length)
	case c.reserve(length - c.reserved):
	case c.head && c.longMemory.TryAcquire(int64(length)):
		// Reads that wait for a sick store may have filled the rest, and are slow to notice that it is wanted.
		c.release()
		c.long = length
		return nil
	case !c.alone:
		return errNoRoom
	default:
		c.keep(0)
		c.stopped.Add(1)
		defer c.stopped.Add(-1)
		if err := c.memory.Acquire(ctx, int64(length)); err != nil {
			return err
		}
	}
	c.reserved = length
	return nil
}

// growLong waits its turn for the memory for long answers. Meanwhile the store holds the answer, and one of
// its slots is taken, so only a few wait thus. The others hang up, and ask again when they have a place.
func (c *call) growLong(ctx context.Context, length int) error {
	c.release()
	if c.placed = c.placed || c.share.longs.TryAcquire(1); !c.placed {
		return errNoPlace
	}
	c.longWaiters.Add(1)
	defer c.longWaiters.Add(-1)
	if err := c.longMemory.Acquire(ctx, int64(length)); err != nil {
		return err
	}
	c.long = length
	return nil
}

func (c *call) release() {
	c.keep(0)
	c.dropLong()
}

// keep gives back all but this much of what is reserved.
func (c *call) keep(bytes int) {
	c.memory.Release(int64(c.reserved - bytes))
	c.reserved = bytes
}

func (c *call) dropLong() {
	c.longMemory.Release(int64(c.long))
	c.long = 0
}
