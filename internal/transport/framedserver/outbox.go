package framedserver

import (
	"context"
	"net"
	"sync"

	"quarry.example/quarry/internal/transport/wire"
)

// GatewayRequests is the most writes, or lookups, that a gateway has unanswered at one replica. The replica
// makes room for them all, so that it never stops reading a connection that many clients share.
const GatewayRequests = 16 << 10

// Outbox writes answers to one connection, so that a slow client never holds up the goroutine that
// made them. Each Reply needs an earlier reservation, which lasts until the answer is written.
type Outbox struct {
	slots chan struct{}
	wake  chan struct{}

	mu    sync.Mutex
	buf   []byte
	count int
}

// NewOutbox returns an Outbox with room for so many reservations. It writes until ctx ends.
func NewOutbox(ctx context.Context, conn net.Conn, room int) *Outbox {
	o := &Outbox{slots: make(chan struct{}, room), wake: make(chan struct{}, 1)}
	go o.run(ctx, conn)
	return o
}

// Reserve waits for room for one answer.
func (o *Outbox) Reserve(ctx context.Context) error {
	select {
	case o.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TryReserve is Reserve without the wait.
func (o *Outbox) TryReserve() bool {
	select {
	case o.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// Reply queues the answer to request id, or its refusal. It never blocks, and copies body.
func (o *Outbox) Reply(id uint32, body []byte, err error) {
	o.mu.Lock()
	if err != nil {
		o.buf = wire.AppendRefusal(o.buf, id, err)
	} else {
		o.buf = wire.AppendFrame(o.buf, id, wire.OpDone, body)
	}
	o.count++
	o.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *Outbox) run(ctx context.Context, conn net.Conn) {
	var out []byte
	for {
		select {
		case <-o.wake:
		case <-ctx.Done():
			return
		}
		o.mu.Lock()
		count := o.count
		out, o.buf, o.count = o.buf, wire.Recycle(out), 0
		o.mu.Unlock()
		if count > 0 {
			// A failed write needs no handling: the server's read fails too.
			_, _ = conn.Write(out)
		}
		for range count {
			<-o.slots
		}
	}
}
