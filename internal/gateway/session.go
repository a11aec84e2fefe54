package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// clientRequests is how many of a connection's requests may await their answer.
// Past that the connection is not read.
const clientRequests = 256

// session serves one client's connection, which is meant for one replica.
type session struct {
	server  *Server
	guard   *framedserver.Guard
	outbox  *framedserver.Outbox
	replica replicaID
	link    *link
	queries []region.Query

	sender framedserver.Sender
	// store is who its reports are charged to. It changes only while no request is open, so that one
	// connection has one share whomever it names.
	store      uint64
	open       atomic.Int32
	unanswered sync.WaitGroup
	// received gives back the room for reading the current frame.
	received func()
}

func (s *Server) serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.clients.Add(1)
	defer s.clients.Add(-1)
	c := &session{server: s, guard: framedserver.NewGuard(ctx), outbox: framedserver.NewOutbox(conn, func(int) {})}
	c.sender.Caller, c.sender.Intake, c.sender.HangUp = c.guard.Caller, s.intake, func() { _ = conn.Close() }
	reader := wire.NewFrameReader(conn)
	for more := true; more; {
		more = c.serveSome(ctx, reader)
	}
}

// serveSome handles the frames that have arrived, and reports whether to go on.
func (c *session) serveSome(ctx context.Context, reader *wire.FrameReader) bool {
	_, length, err := reader.Peek()
	if err != nil || c.outbox.Drained(ctx) != nil {
		return false
	}
	if isLong(length) {
		// It takes another way, on which it must not overtake.
		c.unanswered.Wait()
	}
	c.received = func() {}
	if length > framedserver.ShortBytes {
		release, err := c.sender.Admit(ctx, length)
		if err != nil {
			return false
		}
		c.received = sync.OnceFunc(release)
		defer c.received()
		defer reader.Shrink()
	}
	frames, err := reader.Next()
	for _, frame := range frames {
		if !c.handle(ctx, frame) {
			return false
		}
	}
	return err == nil
}

// handle reports whether to go on. A gateway that cannot reach the replica hangs up, because a
// refusal would pass for the replica's own, and the client would not try another way.
func (c *session) handle(ctx context.Context, frame wire.Frame) bool {
	if frame.Op == wire.OpHello {
		d := wire.Decode(frame.Body)
		c.replica, c.link = replicaID{cluster: d.Uint(), member: d.Uint()}, nil
		return true
	}
	if c.outbox.Reserve(ctx, clientRequests) != nil {
		return false
	}
	var to framedserver.Replier = c.outbox
	err := c.check(frame)
	if err == nil && frame.Op == wire.OpReport {
		c.sender.Pause(ctx)
		var reports framedserver.Reports
		reports, err = framedserver.ScreenReports(c.guard.Caller, frame.Body, to)
		frame.Body, to = reports.Payload, reports.To
	}
	if err != nil {
		c.outbox.Reply(frame.ID, nil, err)
		c.outbox.Flush()
		return true
	}
	if c.link == nil || c.link.conn.Err() != nil {
		c.link = c.server.replicas.find(c.replica)
		if c.link == nil {
			return false
		}
	}
	if frame.Op == wire.OpStatus {
		frame.Body = nil // A watch would be the whole link's.
	}
	if frame.Op == wire.OpReport {
		c.outbox.SetPace(c.link.pace())
	}
	c.forward(ctx, frame, to)
	return true
}

// forward sends a request to the replica. A long one gets a connection of its own, and the client's
// next waits for its answer.
func (c *session) forward(ctx context.Context, frame wire.Frame, to framedserver.Replier) {
	if open := c.open.Add(1); frame.Op == wire.OpReport && (open == 1 || c.store == 0) {
		c.store = framedserver.StoreOf(c.guard.Caller, frame.Body)
	}
	c.unanswered.Add(1)
	r := &request{link: c.link, session: c, to: to, op: frame.Op, id: frame.ID, length: len(frame.Body), store: c.store}
	if err := c.link.admit(r); err != nil {
		c.server.overloads.Add(1)
		r.finish(nil, err)
		to.Flush()
		return
	}
	if r.op != wire.OpStatus {
		c.server.requests.Add(1)
	}
	if !isLong(r.length) {
		c.link.conn.Send(frame.Op, frame.Body, r)
		return
	}
	c.received()
	ctx, hangUp := context.WithTimeout(ctx, framed.DeadAfter)
	defer hangUp()
	target := framed.Target{Address: c.link.conn.Target.Address, ClusterID: c.replica.cluster}
	framed.Dial(ctx, target, framed.Options{TLS: c.server.replicas.config.TLS}).Send(frame.Op, frame.Body, r)
	c.unanswered.Wait()
}

// check refuses what the caller may not do, since the replica sees only the gateway's certificate.
// It also keeps out whatever would hold up every other client on the link.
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
