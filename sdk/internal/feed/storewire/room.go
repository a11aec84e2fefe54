package storewire

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Room is the memory that a feed server has for an answer. A store gives one change however little it is asked
// for, so only the answer's length says what it takes. The zero value is room for any.
type Room struct {
	// Bytes is the longest answer that may be received without a call of Grow.
	Bytes int
	// Grow makes room before a longer one is received, and may wait. It is called again if the scan is made
	// again. It fails only if ctx has ended, so it refuses an answer by ending that of the whole scan.
	Grow func(ctx context.Context, length int) error
	// Release gives back what Grow took, while a store is slow to send. It is set if Grow is.
	Release func()
}

// Fit returns once there is room for an answer of this length.
func (r Room) Fit(ctx context.Context, length int) error {
	if r.Grow == nil || length <= r.Bytes {
		return nil
	}
	return r.Grow(ctx, length)
}

// ShortBytes is the longest frame that a feed server receives from a store's stream without charging it.
const ShortBytes = 128 << 10

// Pool is memory for long frames, which is given in turn. A frame that is longer than the pool takes it all.
type Pool struct {
	size int64
	left *semaphore.Weighted
}

// NewPool returns a pool of size bytes.
func NewPool(size int64) *Pool { return &Pool{size, semaphore.NewWeighted(size)} }

// Charge is what one frame at a time has of some pools. The caller must Release it.
type Charge struct {
	// Pools are taken from in order, so a holder's own share comes before that of all.
	Pools  []*Pool
	taken  int
	length int64
}

// Room returns room for so many bytes, which grows by the charge.
func (c *Charge) Room(bytes int) Room { return Room{Bytes: bytes, Grow: c.Grow, Release: c.Release} }

// Grow is a Room's. It waits for the memory for a frame, in place of the last one's.
func (c *Charge) Grow(ctx context.Context, length int) error {
	c.Release()
	for c.length = int64(length); c.taken < len(c.Pools); c.taken++ {
		pool := c.Pools[c.taken]
		if err := pool.left.Acquire(ctx, min(c.length, pool.size)); err != nil {
			return err
		}
	}
	return nil
}

// Release gives back whatever is held.
func (c *Charge) Release() { c.Keep(0) }

// Keep gives back what is held of all but the first so many pools.
func (c *Charge) Keep(pools int) {
	for ; c.taken > pools; c.taken-- {
		pool := c.Pools[c.taken-1]
		pool.left.Release(min(c.length, pool.size))
	}
}
