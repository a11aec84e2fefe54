package relay

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// hub shares the connections to each store among the servers that follow it through this relay.
//
// A follower takes the first of a store's streams that leaves it no gap, and opens another if there is none. So the
// first is live, and the rest are catching up with it. While all of a stream's followers are behind, it waits its turn for room in their
// queues, and the backlog stays in the stores, in all of them alike. Otherwise one whose queue is full drops out, and looks for a stream again.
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
	// news is raised when its followers change, or one is given room.
	news wake.Signal
	// catchUps, unless it is nil, is those of which it holds one. It belongs to the stream's goroutine.
	catchUps *semaphore.Weighted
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
	f.peer.out.follows.Add(1)
	defer f.peer.out.follows.Add(-1)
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

// place gives f a stream, once its peer has room. One that is opened beside another takes one of the peer's catchUps.
func (h *hub) place(ctx context.Context, src *source, f *follower) error {
	room := f.peer.out.await(&ticket{follow: f.id, limit: f.peer.catchUpLimit(), news: wake.NewSignal()})
	select {
	case <-room.news:
	case <-ctx.Done():
		f.peer.out.withdraw(room)
		return ctx.Err()
	}
	src.mu.Lock()
	if len(src.streams) == 0 {
		h.open(src, f.at, nil)
	}
	joined := f.join(src.streams)
	src.mu.Unlock()
	if joined {
		return nil
	}
	if err := f.peer.catchUps.Acquire(ctx, 1); err != nil {
		return err
	}
	src.mu.Lock()
	defer src.mu.Unlock()
	if f.join(src.streams) {
		f.peer.catchUps.Release(1)
	} else {
		f.moveTo(h.open(src, f.at, f.peer.catchUps))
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
		s.news.Raise()
	}
	if f.stream = next; next != nil {
		next.followers = append(next.followers, f)
		next.news.Raise()
	}
}

func (f *follower) drop(why error) {
	f.moveTo(nil)
	f.dropped <- why
}

func (h *hub) open(src *source, from storewire.Cursor, catchUps *semaphore.Weighted) *stream {
	ctx, stop := context.WithCancel(context.Background())
	s := &stream{source: src, stop: stop, at: from, catchUps: catchUps, news: wake.NewSignal()}
	src.streams = append(src.streams, s)
	h.running.Go(func() {
		defer s.endTurn()
		s.end(s.run(ctx, h, from))
	})
	return s
}

// endTurn gives up the stream's place among those that catch up, and returns what it was taken from, or nil.
func (s *stream) endTurn() (catchUps *semaphore.Weighted) {
	if catchUps, s.catchUps = s.catchUps, nil; catchUps != nil {
		catchUps.Release(1)
	}
	return catchUps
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
func (s *stream) run(ctx context.Context, h *hub, from storewire.Cursor) error {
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
		waiting, err := s.broadcast(batch)
		if len(waiting) > 0 {
			late.Stop()
			catchUps := s.endTurn()
			s.await(lent, h.timeouts.Hedge, waiting)
			if catchUps != nil && !last && !s.isLive() && catchUps.Acquire(lent, 1) == nil {
				s.catchUps = catchUps
			}
			if lent.Err() != nil {
				s.end(nil)
			}
			late.Reset(h.timeouts.Hedge)
		}
		if last {
			late.Reset(h.timeouts.Hedge)
			received.Store(0)
			s.endTurn()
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

// waiter is a follower whose part of a batch is in its peer's line.
type waiter struct {
	*follower
	*ticket
}

// broadcast sends each follower its part of a batch. It returns those that have no room, which must be given to await.
func (s *stream) broadcast(batch *storewire.Batch) (waiting []waiter, err error) {
	cut := cutters.Get().(*cutter)
	defer cut.recycle()
	cut.Reset(batch.Events)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.followers) == 0 {
		return nil, context.Canceled
	}
	limit := s.followers[0].peer.liveLimit()
	if s.streams[0] != s {
		limit = s.followers[0].peer.catchUpLimit()
	}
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
		if err != nil {
			return waiting, err
		}
		if f.peer.out.offer(limit, f.id, frame...) {
			if f.at = to; len(batch.Events) > tickBytes {
				f.peer.out.urgent.Raise()
			}
			continue
		}
		frame = append([][]byte{bytes.Clone(frame[0])}, frame[1:]...) // Only the events outlast the cutter.
		waiting = append(waiting, waiter{f, f.peer.out.await(&ticket{follow: f.id, frame: frame, limit: f.peer.catchUpLimit(), news: s.news})})
	}
	s.at = to
	if len(waiting) == 0 {
		s.moveUp()
	}
	return waiting, nil
}

// moveUp has the followers that have caught up with an earlier stream take that.
func (s *stream) moveUp() {
	for _, f := range s.followers {
		f.join(s.streams[:slices.Index(s.streams, s)])
	}
}

// await gives the waiters as long as mayWait allows, and drops those that still have no room.
func (s *stream) await(lent context.Context, patience time.Duration, waiting []waiter) {
	began := time.Now()
	for wait := s.mayWait(began, patience, waiting); wait > 0 && s.news.Wait(lent, wait); {
		wait = s.mayWait(began, patience, waiting)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range waiting {
		if w.peer.out.withdraw(w.ticket) {
			w.at = s.at
		} else if w.stream == s {
			w.drop(nil)
		}
	}
	s.moveUp()
}

// mayWait returns how much longer the stream may wait for room: until some follower that does not wait has
// kept up for patience. A peer that keeps up is never held, and those that are all behind share one connection.
func (s *stream) mayWait(began time.Time, patience time.Duration, waiting []waiter) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait, some := patience, false
	for _, f := range s.followers {
		if slices.ContainsFunc(waiting, func(w waiter) bool { return w.follower == f && !w.admitted.Load() }) {
			some = true
		} else {
			wait = min(wait, patience-f.peer.out.keptUpFor(began))
		}
	}
	if !some {
		return 0
	}
	return wait
}
