package port

import (
	"context"
	"net"

	"quarry.example/quarry/internal/transport/accept"
)

// handoff is the listener from which a gRPC or HTTP server takes its share of a port's connections.
type handoff struct {
	*accept.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func newHandoff(ctx context.Context, from *accept.Listener) *handoff {
	return &handoff{Listener: from, conns: make(chan net.Conn), done: ctx.Done()}
}

// lend offers conn to the server until ctx ends, and reports whether the server took it.
func (h *handoff) lend(ctx context.Context, conn net.Conn) bool {
	select {
	case h.conns <- conn:
		<-ctx.Done()
		return true
	case <-ctx.Done():
		return false
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.done:
		return nil, net.ErrClosed
	}
}
