// Package gateway carries many clients' reports, allocations and small lookups to each replica on
// one connection, so that the packets a replica handles grow with the gateways and not the clients.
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
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/transport/framedserver"
	"quarry.example/quarry/server/internal/transport/port"
)

// clientRequests is how many of a connection's requests may await their answer, or the client's
// reading it. Past that the connection is not read.
const clientRequests = 256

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
	s := &Server{port: listener, replicas: newReplicas(config)}
	listener.Handle(wire.GatewayProtocol, s.serve)
	// A client that takes this for a replica is told what it is.
	listener.Handle(wire.Protocol, s.serve)
	return s, nil
}

// Address returns the host and port that the gateway listens on.
func (s *Server) Address() string { return s.port.Address() }

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	defer s.replicas.start(ctx)()
	s.port.Serve(ctx)
	return nil
}

// Stats returns the figures as they are now.
func (s *Server) Stats() Stats {
	return Stats{Clients: int(s.clients.Load()), Replicas: s.replicas.connected(), Requests: s.requests.Load(), Overloads: s.overloads.Load()}
}

// session serves one client's connection, which is meant for one replica.
type session struct {
	server  *Server
	guard   *framedserver.Guard
	outbox  *framedserver.Outbox
	replica replicaID
	link    *link
	queries []region.Query
}

func (s *Server) serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.clients.Add(1)
	defer s.clients.Add(-1)
	c := &session{server: s, guard: framedserver.NewGuard(ctx), outbox: framedserver.NewOutbox(ctx, conn, clientRequests)}
	for reader := wire.NewFrameReader(conn); ; {
		frames, err := reader.Next()
		if err != nil {
			return
		}
		for _, frame := range frames {
			if !c.handle(ctx, frame) {
				return
			}
		}
	}
}

// handle reports whether to go on. A gateway that cannot reach the replica hangs up, because a
// refusal would pass for the replica's own, and the client would not try another way.
func (c *session) handle(ctx context.Context, frame wire.Frame) bool {
	if frame.Op == wire.OpHello {
		d := wire.Decode(frame.Body)
		c.replica, c.link = replicaID{cluster: d.Uint(), member: d.Uint()}, nil
		return true
	}
	if c.outbox.Reserve(ctx) != nil {
		return false
	}
	var to framedserver.Replier = c.outbox
	err := c.check(frame)
	if err == nil && frame.Op == wire.OpReport {
		frame.Body, to, err = framedserver.ScreenReports(c.guard.Caller, frame.Body, to)
	}
	if err != nil {
		c.outbox.Reply(frame.ID, nil, err)
		return true
	}
	if c.link == nil || c.link.conn.Failed() {
		if c.link = c.server.replicas.find(c.replica); c.link == nil {
			return false
		}
	}
	if frame.Op == wire.OpStatus {
		c.outbox.Reply(frame.ID, nil, nil)
		return true
	}
	if err := c.link.forward(frame, to); err != nil {
		c.server.overloads.Add(1)
		c.outbox.Reply(frame.ID, nil, err)
		return true
	}
	c.server.requests.Add(1)
	return true
}

// check refuses what the caller may not do, since the replica sees only the gateway's certificate.
// It also keeps out whatever the replica would answer in order, holding up every other client.
func (c *session) check(frame wire.Frame) (err error) {
	if err := c.guard.Admit(frame.Op); err != nil {
		return err
	}
	if c.replica.member == 0 {
		return refusal.Invalid.Because("%s is a gateway, and endpoints must be replicas", c.server.replicas.config.Advertise)
	}
	switch frame.Op {
	case wire.OpStatus, wire.OpReport:
		return nil
	case wire.OpIDs, wire.OpTimestamps:
		return wire.CheckCount(frame.Body)
	case wire.OpLookup:
		c.queries, err = wire.DecodeSmallLookup(c.queries[:0], frame.Body)
		return err
	default:
		return refusal.Invalid.Because("a gateway does not carry operation %d", frame.Op)
	}
}
