// Package gateway carries many clients' reports, allocations and small lookups to each replica on
// a few connections, so that the packets a replica handles grow with the gateways and not the clients.
//
// A gateway keeps nothing and decides nothing. It forwards each request to the replica that the
// client named, and returns that replica's answer, so no promise depends on it. Clients learn of
// it from the replicas, and go round it when it fails.
//
// Listen binds the port. The caller must then call Run, once.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/guide"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/framedserver"
	"quarry.example/quarry/server/internal/serving/port"
)

// unreadBytes is for the answers that clients have yet to read. A link is shared, so it is always read, and a
// replica cannot tell that one client is behind. One that is closed for it goes to the replica, which can.
const unreadBytes = 64 << 20

// Config sets up a gateway.
type Config struct {
	// Endpoints are the addresses of one or more replicas.
	Endpoints []string
	// Listen is the host and port for clients, and Advertise where they reach it, if that differs.
	Listen, Advertise string
	// TLS is nil for plain TCP.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server is one gateway.
type Server struct {
	port     *port.Server
	replicas *replicas
	intake   *framedserver.Intake
	unread   *budget.Pool
	release  func()

	clients             atomic.Int64
	requests, overloads atomic.Uint64
}

// Stats are a gateway's figures.
type Stats struct {
	// Clients and Replicas count the open connections.
	Clients, Replicas int
	// Requests counts those forwarded, and Overloads those refused because a replica owed too much.
	Requests, Overloads uint64
}

// Listen opens a gateway's port.
func Listen(config Config) (*Server, error) {
	if err := dial.CheckEndpoints(config.Endpoints); err != nil {
		return nil, err
	}
	listener, err := port.Listen(config.Listen, config.TLS)
	if err != nil {
		return nil, err
	}
	config.Advertise = cmp.Or(config.Advertise, listener.Address())
	life, end := context.WithCancel(context.Background())
	s := &Server{port: listener, replicas: newReplicas(life, config), intake: framedserver.NewIntake(poll.Main), unread: budget.NewPool(unreadBytes, "unread answers")}
	removeGate := security.SetGate(config.TLS, s.replicas.gate.Await)
	s.release = func() { end(); removeGate() }
	// Its own dials are few.
	listener.KeepBack = func() int { return 0 }
	listener.Handle(wire.GatewayProtocol, s.serve)
	// A client that takes this for a replica is told what it is.
	listener.Handle(wire.Protocol, s.serve)
	listener.Handle(guide.Protocol, func(ctx context.Context, conn net.Conn) { guide.Serve(ctx, conn, s.replicas.members) })
	return s, nil
}

// Address returns the host and port that the gateway listens on.
func (s *Server) Address() string { return s.port.Address() }

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	defer s.release()
	defer s.replicas.start(ctx)()
	s.port.Serve(ctx)
	return nil
}

// Stats returns the figures as they are now.
func (s *Server) Stats() Stats {
	return Stats{
		Clients: int(s.clients.Load()), Replicas: s.replicas.connected(),
		Requests: s.requests.Load(), Overloads: s.overloads.Load(),
	}
}
