package storefeed

import (
	"context"
	"io"
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// chunkBytes is the size at which a chunk is full, and worth a write of its own.
	chunkBytes = 64 << 10
	// ringTicks is for how many ticks events are kept that every follower has had, so that a feed
	// server can resume by another path.
	ringTicks = 50
	// flushInterval is the least time between two small writes of a busy store, apart from ticks and the first offer after each.
	// A store is busy once it is quietBurst events ahead of one each quietEvery. Until then each goes at once.
	flushInterval          = 20 * time.Millisecond
	quietEvery, quietBurst = 10 * time.Millisecond, 10
)

var errClosed = refusal.Unavailable.Because("the store has stopped")

// stream is a store's recent live events, which all its followers share. The store's lock guards it.
type stream struct {
	head storewire.Cursor
	// chunks is never empty. Bytes are only ever appended to one, so they can be read without the lock.
	chunks []chunk
	// ticks counts them, and offeredBefore is the count that the next had at the last offer.
	ticks, offeredBefore uint64
	// others counts the other events.
	others    uint64
	followers []*follower
}

type chunk struct {
	// from is the position before the events, and ticks the stream's count when they began.
	from, ticks uint64
	events      []byte
}

// follower is one reader's place in the stream.
type follower struct {
	store    *Store
	position uint64
	// waiting is signalled when there starts to be something to send, and urgent when it must not wait.
	waiting, urgent wake.Signal
	// others is the stream's count at the last batch, and quietAt when a quiet store would have had so many.
	others  uint64
	quietAt time.Time
}

func tickEvent(ts region.Timestamp) *storewire.Event {
	return &storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: ts}}
}

// tick publishes one of the store's regular ticks, which are the stream's clock. Resolved timestamps wait for each.
func (s *stream) tick(ts region.Timestamp) {
	s.ticks++
	s.add(tickEvent(ts), true)
}

// publish is for any other event. Resolved timestamps wait for each range that has moved too, but in a takeover
// a write for each of those would cost more than attaching it.
func (s *stream) publish(event *storewire.Event) {
	s.others++
	urgent := false
	if event.Kind == storewire.Offer {
		urgent, s.offeredBefore = s.offeredBefore <= s.ticks, s.ticks+1
	}
	s.add(event, urgent)
}

func (s *stream) add(event *storewire.Event, urgent bool) {
	last := &s.chunks[len(s.chunks)-1]
	before, size := s.head.Position, len(last.events)
	last.events = storewire.AppendEvent(last.events, before, event)
	s.head.Position += uint64(len(last.events) - size)
	full := len(last.events) >= chunkBytes
	if full || s.ticks-last.ticks >= ringTicks/5 {
		room := min(len(last.events)+len(last.events)/8, chunkBytes+chunkBytes/8)
		s.chunks = append(s.chunks, chunk{from: s.head.Position, ticks: s.ticks, events: make([]byte, 0, room)})
		s.trim()
	}
	for _, f := range s.followers {
		if urgent || full {
			f.urgent.Raise()
		} else if f.position == before {
			f.waiting.Raise()
		}
	}
}

// trim drops the chunks that no longer fit, and the old ones that no follower needs.
func (s *stream) trim() {
	needed := s.head.Position
	for _, f := range s.followers {
		needed = min(needed, f.position)
	}
	for len(s.chunks) > 1 {
		next := s.chunks[1]
		if s.head.Position-next.from < storestep.RingBytes && (next.from > needed || s.ticks-next.ticks < ringTicks) {
			return
		}
		s.chunks[0], s.chunks = chunk{}, s.chunks[1:]
	}
}

// hurry has what waits sent at once.
func (s *stream) hurry() {
	for _, f := range s.followers {
		if f.position != s.head.Position {
			f.urgent.Raise()
		}
	}
}

func (s *Store) follow(from storewire.Cursor) *follower {
	f := &follower{store: s, position: from.Position, waiting: wake.NewSignal(), urgent: wake.NewSignal()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if from.Run != s.stream.head.Run || from.Position > s.stream.head.Position {
		f.position = s.stream.head.Position
	}
	f.others, s.stream.followers = s.stream.others, append(s.stream.followers, f)
	return f
}

func (f *follower) close() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.store.stream.followers = slices.DeleteFunc(f.store.stream.followers, func(other *follower) bool { return other == f })
}

// next returns the following events, at most a chunk of them. If they are no longer kept it skips
// to the present, and the gap tells the feed server to attach the store's keys again.
func (f *follower) next() (storewire.Batch, error) {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	if f.store.closed {
		return storewire.Batch{}, errClosed
	}
	s := &f.store.stream
	if f.position < s.chunks[0].from {
		f.position = s.head.Position
	}
	if now := time.Now(); f.others != s.others {
		ahead := max(f.quietAt.Sub(now), 0) + time.Duration(s.others-f.others)*quietEvery
		f.others, f.quietAt = s.others, now.Add(min(ahead, 2*quietBurst*quietEvery))
	}
	c := s.chunks[sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].from > f.position })-1]
	batch := storewire.Batch{Run: s.head.Run, From: f.position, To: c.from + uint64(len(c.events)), Events: c.events[f.position-c.from:]}
	if f.position = batch.To; f.position != s.head.Position {
		f.urgent.Raise()
	}
	return batch, nil
}

// run writes batches until ctx ends or one cannot be written.
func (f *follower) run(ctx context.Context, to io.Writer) error {
	timer := time.NewTimer(storewire.KeepAlive)
	defer timer.Stop()
	for out := []byte(nil); ctx.Err() == nil; out = wire.Recycle(out) {
		batch, err := f.next()
		if err != nil {
			return err
		}
		out = append(storewire.AppendBatchHead(out, 0, storewire.OpBatch, &batch, len(batch.Events)), batch.Events...)
		if _, err := to.Write(out); err != nil {
			return err
		}
		f.await(ctx, timer)
	}
	return nil
}

// await returns when it is time for the next write.
func (f *follower) await(ctx context.Context, timer *time.Timer) {
	written := time.Now()
	timer.Reset(storewire.KeepAlive)
	for {
		select {
		case <-f.waiting:
			if time.Until(f.quietAt) < quietBurst*quietEvery {
				return
			}
			timer.Reset(flushInterval - time.Since(written))
			continue
		case <-timer.C:
		case <-f.urgent:
		case <-ctx.Done():
		}
		return
	}
}
