// Package port serves gRPC and Quarry's framed protocols on one TCP port, with optional TLS.
//
// A connection's first four bytes, after the TLS handshake, choose its protocol. Register gRPC
// services and protocol handlers before calling Serve. A handler owns its connection until it
// returns, and must return once the connection is closed. gRPC calls are checked against the
// security policy here; a framed protocol's handler must check its own. security.GuardHTTP does the same for
// Web, a server's second port.
package port

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/budget"
)

const (
	// maxStreams is the most gRPC calls open on one connection.
	maxStreams = 1024
	// StreamWindowBytes is how much a client may send on a stream before it is received. By default
	// gRPC raises that to 16 MiB, for each of a connection's thousand streams.
	StreamWindowBytes = 64 << 10
	// grpcPreface is how every HTTP/2 connection starts.
	grpcPreface = "PRI "
)

// Server is one listening port.
type Server struct {
	*accept.Listener
	// GRPC takes the connections that speak HTTP/2.
	GRPC *Services
	// Health answers gRPC health checks. It starts out as serving.
	Health *health.Server

	calls *budget.Pool
}

// lobby is shared by the process's ports, as its memory and descriptors are.
var lobby = &accept.Lobby{Bytes: accept.DefaultLobbyBytes, Descriptors: accept.MaxConnections()}

func listen(address string, tlsConfig *tls.Config) (*accept.Listener, error) {
	listener, err := accept.Listen(address, tlsConfig)
	if err == nil {
		listener.Lobby, listener.Identified = lobby, claimInBudget
	}
	return listener, err
}

func claimInBudget(ctx context.Context, caller security.Identity) {
	if client := budget.ClientOf(ctx); client != nil {
		client.Claim(caller.Claimant())
	}
}

// Listen opens address. With a nil tlsConfig, connections are plain TCP.
func Listen(address string, tlsConfig *tls.Config, options ...grpc.ServerOption) (*Server, error) {
	if err := checkGRPC(); err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2"}
	}
	listener, err := listen(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	listener.Wrap = func(conn *net.TCPConn) net.Conn { return &Socket{Socket: poll.Socket{TCPConn: conn}} }
	server := &Services{allowances: map[string]Allowance{}}
	defaults := []grpc.ServerOption{
		grpc.Creds(handshakeDone{}),
		grpc.ChainUnaryInterceptor(guardUnary),
		grpc.ChainStreamInterceptor(server.guard), grpc.UnknownServiceHandler(refuseUnknown),
		grpc.MaxRecvMsgSize(region.MaxMessageBytes),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.StaticStreamWindowSize(StreamWindowBytes), grpc.StaticConnWindowSize(16 << 20),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}
	server.Server = grpc.NewServer(append(defaults, options...)...)
	health := health.NewServer()
	healthpb.RegisterHealthServer(server, health)
	reflection.Register(server)
	return &Server{Listener: listener, GRPC: server, Health: health, calls: budget.NewPool(openCallBytes, "open calls")}, nil
}

// Serve accepts connections until ctx ends, then closes them all and waits for their handlers.
func (s *Server) Serve(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer s.GRPC.Stop()
	s.GRPC.listServed()
	toGRPC, pacer := newHandoff(ctx, s.Listener), newReadPacer()
	s.Handle(grpcPreface, func(ctx context.Context, conn net.Conn) { s.serveGRPC(ctx, conn, toGRPC, pacer) })
	running.Go(func() { _ = s.GRPC.Serve(toGRPC) })
	s.Listener.Serve(ctx)
}
