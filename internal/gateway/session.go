package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/accept"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// session handles one client's connection, which is meant for one replica.
type session struct {
	server  *Server
	conn    *framedserver.Conn
	replica replicaID
	link    *link
	queries []region.Query

	// store is who its reports are charged to. It changes only while no request is open, so that one
	// connection has one share whomever it names.
	store   uint64
	open    atomic.Int32
	reports order
	// astray says that its last long batch failed on a connection of its own, which may have led to another replica or to none.
	// The client takes that for the replica's answer, and tries here again.
	astray atomic.Bool
}

func (s *Server) serve(ctx context.Context, accepted net.Conn) {
	if !accept.AccountOf(ctx).TryAdmit() {
		return // The client goes round the gateway.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.clients.Add(1)
	defer s.clients.Add(-1)
	unread := s.unread.Join(accepted.RemoteAddr(), cancel)
	if conn, err := framedserver.NewConn(ctx, accepted, s.intake, poll.Main, unread.Grow); err == nil {
		context.AfterFunc(ctx, conn.HangUp)
		conn.Serve(ctx, &session{server: s, conn: conn})
	}
}

var errLongRequest = refusal.Invalid.Because("a request of over %d KiB must go straight to a replica, unless it holds reports", framedserver.BriefBytes>>10)

func (c *session) AwaitRoom(ctx context.Context, op wire.Op, length int) (func(), error) {
	if err := c.conn.Allow(op); err != nil {
		return nil, err
	}
	if op != wire.OpReport {
		return nil, errLongRequest
	}
	return c.conn.Admit(ctx, length)
}

var errNoLink = errors.New("the gateway cannot reach the replica")

// Handle hangs up if the gateway cannot reach the replica, because a refusal would pass for the
// replica's own, and the client would not try another way.
func (c *session) Handle(ctx context.Context, frame wire.Frame, ticket framedserver.Ticket) error {
	var to framedserver.Replier = c.conn
	err := c.check(frame)
	if err == nil && frame.Op == wire.OpReport {
		var reports framedserver.Reports
		reports, err = framedserver.ScreenReports(c.conn.Caller, frame.Body, to)
		frame.Body, to = reports.Payload, reports.To
		c.conn.LogIfDenied(wire.OpReport, reports.Denied)
	} else if own := c.conn.Caller.Limits; own != nil && frame.Op == wire.OpLookup {
		to = clipped{to, own, wire.ExtrasAsked(frame.Body)}
	}
	if err != nil {
		c.conn.Reply(ticket, nil, err)
		return nil
	}
	if named := (replicaID{c.conn.ClusterID, c.conn.ReplicaID}); named != c.replica || c.link.conn.Err() != nil {
		c.replica, c.link = named, c.server.replicas.find(named)
		if c.link == nil {
			return errNoLink
		}
	}
	if frame.Op == wire.OpStatus {
		frame.Body = nil // A watch would be the whole link's.
	}
	c.forward(ctx, frame, to, ticket)
	return nil
}

// forward sends a request to the replica. It never waits, so that the pings behind it are read.
func (c *session) forward(ctx context.Context, frame wire.Frame, to framedserver.Replier, ticket framedserver.Ticket) {
	if open := c.open.Add(1); frame.Op == wire.OpReport && (open == 1 || c.store == 0) {
		c.store = framedserver.StoreOf(c.conn.Caller, frame.Body)
	}
	l := c.link
	// A router's pings test the way that its lookups take.
	if frame.Op == wire.OpStatus && !c.conn.Writes {
		l = l.turns.first()
	}
	r := &request{link: l, session: c, holder: c.conn.Caller.Claimant(), to: to, op: frame.Op, ticket: ticket, length: len(frame.Body), store: c.store, cluster: c.replica.cluster}
	if ticket.Stamps != nil {
		r.trip = new(hops.Trip)
	}
	if err := l.admit(r); err != nil {
		c.server.overloads.Add(1)
		r.finish(nil, err)
		return
	}
	if r.op != wire.OpStatus && r.op != wire.OpTrip {
		c.server.requests.Add(1)
	}
	switch {
	case r.op == wire.OpReport:
		c.reports.send(ctx, r, frame.Body)
	case r.op != wire.OpLookup:
		l.send(r, frame.Body)
	case !l.turns.hold(r, frame.Body):
		r.window.link.send(r, frame.Body)
	}
}

// send sends a batch of reports. A long one gets a connection of its own, unless the last went astray.
func (r *request) send(ctx context.Context, body []byte) {
	if !isLong(r.length) || r.session.astray.Swap(false) {
		r.link.send(r, body)
		return
	}
	ctx, r.hangUp = context.WithTimeout(ctx, framed.SendingTime(r.length)+framed.DeadAfter)
	target := framed.Target{Address: r.link.conn.Target.Address, ClusterID: r.cluster}
	framed.Dial(ctx, target, framed.Options{TLS: r.session.server.replicas.config.TLS}).Send(r.op, body, r)
}

// check refuses what the caller may not do, since the replica sees only the gateway's certificate.
// It also keeps out whatever would hold up every other client on the link.
func (c *session) check(frame wire.Frame) (err error) {
	if err := c.conn.Allow(frame.Op); err != nil {
		return err
	}
	if c.conn.ReplicaID == 0 {
		return refusal.Invalid.Because("%s is a gateway, and endpoints must be replicas", c.server.replicas.config.Advertise)
	}
	switch frame.Op {
	case wire.OpStatus, wire.OpReport:
		return nil
	case wire.OpIDs, wire.OpTimestamps, wire.OpTrip:
		return wire.CheckCount(frame.Body)
	case wire.OpLookup:
		c.queries, err = wire.DecodeSmallLookup(c.queries[:0], frame.Body)
		return cmp.Or(err, c.conn.Caller.Limits.CheckQueries(c.queries))
	default:
		return refusal.Invalid.Because("a gateway does not carry operation %d", frame.Op)
	}
}
