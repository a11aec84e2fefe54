package replica

import (
	"cmp"
	"context"
	"net"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

const (
	// flushBytes is how many bytes of answers to reads are gathered before they are written.
	flushBytes = 64 << 10
	// clientRequests is how many of a connection's writes and small lookups may await their answer,
	// or the client's reading it. Past that the connection is not read.
	clientRequests = 64
	// A gateway counts a request as answered a moment before its reservation here ends.
	gatewayRequests = 2 * framedserver.GatewayRequests
)

// session serves one framed connection. Writes and small lookups are answered from other
// goroutines, by way of the outbox, and the rest by the goroutine that reads the socket.
type session struct {
	server    *Server
	conn      net.Conn
	guard     *framedserver.Guard
	clusterID uint64
	outbox    *framedserver.Outbox

	// position is the barrier that the frames being handled have passed, or barrierErr why not.
	passed     bool
	position   uint64
	barrierErr error

	out     []byte
	queries []region.Query
	page    []byte
}

func (s *Server) serveFrames(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &session{server: s, conn: conn, guard: framedserver.NewGuard(ctx)}
	defer s.gateways.leave(c)
	reader := wire.NewFrameReader(conn)
	for {
		frames, err := reader.Next()
		if err != nil {
			return
		}
		// All these frames arrived before the barrier that the first read waits for.
		c.passed = false
		for i, frame := range frames {
			c.handle(ctx, frame)
			if len(c.out) >= flushBytes || len(c.out) > 0 && i == len(frames)-1 {
				if _, err := conn.Write(c.out); err != nil {
					return
				}
				c.out = spoil.Slice(c.out)
			}
		}
		if cap(c.out) > 2*pageBytes {
			c.out, c.page, c.queries = nil, nil, nil
		}
	}
}

func (c *session) handle(ctx context.Context, frame wire.Frame) {
	err := cmp.Or(c.guard.Admit(frame.Op), c.server.checkCluster(c.clusterID))
	switch {
	case frame.Op == wire.OpHello:
		d := wire.Decode(frame.Body)
		c.clusterID = d.Uint()
		return
	case err != nil:
	case frame.Op == wire.OpReport || frame.Op == wire.OpIDs || frame.Op == wire.OpTimestamps:
		c.write(ctx, frame)
	case frame.Op == wire.OpLookup && c.joinRound(ctx, frame):
	default:
		start := len(c.out)
		c.out = wire.BeginFrame(c.out, frame.ID, wire.OpDone)
		if err = c.read(ctx, frame); err == nil {
			wire.EndFrame(c.out, start)
		} else {
			c.out = c.out[:start]
		}
	}
	if err != nil {
		c.out = wire.AppendRefusal(c.out, frame.ID, err)
	}
}

// answers returns the outbox, starting it with so much room on first use.
func (c *session) answers(ctx context.Context, room int) *framedserver.Outbox {
	if c.outbox == nil {
		c.outbox = framedserver.NewOutbox(ctx, c.conn, room)
	}
	return c.outbox
}

// joinRound leaves a small lookup to the next round, and reports whether it did. A client with many
// under way is better served here, where all that it has sent share one barrier and one write.
func (c *session) joinRound(ctx context.Context, frame wire.Frame) (joined bool) {
	if c.passed {
		return false
	}
	var err error
	if c.queries, err = wire.DecodeSmallLookup(c.queries[:0], frame.Body); err != nil || !c.answers(ctx, clientRequests).TryReserve() {
		return false
	}
	c.server.lookups.add(c.queries, c.outbox, frame.ID)
	return true
}

func (c *session) write(ctx context.Context, frame wire.Frame) {
	if c.answers(ctx, clientRequests).Reserve(ctx) != nil {
		return
	}
	var err error
	switch frame.Op {
	case wire.OpIDs:
		err = c.server.propose(state.AllocateIDs, frame.Body, c.outbox, frame.ID)
	case wire.OpTimestamps:
		err = c.server.propose(state.AllocateTimestamps, frame.Body, c.outbox, frame.ID)
	default:
		err = c.server.proposeReports(c.guard.Caller, frame.Body, c.outbox, frame.ID)
	}
	if err != nil {
		c.outbox.Reply(frame.ID, nil, err)
	}
}

// read appends the body of a read's answer to c.out.
func (c *session) read(ctx context.Context, frame wire.Frame) (err error) {
	if frame.Op == wire.OpGateway {
		c.answers(ctx, gatewayRequests)
		if err := c.server.gateways.announce(c, string(frame.Body)); err != nil {
			return err
		}
	}
	if frame.Op == wire.OpStatus || frame.Op == wire.OpGateway {
		c.out, err = proto.MarshalOptions{}.MarshalAppend(c.out, c.server.role())
		return err
	}
	if !c.passed {
		c.position, c.barrierErr = c.server.barrier(ctx)
		c.passed = true
	}
	switch {
	case c.barrierErr != nil:
		return c.barrierErr
	case frame.Op == wire.OpLookup:
		return c.lookup(frame.Body)
	case frame.Op == wire.OpScan:
		return c.scan(frame.Body)
	default:
		return c.size(ctx, frame.Body)
	}
}

func (c *session) lookup(body []byte) (err error) {
	if c.queries, err = wire.DecodeQueries(c.queries[:0], body); err != nil {
		return refusal.Invalid.If(err)
	}
	start := len(c.out)
	err = c.server.lookup(c.queries, func(span *region.Span) { c.out = appendFound(c.out, span) })
	if len(c.out)-start > region.MaxMessageBytes {
		return errLongAnswer
	}
	return err
}

func (c *session) scan(body []byte) error {
	var request quarryv1.ScanRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return refusal.Invalid.If(err)
	}
	c.page = c.page[:0]
	next, err := c.server.scan(&request, func(span *region.Span) { c.page = wire.AppendSpan(c.page, span) })
	c.out = append(wire.AppendBytes(c.out, next), c.page...)
	return err
}

func (c *session) size(ctx context.Context, body []byte) error {
	d := wire.Decode(body)
	keys := d.Range()
	if err := d.Err(); err != nil {
		return refusal.Invalid.If(err)
	}
	size, err := c.server.size(ctx, c.position, keys)
	c.out = wire.AppendSize(c.out, size)
	return err
}
