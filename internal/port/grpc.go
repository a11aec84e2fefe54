package port

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/region"
)

// DialGRPC returns a gRPC connection to a Server. It connects on first use, and reconnects
// promptly after a restart.
func DialGRPC(address string, tlsConfig *tls.Config, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if tlsConfig != nil {
		creds = credentials.NewTLS(tlsConfig)
	}
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(creds),
		grpc.WithNoProxy(),
		// An answer is cut off once it passes the message limit, so it may end a little past it.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2 * region.MaxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	return grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
}

// handoff is the listener from which the gRPC server takes its share of the port's connections.
type handoff struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (h *handoff) give(conn net.Conn) bool {
	select {
	case h.conns <- conn:
		return true
	case <-h.done:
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

// replayed gives back the bytes that were read to choose the protocol.
type replayed struct {
	net.Conn
	head []byte
}

func (r *replayed) Read(p []byte) (int, error) {
	if len(r.head) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.head)
	r.head = r.head[n:]
	return n, nil
}

// handshakeDone tells gRPC about a TLS handshake that the port has already made.
type handshakeDone struct{}

func (handshakeDone) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	var info credentials.TLSInfo
	if r, ok := conn.(*replayed); ok {
		if secured, ok := r.Conn.(*tls.Conn); ok {
			info.State = secured.ConnectionState()
		}
	}
	return conn, info, nil
}

func (handshakeDone) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (handshakeDone) Info() credentials.ProtocolInfo            { return credentials.ProtocolInfo{} }
func (h handshakeDone) Clone() credentials.TransportCredentials { return h }
func (handshakeDone) OverrideServerName(string) error           { return nil }
