package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// arrivingBytes is for the long batches of all live streams, while they arrive.
const arrivingBytes = 32 << 20

var errCaughtUp = errors.New("the follower has joined the live stream")

// hub shares one live stream from each store among the servers that follow it through this relay.
//
// A live stream waits for nobody. A follower that is behind it, or whose queue is full, reads from the
// store's ring on a connection of its own, at its own pace, and joins again once it has caught up.
type hub struct {
	stores   Stores
	timeouts timeouts.Set
	arriving *storewire.Pool
	running  sync.WaitGroup

	mu      sync.Mutex
	streams map[uint64]*stream
}

// stream is a store's live events.
type stream struct {
	store uint64
	stop  context.CancelCauseFunc
	// heard is closed by the first batch, and life ends with the store's failure.
	heard chan struct{}
	life  context.Context

	mu sync.Mutex
	at storewire.Cursor
	// followers says of each whether it is joined. They come and go under the hub's lock too.
	followers map[*follower]bool
	silent    bool
}

// follower is one peer's interest in one store.
type follower struct {
	peer *peer
	id   uint32
	// at belongs to the stream while the follower is joined.
	at      storewire.Cursor
	evicted wake.Signal
}

// scratch is space for one batch.
type scratch struct{ events, frame []byte }

// follow sends the store's events to f until ctx ends or the store is lost.
func (h *hub) follow(ctx context.Context, store uint64, f *follower) error {
	s := h.acquire(store, f)
	defer h.release(s, f)
	for next := (<-chan struct{})(s.heard); ; next = f.evicted {
		select {
		case <-next:
		case <-s.life.Done():
			return context.Cause(s.life)
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := f.peer.out.awaitRoom(ctx, f.peer.catchUpLimit()); err != nil {
			return err
		}
		if s.join(f) {
			continue
		}
		if err := h.catchUp(ctx, s, f); !errors.Is(err, errCaughtUp) {
			return err
		}
	}
}

func (h *hub) catchUp(ctx context.Context, s *stream, f *follower) error {
	if err := f.peer.catchUps.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.peer.catchUps.Release(1)
	var space scratch
	return h.stores.FollowWithin(ctx, s.store, f.at, []*storewire.Pool{f.peer.arriving}, nil, func(batch *storewire.Batch) error {
		for {
			sent, err := f.send(batch, &space, f.peer.catchUpLimit())
			if err == nil && !sent {
				err = f.peer.out.awaitRoom(ctx, f.peer.catchUpLimit())
			}
			switch {
			case err != nil:
				return err
			case sent && s.join(f):
				return errCaughtUp
			case sent:
				return nil
			}
		}
	})
}

func (h *hub) acquire(store uint64, f *follower) *stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.streams[store]
	if s == nil || s.life.Err() != nil {
		s = &stream{store: store, heard: make(chan struct{}), followers: map[*follower]bool{}}
		s.life, s.stop = context.WithCancelCause(context.Background())
		h.streams[store] = s
		h.running.Go(func() { s.stop(s.run(h)) })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.followers[f] = false; s.silent {
		f.warn()
	}
	return s
}

func (h *hub) release(s *stream, f *follower) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.followers, f); len(s.followers) > 0 {
		return
	}
	if h.streams[s.store] == s {
		delete(h.streams, s.store)
	}
	s.stop(nil)
}

// liveStreams returns how many stores this relay is connected to, or connecting.
func (h *hub) liveStreams() (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.streams {
		if s.life.Err() == nil {
			count++
		}
	}
	return count
}

func (s *stream) run(h *hub) error {
	var space scratch
	hear := sync.OnceFunc(func() { close(s.heard) })
	watchdog := time.AfterFunc(h.timeouts.Hedge, s.warn)
	defer watchdog.Stop()
	// A long batch that is arriving is no silence: other relays would fetch it again, over the same narrow link. But
	// if such batches take most of the time, this relay's way may be the slow one. They use up grace, and others restore it.
	last, grace := time.Now(), h.timeouts.Failure
	heard := func() {
		if time.Since(last) < grace {
			watchdog.Reset(h.timeouts.Hedge)
		}
	}
	return h.stores.FollowWithin(s.life, s.store, storewire.Cursor{}, []*storewire.Pool{h.arriving}, heard, func(batch *storewire.Batch) error {
		defer hear()
		watchdog.Reset(h.timeouts.Hedge)
		took := time.Since(last)
		if last = last.Add(took); took > h.timeouts.Hedge {
			grace = max(grace-took, 0)
		} else {
			grace = min(grace+took, h.timeouts.Failure)
		}
		return s.broadcast(batch, &space)
	})
}

// warn tells the followers that the store is silent. They cannot tell that from a backlog of their own.
func (s *stream) warn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silent = true
	for f := range s.followers {
		f.warn()
	}
}

func (f *follower) warn() { f.peer.out.put(wire.AppendFrame(nil, f.id, opSilent, nil)) }

func (s *stream) broadcast(batch *storewire.Batch, space *scratch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.at, s.silent = storewire.Cursor{Run: batch.Run, Position: batch.To}, false
	for f, joined := range s.followers {
		if !joined || f.at.Run == batch.Run && f.at.Position > batch.To {
			continue
		}
		sent, err := f.send(batch, space, f.peer.liveLimit())
		if err != nil {
			return err
		}
		if !sent {
			s.followers[f] = false
			f.evicted.Raise()
		}
	}
	return nil
}

// join adds f to the live stream, unless that would leave it a gap.
func (s *stream) join(f *follower) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followers[f] = f.at == storewire.Cursor{} || f.at.Run == s.at.Run && f.at.Position >= s.at.Position
	if s.followers[f] && s.silent {
		f.warn()
	}
	return s.followers[f]
}

// send queues the peer's part of a batch, unless limit bytes are waiting already.
func (f *follower) send(batch *storewire.Batch, space *scratch, limit int) (sent bool, err error) {
	part := *batch
	if len(batch.Events) > storewire.ShortBytes {
		space = new(scratch) // A stream keeps nothing of a long batch.
	}
	if want := f.peer.filter.Load(); want.version != 0 {
		if space.events, err = storewire.AppendWanted(wire.Recycle(space.events), batch.Events, want.wants); err != nil {
			return false, err
		}
		part.Filter, part.Events = want.version, space.events
	}
	space.frame = wire.EndFrame(storewire.AppendBatch(wire.BeginFrame(wire.Recycle(space.frame), f.id, opBatch), &part), 0)
	if sent = f.peer.out.offer(space.frame, limit); sent {
		f.at = storewire.Cursor{Run: batch.Run, Position: batch.To}
	}
	return sent, nil
}
