package meta

import (
	"context"
	"net"
	"sync"

	"quarry.example/quarry/internal/wire"
)

// maxUnanswered is how many of a connection's writes and small lookups may await their answer, or the client's
// reading it. Past that the connection is not read.
const maxUnanswered = 64

// outbox writes answers to one connection, so that a slow client never holds up the goroutine that
// made them.
type outbox struct {
	// slots holds a token for each request whose answer has not been written to the socket.
	slots chan struct{}
	wake  chan struct{}

	mu    sync.Mutex
	buf   []byte
	count int
}

func newOutbox(ctx context.Context, conn net.Conn) *outbox {
	o := &outbox{slots: make(chan struct{}, maxUnanswered), wake: make(chan struct{}, 1)}
	go o.run(ctx, conn)
	return o
}

func (o *outbox) reply(ticket uint32, body []byte, err error) {
	o.mu.Lock()
	if err != nil {
		o.buf = wire.AppendRefusal(o.buf, ticket, refused(err))
	} else {
		o.buf = wire.AppendFrame(o.buf, ticket, wire.OpDone, body)
	}
	o.count++
	o.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *outbox) run(ctx context.Context, conn net.Conn) {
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
			// A failed write needs no handling: the session's read fails too.
			_, _ = conn.Write(out)
		}
		for range count {
			<-o.slots
		}
	}
}
