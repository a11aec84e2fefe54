package framedserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/serving/budget"
)

// spareRoom is for the batches that find allRoom taken. Each may have half of what is left of it, so
// however many slow senders there are, they leave room for a batch half as long as their shortest.
const spareRoom = 16 << 20

// room is the memory for the batches that are being read. allRoom is given in order, so the longest get their turn.
type room struct {
	shares budget.Room

	mu           sync.Mutex
	taken, spare int
	waiting      []*place
	// waitedAt is when some batch was last seen to wait.
	waitedAt time.Time
}

// place is one batch's. given is closed once it counts in one of the room's totals.
type place struct {
	bytes int
	in    *int
	given chan struct{}
}

// take waits for the sender's shares, and then for a place.
func (r *room) take(ctx context.Context, bytes int, shares ...budget.Share) (release func(), err error) {
	giveBack, err := r.shares.Take(ctx, bytes, shares...)
	if err != nil {
		return nil, err
	}
	own := &place{bytes: min(bytes, allRoom), given: make(chan struct{})}
	r.change(func() { r.waiting = append(r.waiting, own) })
	release = func() {
		r.change(func() { r.leave(own) })
		giveBack()
	}
	select {
	case <-own.given:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// wanted reports whether a batch has just waited for a place.
func (r *room) wanted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.waiting) > 0 || time.Since(r.waitedAt) <= lateCheck
}

func (r *room) leave(own *place) {
	if own.in != nil {
		*own.in -= own.bytes
	} else {
		r.waiting = slices.DeleteFunc(r.waiting, func(p *place) bool { return p == own })
	}
}

// change calls apply under the lock, and then gives out the places that there are.
func (r *room) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) > 0 {
		r.waitedAt = time.Now()
	}
	apply()
	left := r.waiting[:0]
	for _, p := range r.waiting {
		switch {
		case len(left) == 0 && r.taken+p.bytes <= allRoom:
			p.in = &r.taken
		case r.spare+2*p.bytes <= spareRoom:
			p.in = &r.spare
		default:
			left = append(left, p)
			continue
		}
		*p.in += p.bytes
		close(p.given)
	}
	r.waiting = left
}
