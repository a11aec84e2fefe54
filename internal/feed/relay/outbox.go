package relay

import (
	"context"
	"net"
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
)

// outbox queues frames for one connection, so that whoever makes them never waits for its other end.
type outbox struct {
	wake wake.Signal
	// overflowed is set whenever a frame finds no room.
	overflowed atomic.Bool

	mu  sync.Mutex
	buf []byte
	// drained is closed when buf is next emptied. It is nil while nobody waits for that.
	drained chan struct{}
}

func newOutbox() *outbox { return &outbox{wake: wake.NewSignal()} }

// offer queues a copy of frame, unless limit bytes are waiting already.
func (o *outbox) offer(frame []byte, limit int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.buf) >= limit {
		o.overflowed.Store(true)
		return false
	}
	o.buf = append(o.buf, frame...)
	o.wake.Raise()
	return true
}

// put queues a control frame. Each answers or ends something that is itself bounded.
func (o *outbox) put(frame []byte) { o.offer(frame, 1<<31-1) }

// awaitRoom returns once fewer than limit bytes are waiting.
func (o *outbox) awaitRoom(ctx context.Context, limit int) error {
	o.mu.Lock()
	if len(o.buf) < limit {
		o.mu.Unlock()
		return ctx.Err()
	}
	if o.drained == nil {
		o.drained = make(chan struct{})
	}
	drained := o.drained
	o.mu.Unlock()
	select {
	case <-drained:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// take swaps what is waiting for an empty buffer.
func (o *outbox) take(spare []byte) (waiting []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting, o.buf = o.buf, spare
	if o.drained != nil {
		close(o.drained)
		o.drained = nil
	}
	return waiting
}

// write empties the outbox into conn until ctx ends or a write fails, and then closes conn.
func (o *outbox) write(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	idle := time.NewTimer(0)
	defer idle.Stop()
	var spare []byte
	for {
		select {
		case <-o.wake:
		case <-idle.C:
			o.put(wire.AppendFrame(nil, 0, opPing, nil))
		case <-ctx.Done():
			return
		}
		out := o.take(spare)
		if len(out) > 0 {
			if _, err := conn.Write(out); err != nil {
				return
			}
			idle.Reset(pingEvery)
		}
		spare = spoil.Slice(out)
		if len(out) > 0 && len(out) < smallWriteBytes {
			spare = wire.Recycle(spare)
			time.Sleep(beat.Until(time.Now(), beat.Relay, beat.Every))
		}
	}
}
