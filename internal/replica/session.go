package replica

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// A gateway's connection carries reports too, so it is always read, and past gatewayReadBytes its reads are refused.
const gatewayReadBytes = 8 << 20

// mostCalls is how many of a connection's calls may have a goroutine. A store has one open, and a client may run several stores.
const mostCalls = 32

var (
	errManyCalls    = refusal.Overloaded.Because("this connection has %d calls open", mostCalls)
	errGatewayReads = refusal.Overloaded.Because("this replica has too many reads waiting from the gateway")
	errLongCall     = refusal.Invalid.Because("a request of this kind and of over %d KiB must go over gRPC", framedserver.BriefBytes>>10)
)

// session handles the requests of one framed connection.
type session struct {
	caller
	conn   *framedserver.Conn
	sender writing.Sender
	// writer says that the budget knows the connection for a store's or a gateway's.
	writer bool
	// greeted says that the budget has been told whether it is the cluster's own.
	greeted bool
	// introduced says that a gateway's last announcement was answered with this replica's ID.
	introduced bool
	calls      atomic.Int32
}

func (s *Server) serveFrames(ctx context.Context, accepted net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := budget.ClientOf(ctx)
	// Readers have a loop of their own, so that no flood of theirs delays a report.
	conn, err := framedserver.NewConn(ctx, accepted, s.writes.Intake, poll.Background, client.Owe)
	if err != nil {
		return
	}
	c := &session{caller: s.newCaller(ctx, reading.OverFrames, client), conn: conn, sender: writing.Sender{Sender: &conn.Sender, Unordered: true}}
	defer s.gateways.leave(c)
	defer s.topology.leave(conn)
	conn.Serve(ctx, c)
}

func (c *session) AwaitRoom(ctx context.Context, op wire.Op, length int) (release func(), err error) {
	switch row := c.server.framed[op]; {
	case row == nil || !row.writes || c.conn.Allow(op) != nil:
		return c.Client.Admit(ctx, length, time.Time{})
	case c.sender.Gateway:
		return func() {}, nil
	default:
		return c.sender.Admit(ctx, length)
	}
}

func (c *session) Handle(ctx context.Context, frame wire.Frame, ticket framedserver.Ticket) error {
	if c.conn.Writes && !c.writer {
		c.writer = true
		c.Client.Writes()
	}
	if !c.greeted && c.conn.Caller.PartOfCluster(c.conn.PartOfCluster) {
		c.Client.ServeCluster()
	}
	c.greeted = true
	switch err := c.start(ctx, frame, ticket); {
	case err == nil:
	case c.writer:
		c.conn.Reply(ticket, nil, err)
	default:
		c.Refuse(ctx, err, c.conn, ticket)
	}
	return nil
}

// start sets about answering a request, or says why not.
func (c *session) start(ctx context.Context, frame wire.Frame, ticket framedserver.Ticket) error {
	s := c.server
	if err := cmp.Or(c.conn.Allow(frame.Op), s.checkCluster(c.conn.ClusterID)); err != nil {
		return err
	}
	switch frame.Op {
	case wire.OpTrip:
		if err := wire.CheckCount(frame.Body); err != nil {
			return err
		}
		d := wire.Decode(frame.Body)
		s.writes.NoteTrip(time.Duration(min(d.Uint(), 1<<32)) * time.Microsecond)
		c.conn.Reply(ticket, nil, nil)
		return nil
	case wire.OpGateway:
		if err := s.gateways.announce(c, string(frame.Body)); err != nil {
			return err
		}
		c.sender.Gateway, c.introduced = true, s.topology.namesSelf()
		c.conn.CarriesOthers()
		frame.Op, frame.Body = wire.OpStatus, nil
	default:
	}
	op := s.framed[frame.Op]
	if err := op.checkLength(len(frame.Body)); err != nil {
		return err
	}
	switch frame.Op {
	case wire.OpStatus:
		s.topology.ask(c.conn, ticket, frame.Body)
		return nil
	case wire.OpReport:
		return s.writes.ProposeReports(&c.sender, frame.Body, c.conn, ticket)
	case wire.OpIDs:
		return s.writes.Propose(state.AllocateIDs, frame.Body, c.conn, ticket)
	case wire.OpTimestamps:
		if c.conn.AmidReports() {
			return s.timestamps.Propose(frame.Body, c.conn, ticket) // It shares their entry, and their answer's packet.
		}
		c.conn.Awaited()
		return s.timestamps.Start(c.conn.Loop(), frame.Body, c.conn, ticket)
	case wire.OpReportStore:
		return c.call(ctx, op, frame.Body, ticket)
	default:
		return c.read(ctx, op.read, frame.Body, ticket)
	}
}

// call answers a short write that has a handler, as gRPC would. The answer opens with what gRPC has in a trailer.
func (c *session) call(ctx context.Context, op *operation, request []byte, ticket framedserver.Ticket) error {
	if len(request) > framedserver.BriefBytes {
		return errLongCall
	}
	if c.calls.Load() >= mostCalls {
		return errManyCalls
	}
	c.calls.Add(1)
	x := &framedExchange{request: bytes.Clone(request)}
	go func() {
		err := c.serve(ctx, op, x)
		c.calls.Add(-1)
		c.conn.Reply(ticket, append(wire.AppendUints(nil, c.server.state.Map.Position()), x.answer...), err)
		c.conn.Flush()
	}()
	return nil
}

// framedExchange is a call with one request and one answer.
type framedExchange struct{ request, answer []byte }

func (x *framedExchange) next() (int, error) { return len(x.request), nil }

func (x *framedExchange) receive(int) ([]byte, func(), error) { return x.request, func() {}, nil }

func (x *framedExchange) Keep(answer []byte) { x.answer = bytes.Clone(answer) }

func (*framedExchange) Send(int) error { return nil }

func (c *session) read(ctx context.Context, open reading.Open, request []byte, ticket framedserver.Ticket) error {
	switch {
	case c.sender.Gateway && c.conn.UnansweredReads() > gatewayReadBytes:
		return errGatewayReads
	case len(request) <= framedserver.BriefBytes:
		c.Start(ctx, open, request, c.conn, ticket, !c.sender.Gateway)
		return nil
	default:
		// A long request is not copied, so the connection waits for its answer.
		return c.Finish(ctx, c.Begin(open, request), time.Time{}, func(answer []byte) { c.conn.Reply(ticket, answer, nil) })
	}
}
