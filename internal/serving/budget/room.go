package budget

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Room bounds memory that can be waited for, as a request's is before it is read. The zero Room is empty.
type Room struct {
	mu sync.Mutex
	// shares has those that somebody holds or waits for.
	shares map[Share]*share
}

// Share is the most that one holder may have of a Room, or queue for. Anything longer takes the whole share.
type Share struct {
	// Holder is comparable, and nil for everybody together.
	Holder any
	Bytes  int
}

type share struct {
	*semaphore.Weighted
	users int
}

// Take waits for bytes of each share in turn. With the narrowest first, no holder can fill the queue for a wider one.
func (r *Room) Take(ctx context.Context, bytes int, shares ...Share) (release func(), err error) {
	if len(shares) == 0 {
		return func() {}, nil
	}
	first := shares[0]
	own, weight := r.use(first, 1), int64(min(bytes, first.Bytes))
	// Room that is free is given though ctx has ended, since a stall of the server can use up a deadline.
	if err := own.Acquire(ctx, weight); err != nil && !own.TryAcquire(weight) {
		r.use(first, -1)
		return nil, err
	}
	giveBack := func() {
		own.Release(weight)
		r.use(first, -1)
	}
	rest, err := r.Take(ctx, bytes, shares[1:]...)
	if err != nil {
		giveBack()
		return nil, err
	}
	return func() { rest(); giveBack() }, nil
}

func (r *Room) use(of Share, users int) *share {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shares == nil {
		r.shares = map[Share]*share{}
	}
	s := r.shares[of]
	if s == nil {
		s = &share{Weighted: semaphore.NewWeighted(int64(of.Bytes))}
		r.shares[of] = s
	}
	if s.users += users; s.users == 0 {
		delete(r.shares, of)
	}
	return s
}

// Short reports whether somebody waits for a share.
func (r *Room) Short(of Share) bool {
	defer r.use(of, -1)
	return !r.use(of, 1).TryAcquire(0)
}
