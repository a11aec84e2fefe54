package framedserver

import (
	"context"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/transport/buffers"
	"quarry.example/quarry/server/internal/transport/port"
)

// GatewayRequests is the most writes, or lookups, that a gateway has unanswered at one replica. The replica
// makes room for them all, so that it never stops reading a connection that many clients share.
const GatewayRequests = 16 << 10

// Outbox gathers the answers to one connection. Whoever gives an answer also writes it, and a slow
// client never holds that up. The goroutine that reads the connection must call Drained before each read.
type Outbox struct {
	*port.Socket
	conn net.Conn
	// reserved and pace belong to the reading goroutine.
	reserved chan struct{}
	pace     time.Duration

	mu  sync.Mutex
	buf *[]byte
}

// NewOutbox returns the Outbox of a connection that a port accepted. owe is as for port.Socket.NeverWait.
func NewOutbox(conn net.Conn, owe func(bytes int)) *Outbox {
	o := &Outbox{Socket: port.SocketOf(conn), conn: conn}
	o.NeverWait(owe)
	return o
}

// Reserve waits until fewer than room requests await their Reply. The first call's room holds for good.
func (o *Outbox) Reserve(ctx context.Context, room int) error {
	if o.reserved == nil {
		o.reserved = make(chan struct{}, room)
	}
	if len(o.reserved) < cap(o.reserved) {
		o.reserved <- struct{}{}
		return nil
	}
	select {
	case o.reserved <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Reply is Put for a request that has a reservation.
func (o *Outbox) Reply(id uint32, body []byte, err error) {
	o.Put(id, body, err)
	<-o.reserved
}

// Put adds the answer to request id, or its refusal, to the next write. It copies body.
func (o *Outbox) Put(id uint32, body []byte, err error) {
	if err != nil {
		o.put(id, wire.OpRefused, wire.RefusalBody(err))
	} else {
		o.put(id, wire.OpDone, body)
	}
}

// SetPace tells the client of a new pace for its heartbeats, in the next write.
func (o *Outbox) SetPace(pace time.Duration) {
	if pace != o.pace {
		o.pace = pace
		o.put(0, wire.OpPace, wire.AppendUints(nil, uint64(pace.Microseconds())))
	}
}

func (o *Outbox) put(id uint32, op wire.Op, body []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.buf = buffers.Grow(o.buf, wire.HeaderBytes+len(body))
	*o.buf = wire.AppendFrame(*o.buf, id, op, body)
}

// Flush writes what has been put, if anything.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.buf != nil {
		_, _ = o.conn.Write(*o.buf) // A failed write needs no handling: the server's read fails too.
		buffers.Put(o.buf)
		o.buf = nil
	}
}
