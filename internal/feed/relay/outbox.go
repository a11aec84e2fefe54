package relay

import (
	"context"
	"math"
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
	// After a smaller write the next waits for the beat, so that many stores share a packet.
	smallWriteBytes = 64 << 10
	// pingEvery is the longest that a connection goes without a write.
	pingEvery = 100 * time.Millisecond
	// chunkBytes is the size of a queue's buffers. A longer frame has one of its own.
	chunkBytes = 256 << 10
)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// outbox queues frames for one connection, so that whoever makes them never waits for its other end.
type outbox struct {
	wake wake.Signal
	// overflowed is set whenever a frame finds no room.
	overflowed atomic.Bool

	mu sync.Mutex
	// Each of chunks has whole frames. bytes counts those, and the room that is left between them.
	chunks [][]byte
	bytes  int
	// drained is closed when the queue is next emptied. It is nil while nobody waits for that.
	drained chan struct{}
}

func newOutbox() *outbox { return &outbox{wake: wake.NewSignal()} }

// offer queues a copy of the frame that has these pieces, unless limit bytes are waiting already.
func (o *outbox) offer(limit int, frame ...[]byte) bool {
	length := 0
	for _, piece := range frame {
		length += len(piece)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes >= limit {
		o.overflowed.Store(true)
		return false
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
	o.chunks[last], o.bytes = chunk, o.bytes+length
	o.wake.Raise()
	return true
}

func newChunk(least int) []byte {
	if least > chunkBytes {
		return make([]byte, 0, least)
	}
	return chunks.Get().(*[chunkBytes]byte)[:0]
}

// put queues a control frame. Each answers or ends something that is itself bounded.
func (o *outbox) put(frame []byte) { o.offer(math.MaxInt, frame) }

// room returns a channel that is closed once fewer than limit bytes are waiting.
func (o *outbox) room(limit int) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes < limit {
		now := make(chan struct{})
		close(now)
		return now
	}
	if o.drained == nil {
		o.drained = make(chan struct{})
	}
	return o.drained
}

// take empties the queue.
func (o *outbox) take() (waiting [][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting, o.chunks, o.bytes = o.chunks, nil, 0
	if o.drained != nil {
		close(o.drained)
		o.drained = nil
	}
	return waiting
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
	idle := time.NewTimer(0)
	defer idle.Stop()
	for {
		select {
		case <-o.wake:
		case <-idle.C:
			o.put(wire.AppendFrame(nil, 0, opPing, nil))
		case <-ctx.Done():
			return ctx.Err()
		}
		sent := 0
		for out := o.take(); len(out) > 0; out = slices.Delete(out, 0, 1) {
			if err := send(out[0]); err != nil {
				return err
			}
			if sent += len(out[0]); cap(out[0]) == chunkBytes {
				chunks.Put((*[chunkBytes]byte)(spoil.Slice(out[0])[:chunkBytes]))
			}
			idle.Reset(pingEvery)
		}
		if sent > 0 && sent < smallWriteBytes {
			time.Sleep(beat.Until(time.Now(), beat.Relay, beat.Every))
		}
	}
}
