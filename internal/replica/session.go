package replica

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/transport/budget"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// gatewayAheadBytes is aheadBytes for a gateway's connection. That carries reports too, so it is
// always read, and past this its reads are refused.
const gatewayAheadBytes = 8 << 20

var errGatewayReads = refusal.Overloaded.Because("this replica has too many reads waiting from the gateway")

// session serves one framed connection. Its goroutine reads the socket and answers only what needs
// no wait. Writes are answered by way of the outbox, and reads by framedReads.
type session struct {
	caller
	conn      net.Conn
	guard     *framedserver.Guard
	clusterID uint64
	outbox    *framedserver.Outbox
	sender    sender
	reads     *framedReads
	// writes and gateway say what the connection has been used for.
	writes, gateway bool
	// unwoken says that reads has not been told of the latest.
	unwoken bool
	out     []byte
}

func (s *Server) serveFrames(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &session{caller: caller{transport: &overFrames, server: s, client: budget.ClientOf(ctx)}, conn: conn, guard: framedserver.NewGuard(ctx)}
	c.sender.Caller, c.sender.Intake, c.sender.HangUp = c.guard.Caller, s.intake, func() { _ = conn.Close() }
	defer s.gateways.leave(c)
	for reader := wire.NewFrameReader(conn); ; {
		if c.serveSome(ctx, reader) != nil {
			return
		}
	}
}

// serveSome handles the frames that have arrived. A long request is received only once it has room.
func (c *session) serveSome(ctx context.Context, reader *wire.FrameReader) error {
	op, length, err := reader.Peek()
	if err != nil {
		return err
	}
	if row := c.server.framed[op]; length > budget.SmallRequestBytes && (row == nil || !row.writes || c.guard.Admit(op) != nil) {
		release, err := c.client.Admit(ctx, length, time.Time{})
		if err != nil {
			return err
		}
		defer release()
		defer reader.Shrink()
	} else if length > framedserver.ShortBytes && !c.gateway {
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
			c.paceReader(ctx)
			c.out = wire.AppendRefusal(c.out, frame.ID, err)
		}
	}
	c.wakeReads()
	if len(c.out) > 0 && err == nil {
		_, err = c.conn.Write(c.out)
		c.out = wire.Recycle(c.out)
	}
	return cmp.Or(err, ctx.Err())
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
		c.answers(ctx, gatewayRequests)
		if err := c.server.gateways.announce(c, string(frame.Body)); err != nil {
			return err
		}
		c.gateway, c.sender.gateway = true, true
		c.noteWrite()
		return c.probe(frame.ID)
	}
	op := c.server.framed[frame.Op]
	switch err := op.checkLength(len(frame.Body)); {
	case err != nil:
		return err
	case op.read != nil:
		return c.read(ctx, op, frame)
	case op.writes:
		c.noteWrite()
		c.write(ctx, frame)
		return nil
	default:
		return c.probe(frame.ID)
	}
}

func (c *session) noteWrite() {
	if !c.writes {
		c.writes = true
		c.client.Writes()
	}
}

// paceReader is pace, unless that could delay a write.
func (c *session) paceReader(ctx context.Context) {
	if !c.writes {
		c.wakeReads()
		c.pace(ctx)
	}
}

// probe answers outside the budget, since a client takes a slow answer for a failed replica.
func (c *session) probe(id uint32) error {
	status, err := appendMessage(nil, c.server.role())
	if err == nil {
		c.out = wire.AppendFrame(c.out, id, wire.OpDone, status)
	}
	return err
}

func (c *session) read(ctx context.Context, op *operation, frame wire.Frame) error {
	if c.reads == nil {
		c.reads = startFramedReads(ctx, &c.caller, c.conn)
	}
	if c.gateway && !c.reads.hasRoom(gatewayAheadBytes) {
		return errGatewayReads
	}
	for !c.gateway && !c.reads.hasRoom(aheadBytes) && ctx.Err() == nil {
		c.waitFor(c.reads.taken)
	}
	r := framedRead{id: frame.ID, deadline: time.Now().Add(readPatience)}
	if len(frame.Body) > budget.SmallRequestBytes {
		r.answered = make(chan struct{})
		defer c.waitFor(r.answered)
	} else {
		frame.Body = bytes.Clone(frame.Body)
	}
	r.pendingRead, c.unwoken = c.begin(op.read, frame.Body), true
	c.reads.add(r)
	return nil
}

func (c *session) wakeReads() {
	if c.unwoken {
		c.unwoken = false
		raise(c.reads.wake)
	}
}

func (c *session) waitFor(signal <-chan struct{}) {
	c.wakeReads()
	select {
	case <-signal:
	case <-c.reads.stopped:
	}
}
