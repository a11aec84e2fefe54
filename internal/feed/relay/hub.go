package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// hub shares the connections to each store among the servers that follow it through this relay.
//
// A follower takes the first of a store's streams that leaves it no gap, and opens another if there is none. So the
// first is live, and the rest are catching up with it. A stream goes at the pace of its quickest follower. One whose
// queue is full drops out, and looks for a stream again once it has room.
type hub struct {
	stores   Stores
	timeouts timeouts.Set
	witness  func(store uint64, events []byte)
	running  sync.WaitGroup

	mu      sync.Mutex
	sources map[uint64]*source
}

// source is a store that has followers.
type source struct {
	store uint64
	// users counts them, under the hub's lock.
	users int
	// mu guards the streams, and their followers.
	mu      sync.Mutex
	streams []*stream
}

// stream is one connection to a store.
type stream struct {
	*source
	stop      context.CancelFunc
	at        storewire.Cursor
	followers []*follower
}

// follower is one peer's interest in one store.
type follower struct {
	peer   *peer
	id     uint32
	at     storewire.Cursor
	stream *stream
	// dropped says that it has lost its stream: with nil, if it should look for another.
	dropped chan error
}

// follow sends the store's events to f until ctx ends or the store is lost.
func (h *hub) follow(ctx context.Context, store uint64, f *follower) (err error) {
	src := h.use(store, 1)
	defer h.use(store, -1)
	for err == nil {
		if err = h.place(ctx, src, f); err != nil {
			break
		}
		select {
		case err = <-f.dropped:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	src.mu.Lock()
	defer src.mu.Unlock()
	f.moveTo(nil)
	return err
}

func (h *hub) use(store uint64, users int) *source {
	h.mu.Lock()
	defer h.mu.Unlock()
	src := h.sources[store]
	if src == nil {
		src = &source{store: store}
		h.sources[store] = src
	}
	if src.users += users; src.users == 0 {
		delete(h.sources, store)
	}
	return src
}

// relayed returns how many stores this relay is connected to, or connecting.
func (h *hub) relayed() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.sources)
}

// place gives f a stream. One that is opened beside another takes one of the peer's catchUps, until it has caught up.
func (h *hub) place(ctx context.Context, src *source, f *follower) error {
	select {
	case <-f.peer.out.room(f.peer.catchUpLimit()):
	case <-ctx.Done():
		return ctx.Err()
	}
	src.mu.Lock()
	if len(src.streams) == 0 {
		h.open(src, f.at, func() {})
	}
	joined := f.join(src.streams)
	src.mu.Unlock()
	if joined {
		return nil
	}
	if err := f.peer.catchUps.Acquire(ctx, 1); err != nil {
		return err
	}
	caughtUp := sync.OnceFunc(func() { f.peer.catchUps.Release(1) })
	src.mu.Lock()
	defer src.mu.Unlock()
	if f.join(src.streams) {
		caughtUp()
	} else {
		f.moveTo(h.open(src, f.at, caughtUp))
	}
	return nil
}

// join moves f to the first of some streams that leaves it no gap, and reports whether there is one.
func (f *follower) join(streams []*stream) bool {
	first := slices.IndexFunc(streams, func(s *stream) bool {
		return f.at == storewire.Cursor{} || f.at.Run == s.at.Run && f.at.Position >= s.at.Position
	})
	if first >= 0 {
		f.moveTo(streams[first])
	}
	return first >= 0
}

// moveTo gives f another stream, or none. The one that it leaves ends with its last follower.
func (f *follower) moveTo(next *stream) {
	if s := f.stream; s != nil {
		// Its caller may be going through the followers.
		if s.followers = slices.DeleteFunc(slices.Clone(s.followers), func(other *follower) bool { return other == f }); len(s.followers) == 0 {
			s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == s })
			s.stop()
		}
	}
	if f.stream = next; next != nil {
		next.followers = append(next.followers, f)
	}
}

func (f *follower) drop(why error) {
	f.moveTo(nil)
	f.dropped <- why
}

func (h *hub) open(src *source, from storewire.Cursor, caughtUp func()) *stream {
	ctx, stop := context.WithCancel(context.Background())
	s := &stream{source: src, stop: stop, at: from}
	src.streams = append(src.streams, s)
	h.running.Go(func() {
		defer caughtUp()
		s.end(s.run(ctx, h, from, caughtUp))
	})
	return s
}

func (s *stream) end(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.followers {
		f.drop(why)
	}
}

// run passes the store's batches on. After each hedge timeout in which it has never had all that the store has sent,
// it tells its followers how much did come. They could not tell a slow way from a backlog of their own.
func (s *stream) run(ctx context.Context, h *hub, from storewire.Cursor, caughtUp func()) error {
	var received atomic.Uint64
	late := time.NewTicker(h.timeouts.Hedge)
	defer late.Stop()
	h.running.Go(func() {
		for {
			select {
			case <-late.C:
				s.warn(received.Swap(0))
			case <-ctx.Done():
				return
			}
		}
	})
	return h.stores.Stream(ctx, s.store, from, &received, func(lent context.Context, batch *storewire.Batch, last bool) error {
		if s.isLive() {
			h.witness(s.store, batch.Events)
		}
		room, err := s.broadcast(batch)
		for ; room != nil; room, err = s.broadcast(batch) {
			late.Reset(h.timeouts.Hedge)
			select {
			case <-room:
			case <-time.After(beat.Every): // Another follower may have room by then.
			case <-lent.Done():
				s.end(nil)
			}
		}
		if last {
			late.Reset(h.timeouts.Hedge)
			received.Store(0)
			caughtUp()
		}
		return err
	})
}

func (s *stream) isLive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Index(s.streams, s) == 0
}

func (s *stream) warn(received uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.followers {
		f.peer.out.put(wire.AppendFrame(nil, f.id, opLate, wire.AppendUints(nil, received)))
	}
}

// broadcast sends each follower its part of a batch. If none has room it does nothing, and returns when to try again.
func (s *stream) broadcast(batch *storewire.Batch) (room <-chan struct{}, err error) {
	cut := cutters.Get().(*cutter)
	defer cut.recycle()
	cut.Reset(batch.Events)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.followers) == 0 {
		return nil, context.Canceled
	}
	before, limit := s.streams[:slices.Index(s.streams, s)], s.followers[0].peer.liveLimit()
	if len(before) > 0 {
		limit = s.followers[0].peer.catchUpLimit()
	}
	var unsent []*follower
	to := storewire.Cursor{Run: batch.Run, Position: batch.To}
	for _, f := range s.followers {
		if f.at.Run == to.Run && f.at.Position > to.Position {
			continue
		}
		// The store no longer has the stream's position, but may have this follower's.
		if f.at.Run == to.Run && f.at.Position < batch.From && f.at != s.at {
			f.drop(nil)
			continue
		}
		frame, err := cut.frame(f.id, *batch, f.peer.filter.Load())
		switch {
		case err != nil:
			return nil, err
		case f.peer.out.offer(limit, frame...):
			f.at = to
		default:
			unsent = append(unsent, f)
		}
	}
	if len(unsent) > 0 && len(unsent) == len(s.followers) {
		return unsent[0].peer.out.room(limit), nil
	}
	for _, f := range unsent {
		f.drop(nil)
	}
	s.at = to
	for _, f := range s.followers {
		f.join(before)
	}
	return nil, nil
}
