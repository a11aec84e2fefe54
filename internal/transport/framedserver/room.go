package framedserver

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/transport/security"
)

// A batch keeps its room for as long as its link takes to carry it. So one connection may hold or queue for only
// connectionRoom, and all that come from one host for the same stores for hostRoom. A longer batch takes a whole share.
const allRoom, hostRoom, connectionRoom = 32 << 20, 8 << 20, 2 << 20

// room is the memory for reading batches of one kind.
type room struct {
	mu sync.Mutex
	// shares has those that somebody holds or waits for.
	shares map[claimant]*share
}

// claimant is a connection, a host or, with no address, everybody.
type claimant struct {
	address string
	stores  security.Stores
	bytes   int64
}

type share struct {
	*semaphore.Weighted
	users int
}

// take waits for room for a sender's batch.
func (r *room) take(ctx context.Context, s *Sender, length int64) (release func(), err error) {
	host, _, _ := net.SplitHostPort(s.From)
	return r.takeOf(ctx, length, claimant{s.From, s.Caller.Stores, connectionRoom}, claimant{host, s.Caller.Stores, hostRoom}, claimant{bytes: allRoom})
}

// takeOf takes of each claimant's share in turn.
func (r *room) takeOf(ctx context.Context, length int64, claimants ...claimant) (release func(), err error) {
	if len(claimants) == 0 {
		return func() {}, nil
	}
	h := claimants[0]
	own, weight := r.use(h, 1), min(length, h.bytes)
	if err := own.Acquire(ctx, weight); err != nil {
		r.use(h, -1)
		return nil, err
	}
	giveBack := func() {
		own.Release(weight)
		r.use(h, -1)
	}
	rest, err := r.takeOf(ctx, length, claimants[1:]...)
	if err != nil {
		giveBack()
		return nil, err
	}
	return func() { rest(); giveBack() }, nil
}

func (r *room) use(h claimant, users int) *share {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.shares[h]
	if s == nil {
		s = &share{Weighted: semaphore.NewWeighted(h.bytes)}
		r.shares[h] = s
	}
	if s.users += users; s.users == 0 {
		delete(r.shares, h)
	}
	return s
}

func newRoom() *room { return &room{shares: map[claimant]*share{}} }
