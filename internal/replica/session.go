package replica

import (
	"cmp"
	"context"
	"net"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
	"quarry.example/quarry/server/internal/transport/budget"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// A gateway counts a request as answered a moment before its reservation here ends.
const gatewayRequests = 2 * framedserver.GatewayRequests

// session serves one framed connection. Its goroutine reads the socket, and others write the answers.
type session struct {
	caller
	guard     *framedserver.Guard
	clusterID uint64
	outbox    *framedserver.Outbox
	sender    writing.Sender
	pipeline  *reading.Pipeline
	// writes says that the connection has carried one.
	writes bool
}

func (s *Server) serveFrames(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &session{caller: s.newCaller(reading.OverFrames, budget.ClientOf(ctx)), guard: framedserver.NewGuard(ctx)}
	c.outbox = framedserver.NewOutbox(conn, c.Client.Owe)
	c.sender.Caller, c.sender.Intake, c.sender.HangUp = c.guard.Caller, s.writes.Intake, func() { _ = conn.Close() }
	defer s.gateways.leave(c)
	defer s.topology.leave(c.outbox)
	reader := wire.NewFrameReader(conn)
	reader.BacklogBytes = budget.SmallRequestBytes
	for err := error(nil); err == nil; {
		err = c.serveSome(ctx, reader)
	}
}

// serveSome handles the frames that have arrived. A long request is received only once it has room.
func (c *session) serveSome(ctx context.Context, reader *wire.FrameReader) error {
	op, length, err := reader.Peek()
	if err = cmp.Or(err, c.outbox.Drained(ctx)); err != nil {
		return err
	}
	if row := c.server.framed[op]; length > budget.SmallRequestBytes && (row == nil || !row.writes || c.guard.Admit(op) != nil) {
		release, err := c.Client.Admit(ctx, length, time.Time{})
		if err != nil {
			return err
		}
		defer release()
		defer reader.Shrink()
	} else if length > framedserver.ShortBytes && !c.sender.Gateway {
		release, err := c.sender.Admit(ctx, length)
		if err != nil {
			return err
		}
		defer release()
		defer reader.Shrink()
	}
	frames, err := reader.Next()
	for _, frame := range frames {
		if err := c.handle(ctx, frame); err != nil {
			// Pacing a connection that carries writes would delay those.
			if !c.writes {
				c.Pace(ctx)
			}
			c.outbox.Put(frame.ID, nil, err)
			c.outbox.Flush()
		}
	}
	if c.pipeline != nil {
		c.pipeline.Submit()
	}
	return err
}

func (c *session) handle(ctx context.Context, frame wire.Frame) error {
	if frame.Op == wire.OpHello {
		d := wire.Decode(frame.Body)
		c.clusterID = d.Uint()
		return nil
	}
	if err := cmp.Or(c.guard.Admit(frame.Op), c.server.checkCluster(c.clusterID)); err != nil {
		return err
	}
	if frame.Op == wire.OpGateway {
		if err := c.server.gateways.announce(c, string(frame.Body)); err != nil {
			return err
		}
		c.sender.Gateway = true
		c.noteWrite()
		frame.Op, frame.Body = wire.OpStatus, nil
	}
	op := c.server.framed[frame.Op]
	switch err := op.checkLength(len(frame.Body)); {
	case err != nil:
		return err
	case op.read != nil:
		return c.read(ctx, op.read, frame)
	case op.writes:
		return c.write(ctx, frame)
	default:
		c.server.topology.ask(c.outbox, frame.ID, frame.Body)
		c.outbox.Flush()
		return nil
	}
}

func (c *session) read(ctx context.Context, open reading.Open, frame wire.Frame) error {
	if c.pipeline == nil {
		c.pipeline = c.NewPipeline(ctx, c.outbox, c.sender.Gateway)
	}
	if len(frame.Body) <= budget.SmallRequestBytes {
		return c.pipeline.Add(open, frame)
	}
	// A long request is not copied, so the connection waits for its answer.
	c.pipeline.Submit()
	return c.Finish(ctx, c.Begin(open, frame.Body), time.Time{}, func(answer []byte) {
		c.outbox.Put(frame.ID, answer, nil)
		c.outbox.Flush()
	})
}

func (c *session) noteWrite() {
	if !c.writes {
		c.writes = true
		c.Client.Writes()
	}
}

func (c *session) write(ctx context.Context, frame wire.Frame) error {
	c.noteWrite()
	room, writes := writing.ClientRequests, c.server.writes
	if c.sender.Gateway {
		room = gatewayRequests
	}
	err := c.outbox.Reserve(ctx, room)
	if err != nil {
		return err
	}
	switch frame.Op {
	case wire.OpIDs:
		err = writes.Propose(state.AllocateIDs, frame.Body, c.outbox, frame.ID)
	case wire.OpTimestamps:
		err = writes.Propose(state.AllocateTimestamps, frame.Body, c.outbox, frame.ID)
	default:
		c.sender.Pause(ctx)
		c.outbox.SetPace(writes.Pace())
		err = writes.ProposeReports(&c.sender, frame.Body, c.outbox, frame.ID)
	}
	if err != nil {
		c.outbox.Reply(frame.ID, nil, err)
		c.outbox.Flush()
	}
	return nil
}
