// Package port serves gRPC and Quarry's framed protocols on one TCP port, with optional TLS.
//
// A connection's first four bytes, after the TLS handshake, choose its protocol. Register gRPC
// services and protocol handlers before calling Serve. A handler owns its connection until it
// returns, and must return once the connection is closed. gRPC calls are checked against the
// security policy here; a framed protocol's handler must check its own.
package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/security"
	"quarry.example/quarry/region"
)

const (
	// helloTimeout is how long a new connection has to finish TLS and name its protocol.
	helloTimeout = 10 * time.Second
	// maxStreams is the most gRPC calls open on one connection.
	maxStreams = 1024
	// acceptPause is the wait after a failed accept, which usually means no file descriptors.
	acceptPause = 50 * time.Millisecond
)

// Protocol is the four bytes that open a framed connection. By convention the last is a version.
type Protocol string

// grpcPreface is how every HTTP/2 connection starts.
const grpcPreface Protocol = "PRI "

// Server is one listening port.
type Server struct {
	// GRPC takes the connections that speak HTTP/2.
	GRPC *grpc.Server
	// Health answers gRPC health checks. It starts out as serving.
	Health *health.Server

	listener net.Listener
	tls      *tls.Config
	handlers map[Protocol]func(context.Context, net.Conn)
}

// Listen opens address. With a nil tlsConfig, connections are plain TCP.
func Listen(address string, tlsConfig *tls.Config, options ...grpc.ServerOption) (*Server, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2"}
	}
	defaults := []grpc.ServerOption{
		grpc.Creds(handshakeDone{}),
		grpc.MaxRecvMsgSize(region.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}
	server := grpc.NewServer(slices.Concat(defaults, security.ServerOptions(), options)...)
	health := health.NewServer()
	healthpb.RegisterHealthServer(server, health)
	reflection.Register(server)
	return &Server{
		GRPC:     server,
		Health:   health,
		listener: listener,
		tls:      tlsConfig,
		handlers: map[Protocol]func(context.Context, net.Conn){},
	}, nil
}

// Address returns the host and port that the server listens on.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Handle gives the connections that open with protocol to handler, each on its own goroutine.
func (s *Server) Handle(protocol Protocol, handler func(context.Context, net.Conn)) {
	s.handlers[protocol] = handler
}

// Close releases the port of a server that will never Serve.
func (s *Server) Close() error { return s.listener.Close() }

// Serve accepts connections until ctx ends, then closes them all and waits for their handlers.
func (s *Server) Serve(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer s.GRPC.Stop()
	context.AfterFunc(ctx, func() { _ = s.listener.Close() })

	toGRPC := &handoff{Listener: s.listener, conns: make(chan net.Conn), done: ctx.Done()}
	running.Go(func() { _ = s.GRPC.Serve(toGRPC) })
	for {
		conn, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		default:
			running.Go(func() { s.route(ctx, conn, toGRPC) })
		}
	}
}

func (s *Server) route(ctx context.Context, raw net.Conn, toGRPC *handoff) {
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	conn := raw
	if s.tls != nil {
		conn = tls.Server(raw, s.tls)
	}
	var hello [4]byte
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	_, err := io.ReadFull(conn, hello[:])
	_ = conn.SetDeadline(time.Time{})
	protocol := Protocol(hello[:])
	if err == nil && protocol == grpcPreface && toGRPC.give(&replayed{Conn: conn, head: hello[:]}) {
		return
	}
	if handler := s.handlers[protocol]; err == nil && handler != nil {
		handler(ctx, conn)
	}
	_ = raw.Close()
}

// CheckEndpoints refuses an empty list of addresses, or one that cannot be dialled.
func CheckEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return refusal.Invalid.Because("no endpoints are given")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return refusal.Invalid.Because("the endpoint %q is not host:port", endpoint)
		}
	}
	return nil
}

// Dial connects to a Server and selects one of its framed protocols.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config, protocol Protocol) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if tlsConfig != nil {
		dial = (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	conn, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, string(protocol)); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}
