// Package dial connects to Quarry's servers, for gRPC or for a framed protocol.
//
// The caller names the server that it means to reach, and with TLS no other gets past the
// handshake. A nil TLS config chooses plain TCP, on which nothing can be checked. A connection is closed
// once its config no longer trusts the server's authority.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
)

// GRPC returns a gRPC connection. It connects on first use, and reconnects
// promptly after a restart.
func GRPC(address string, tlsConfig *tls.Config, server security.Server, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if tlsConfig != nil {
		creds = renewedCredentials{credentials.NewTLS(tlsConfig), tlsConfig, server}
	}
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(creds),
		grpc.WithContextDialer(hostNames.dial),
		// An answer is cut off once it passes the message limit, so it may end a little past it.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2 * region.MaxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	return grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
}

// CheckEndpoints refuses an empty list of addresses, or one that cannot be dialled.
func CheckEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return refusal.Invalid.Because("no endpoints are given")
	}
	for _, endpoint := range endpoints {
		if err := hostport.Check(endpoint); err != nil {
			return err
		}
	}
	return nil
}

// Framed connects to a server and selects one of its framed protocols.
func Framed(ctx context.Context, address string, tlsConfig *tls.Config, server security.Server, protocol string) (net.Conn, error) {
	return FramedWithin(ctx, ctx, address, tlsConfig, server, protocol)
}

// FramedWithin is Framed with one context for reaching the host, and another for the handshake, which may wait its turn there.
func FramedWithin(reaching, ctx context.Context, address string, tlsConfig *tls.Config, server security.Server, protocol string) (net.Conn, error) {
	raw, err := hostNames.dial(reaching, address)
	if err != nil {
		return nil, err
	}
	open, closed := context.WithCancel(context.Background())
	socket := &poll.Socket{TCPConn: raw.(*net.TCPConn), OnClose: closed}
	var conn net.Conn = socket
	if tlsConfig != nil {
		config := security.ExpectAt(tlsConfig, server, address)
		host, _, _ := net.SplitHostPort(address) // It has been dialled.
		config.ServerName = cmp.Or(config.ServerName, host)
		secured := tls.Client(conn, config)
		conn, err = secured, secured.HandshakeContext(ctx)
		security.OnDistrustOfServer(open, tlsConfig, config, new(secured.ConnectionState()), func() { _ = socket.Close() })
	}
	if err == nil {
		_, err = io.WriteString(conn, protocol)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}
