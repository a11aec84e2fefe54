package meta

import (
	"context"
	"net"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/security"
	"quarry.example/quarry/internal/state"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

// flushBytes is how many bytes of answers to reads are gathered before they are written.
const flushBytes = 64 << 10

// session serves one framed connection. Writes and small lookups are answered from other
// goroutines, by way of the outbox, and the rest by the goroutine that reads the socket.
type session struct {
	server    *Server
	conn      net.Conn
	caller    security.Identity
	clusterID uint64
	// denied holds, for each op, why the caller may not use it.
	denied [wire.OpSize + 1]error
	outbox *outbox

	// position is the barrier that the frames being handled have passed, or barrierErr why not.
	passed     bool
	position   uint64
	barrierErr error

	out     []byte
	queries []region.Query
	page    []byte
}

var operations = map[wire.Op]string{
	wire.OpStatus:     quarryv1.ClusterService_Status_FullMethodName,
	wire.OpReport:     quarryv1.MapService_Report_FullMethodName,
	wire.OpIDs:        quarryv1.MapService_AllocateIds_FullMethodName,
	wire.OpTimestamps: quarryv1.MapService_AllocateTimestamps_FullMethodName,
	wire.OpLookup:     quarryv1.MapService_Lookup_FullMethodName,
	wire.OpScan:       quarryv1.MapService_Scan_FullMethodName,
	wire.OpSize:       quarryv1.MapService_Size_FullMethodName,
}

func (s *Server) serveFrames(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &session{server: s, conn: conn, caller: security.PeerOfConn(conn)}
	for op, operation := range operations {
		c.denied[op] = c.caller.May(operation)
	}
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
				c.out = c.out[:0]
			}
		}
		if cap(c.out) > 2*pageBytes {
			c.out, c.page, c.queries = nil, nil, nil
		}
	}
}

func (c *session) handle(ctx context.Context, frame wire.Frame) {
	err := c.admit(frame.Op)
	switch {
	case frame.Op == wire.OpHello:
		d := wire.Decode(frame.Body)
		c.clusterID = d.Uint()
		return
	case err != nil:
	case frame.Op == wire.OpReport || frame.Op == wire.OpIDs || frame.Op == wire.OpTimestamps:
		err = c.write(ctx, frame)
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

func (c *session) admit(op wire.Op) error {
	if op < wire.OpHello || int(op) >= len(c.denied) {
		return refusal.Invalid.Because("this version of Quarry has no operation %d", op)
	}
	if c.denied[op] != nil {
		return c.denied[op]
	}
	return c.server.checkCluster(c.clusterID)
}

// slots returns the outbox's tokens, starting it on first use.
func (c *session) slots(ctx context.Context) chan<- struct{} {
	if c.outbox == nil {
		c.outbox = newOutbox(ctx, c.conn)
	}
	return c.outbox.slots
}

// joinRound leaves a small lookup to the next round, and reports whether it did. A client with many
// under way is better served here, where all that it has sent share one barrier and one write.
func (c *session) joinRound(ctx context.Context, frame wire.Frame) (joined bool) {
	if c.passed {
		return false
	}
	if c.queries, joined = smallLookup(c.queries[:0], frame.Body); !joined {
		return false
	}
	select {
	case c.slots(ctx) <- struct{}{}:
		c.server.lookups.add(c.queries, c.outbox, frame.ID)
		return true
	default:
		return false
	}
}

func (c *session) write(ctx context.Context, frame wire.Frame) error {
	select {
	case c.slots(ctx) <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	var err error
	switch frame.Op {
	case wire.OpIDs:
		err = c.server.propose(state.AllocateIDs, frame.Body, c.outbox, frame.ID)
	case wire.OpTimestamps:
		err = c.server.propose(state.AllocateTimestamps, frame.Body, c.outbox, frame.ID)
	default:
		err = c.server.proposeReports(c.caller, frame.Body, c.outbox, frame.ID)
	}
	if err != nil {
		<-c.outbox.slots
	}
	return err
}

// read appends the body of a read's answer to c.out.
func (c *session) read(ctx context.Context, frame wire.Frame) (err error) {
	if frame.Op == wire.OpStatus {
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
	return c.server.lookup(c.queries, func(span *region.Span) { c.out = appendFound(c.out, span) })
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
