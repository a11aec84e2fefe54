package port

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"
)

// Disconnect closes the connection of the gRPC call that ctx belongs to, and so ends every call on it.
// It does not wait.
func Disconnect(ctx context.Context) {
	if conn := connOf(ctx); conn != nil {
		conn.closed()
	}
}

// TryAdmit is accept.Account's, for the connection of a gRPC call.
func TryAdmit(ctx context.Context) bool {
	conn := connOf(ctx)
	return conn == nil || conn.account.TryAdmit()
}

// ConnOf returns the connection of a gRPC call, or nil. It is for asking about, not for reading or writing.
func ConnOf(ctx context.Context) net.Conn {
	if conn := connOf(ctx); conn != nil {
		return conn.Conn
	}
	return nil
}

// connOf returns nil for a call that did not come through a port.
func connOf(ctx context.Context) *lentConn {
	if caller, ok := peer.FromContext(ctx); ok {
		if local, ok := caller.LocalAddr.(localAddr); ok {
			return local.conn
		}
	}
	return nil
}

// localAddr is how a call finds its connection, which gRPC does not otherwise give.
type localAddr struct {
	net.Addr
	conn *lentConn
}

func (r *lentConn) LocalAddr() net.Addr { return localAddr{r.Conn.LocalAddr(), r} }
