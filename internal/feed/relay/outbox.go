package relay

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/beat"
)

const (
	// After a smaller write to a peer that keeps up, the next waits for the beat or a change, so that many stores' ticks share a packet.
	smallWriteBytes = 64 << 10
	// Events of over tickBytes have more than a tick.
	tickBytes = 19
	// pingEvery is the longest that a connection goes without a write.
	pingEvery = 100 * time.Millisecond
	// chunkBytes is the size of a queue's buffers. A longer frame has one of its own.
	chunkBytes = 256 << 10
)

var pingFrame = wire.AppendFrame(nil, 0, opPing, nil)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// outbox queues frames for one connection, so that whoever makes them never waits for its other end.
type outbox struct {
	// urgent is raised besides wake for a frame that has more than a tick.
	wake, urgent wake.Signal
	// least returns the wait after a small write, however urgent the next.
	least func() time.Duration
	// overflowed is set whenever a frame finds no room.
	overflowed atomic.Bool
	// follows counts those that share the queue.
	follows atomic.Int64

	mu sync.Mutex
	// Each of chunks has whole frames. bytes counts those, and the room that is left between them.
	chunks [][]byte
	bytes  int
	// line has those who wait for room, in order of arrival.
	line []*ticket
	// turns is nil unless the peer is behind: from a refusal, until the queue is emptied and nobody waits. It has how much each follow has queued.
	turns map[uint32]int
	// The peer last kept up from calmFrom, and until calmTo if it is behind again. writingTurns says that frames which took turns are still being written.
	calmFrom, calmTo time.Time
	writingTurns     bool
}

// ticket is a place in the line. Its frame, if it has one, is only lent until it is admitted or withdrawn.
type ticket struct {
	follow uint32
	frame  [][]byte
	// limit is how much may be queued before it. news is raised once it is admitted.
	limit    int
	news     wake.Signal
	admitted atomic.Bool
}

func newOutbox() *outbox {
	return &outbox{wake: wake.NewSignal(), urgent: wake.NewSignal(), least: func() time.Duration { return 0 }}
}

// offer queues a copy of a follow's frame that has these pieces, unless limit bytes are waiting already or it has had its turn.
func (o *outbox) offer(limit int, follow uint32, frame ...[]byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	fits := o.hasRoom(limit, follow)
	if fits {
		o.add(follow, frame)
	} else if o.overflowed.Store(true); o.turns == nil {
		if o.turns = map[uint32]int{}; !o.writingTurns {
			o.calmTo = time.Now()
		}
	}
	return fits
}

// hasRoom gives each follow of a peer that is behind an equal part of half the limit. A quiet store then stays live, and the others advance alike.
func (o *outbox) hasRoom(limit int, follow uint32) bool {
	return o.bytes < limit && 2*o.turns[follow]*int(o.follows.Load()) < limit
}

func (o *outbox) add(follow uint32, frame [][]byte) {
	length := 0
	for _, piece := range frame {
		length += len(piece)
	}
	if length == 0 {
		return
	}
	last := len(o.chunks) - 1
	if last < 0 || len(o.chunks[last])+length > cap(o.chunks[last]) {
		o.chunks, last = append(o.chunks, newChunk(length)), last+1
		if last > 0 {
			o.bytes += cap(o.chunks[last-1]) - len(o.chunks[last-1])
		}
	}
	chunk := o.chunks[last]
	for _, piece := range frame {
		chunk = append(chunk, piece...)
	}
	if o.chunks[last], o.bytes = chunk, o.bytes+length; o.turns != nil {
		o.turns[follow] += length
	}
	o.wake.Raise()
}

func newChunk(least int) []byte {
	if least > chunkBytes {
		return make([]byte, 0, least)
	}
	return chunks.Get().(*[chunkBytes]byte)[:0]
}

// put queues a control frame. Each answers or ends something that is itself bounded.
func (o *outbox) put(frame []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add(0, [][]byte{frame})
}

// await joins the line, which has the first claim to the queue whenever that is emptied. It returns t.
func (o *outbox) await(t *ticket) *ticket {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.line) == 0 && o.hasRoom(t.limit, t.follow) {
		o.admit(t)
	} else {
		o.line = append(o.line, t)
	}
	return t
}

func (o *outbox) admit(t *ticket) {
	o.add(t.follow, t.frame)
	t.admitted.Store(true)
	t.news.Raise()
}

// withdraw leaves the line, and reports whether the ticket had been admitted.
func (o *outbox) withdraw(t *ticket) (admitted bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !t.admitted.Load() {
		o.line = slices.DeleteFunc(o.line, func(other *ticket) bool { return other == t })
	}
	return t.admitted.Load()
}

// take empties the queue.
func (o *outbox) take() (waiting [][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writingTurns && o.turns == nil {
		o.calmFrom = time.Now()
	}
	waiting, o.chunks, o.bytes, o.writingTurns = o.chunks, nil, 0, o.turns != nil
	if clear(o.turns); len(o.line) == 0 {
		o.turns = nil
	}
	for len(o.line) > 0 && o.bytes < o.line[0].limit {
		o.admit(o.line[0])
		o.line[0], o.line = nil, o.line[1:]
	}
	return waiting
}

// keptUpFor returns for how long the peer has kept up, or had when it fell behind, if that was after a time.
func (o *outbox) keptUpFor(after time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.turns == nil && !o.writingTurns:
		return time.Since(o.calmFrom)
	case o.calmTo.After(after):
		return o.calmTo.Sub(o.calmFrom)
	default:
		return 0
	}
}

// writeTo empties the outbox into conn until ctx ends or a write fails, and then closes conn.
func (o *outbox) writeTo(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	_ = o.drain(ctx, func(chunk []byte) error {
		_, err := conn.Write(chunk)
		return err
	})
}

// passTo is for a reader in this process. It lends handle each frame where it lies.
func (o *outbox) passTo(ctx context.Context, handle func(wire.Frame) error) error {
	return o.drain(ctx, func(chunk []byte) error { return wire.EachIn(chunk, handle) })
}

func (o *outbox) drain(ctx context.Context, send func(chunk []byte) error) error {
	o.put(pingFrame)
	idle := time.NewTimer(pingEvery)
	defer idle.Stop()
	for {
		select {
		case <-o.wake:
		case <-idle.C:
			o.put(pingFrame)
		case <-ctx.Done():
			return ctx.Err()
		}
		sent := 0
		select {
		case <-o.urgent:
		default:
		}
		for out := o.take(); len(out) > 0; out = slices.Delete(out, 0, 1) {
			if err := send(out[0]); err != nil {
				return err
			}
			if sent += len(out[0]); cap(out[0]) == chunkBytes {
				chunks.Put((*[chunkBytes]byte)(spoil.Slice(out[0])[:chunkBytes]))
			}
			idle.Reset(pingEvery)
		}
		if sent > 0 && sent < smallWriteBytes && o.keptUpFor(time.Now()) > 0 {
			untilBeat := beat.Until(time.Now(), beat.Relay, beat.Every)
			least := min(o.least(), untilBeat)
			time.Sleep(least)
			o.urgent.Wait(ctx, untilBeat-least)
		}
	}
}
