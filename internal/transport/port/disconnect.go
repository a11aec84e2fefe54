package port

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"
)

// Disconnect closes the connection of the gRPC call that ctx belongs to, and so ends every call on it.
// It does not wait.
func Disconnect(ctx context.Context) {
	if caller, ok := peer.FromContext(ctx); ok {
		if local, ok := caller.LocalAddr.(localAddr); ok {
			local.conn.closed()
		}
	}
}

// localAddr is how a call finds its connection, which gRPC does not otherwise give.
type localAddr struct {
	net.Addr
	conn *lentConn
}

func (r *lentConn) LocalAddr() net.Addr { return localAddr{r.Conn.LocalAddr(), r} }
