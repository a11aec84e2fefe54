package framedserver

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/serving/buffers"
)

const (
	// BriefBytes is the longest request that is handled on a loop.
	BriefBytes = wire.BriefBytes
	// WriteOverhead is added to the length of each write that awaits its answer, which bounds their number too.
	WriteOverhead = 1 << 10
	// asideBytes is the most that waits for another goroutine to write it. A client that is owed more is read no further
	// until that has been written, since only a write shows whether it takes its answers.
	asideBytes = 64 << 10
)

// A connection has credit in bytes for each kind of request, and is not read while it has used one up. One long batch
// can use up that for writes, which is why allocations have their own.
const reads, writes, allocations, kinds = 0, 1, 2, 3

// The Go client sends nothing of a kind once it has used up clientCredit, so its pings are always read. gatewayCredit is
// more than a gateway does, since many clients share its connection.
var clientCredit, gatewayCredit = [kinds]int64{2*wire.ReadWindow + 4<<10, StoreBytes, StoreBytes}, [kinds]int64{64 << 20, 64 << 20, 64 << 20}

// Ticket names a request that awaits its answer.
type Ticket struct {
	ID uint32
	// weight is what it has taken of the connection's credit of one kind.
	weight int32
	kind   uint8
	op     wire.Op
	// Stamps is nil unless the client asked for them.
	Stamps *hops.Stamps
}

// Handler handles one connection's requests, one at a time.
type Handler interface {
	// AwaitRoom waits until a request of over BriefBytes may be received. Its room lasts until it has been handled.
	// An error refuses the request, which is then passed over.
	AwaitRoom(ctx context.Context, op wire.Op, length int) (release func(), err error)
	// Handle must see to it that the request gets one Reply, or else return an error, which ends the connection.
	// It may wait only if the request is longer than BriefBytes. The frame is only lent.
	Handle(ctx context.Context, frame wire.Frame, ticket Ticket) error
}

// Conn is one client's connection. Its requests are read and handled by a loop, and by its own goroutine
// only when one has to wait. Whoever gives an answer also writes it, unless that is a writeLoop, and a slow client never
// holds that up.
type Conn struct {
	Guard
	Sender
	// ClusterID and ReplicaID are whom the client means to reach.
	ClusterID, ReplicaID uint64
	// PartOfCluster is the client's own word that it is.
	PartOfCluster bool
	// Writes says that it has carried a write.
	Writes bool

	conn   net.Conn
	socket *poll.Socket
	loop   *poll.Loop
	// writeLoop is nil until it has carried a write.
	writeLoop  *writeLoop
	reader     *wire.FrameReader
	credit     *[kinds]int64
	unanswered [kinds]atomic.Int64
	answered   wake.Signal
	// reports says that it has carried some.
	reports bool

	mu  sync.Mutex
	out *[]byte
	// stamped has the place in out of each hops.Stamps.
	stamped []int
	// owed is the length of out, and aside says that the writeLoop will have it flushed. The loop reads them without mu, which
	// is held during a write.
	owed  atomic.Int64
	aside atomic.Bool
}

// NewConn returns the Conn of a connection that a port accepted, whose handler was given ctx. It starts
// on loop, and moves to one of the Intake's with its first write. owe is as for poll.Socket.Adopt.
func NewConn(ctx context.Context, conn net.Conn, intake *Intake, loop *poll.Loop, owe func(bytes int)) (*Conn, error) {
	c := &Conn{
		Guard: newGuard(security.PeerOf(ctx)), conn: conn, socket: poll.SocketOf(conn),
		loop: loop, credit: &clientCredit, answered: wake.NewSignal(),
	}
	c.Caller, c.From, c.Intake, c.HangUp = security.PeerOf(ctx), conn.RemoteAddr().String(), intake, func() { _ = c.socket.Close() }
	c.reader = wire.NewFrameReader(hearing{c})
	c.reader.BacklogBytes = BriefBytes
	return c, c.socket.Adopt(loop, owe)
}

// hearing reads a connection, and tells its Sender.
type hearing struct{ *Conn }

func (h hearing) Read(p []byte) (int, error) {
	n, err := h.conn.Read(p)
	h.Heard()
	return n, err
}

// CarriesOthers gives the connection a gateway's credit. Only its Handler may call it.
func (c *Conn) CarriesOthers() { c.credit = &gatewayCredit }

// UnansweredReads returns how much of its credit for reads is in use.
func (c *Conn) UnansweredReads() int64 { return c.unanswered[reads].Load() }

// Loop returns the loop that reads the connection.
func (c *Conn) Loop() *poll.Loop { return c.loop }

// AmidReports says whether the present request has reports unanswered before it, or may have some behind it in its message.
// Only its Handler may call it.
func (c *Conn) AmidReports() bool {
	return c.unanswered[writes].Load() > 0 || c.reports && c.reader.Buffered()
}

// Awaited is its loop's, unless the connection carries reports, whose sender has more to do than wait. Only its Handler may call it.
func (c *Conn) Awaited() {
	if !c.reports {
		c.loop.Awaited()
	}
}

func kindOf(op wire.Op) uint8 {
	switch op {
	case wire.OpReport, wire.OpGateway:
		return writes
	case wire.OpIDs, wire.OpTimestamps, wire.OpReportStore:
		return allocations
	default:
		return reads
	}
}

var errMustWait = errors.New("the next request must wait")

// Serve handles requests until the connection or ctx ends.
func (c *Conn) Serve(ctx context.Context, h Handler) {
	step := func() error {
		op, length, err := c.reader.Peek()
		if err == nil && (length > BriefBytes || !c.hasCredit(op) || c.socket.Backlogged() || c.paused() || c.beginsToWrite(op) || c.owesTooMuch()) {
			err = errMustWait
		}
		if err == nil {
			err = c.handleNext(ctx, h)
		}
		if err != nil || !c.reader.Buffered() {
			c.endTurn()
		}
		return err
	}
	for err := error(nil); err == nil; {
		err = c.socket.Lend(step)
		c.Flush()
		if errors.Is(err, errMustWait) {
			err = c.awaitNext(ctx, h)
		}
	}
}

// endTurn sees to the answers that were given on the loop.
func (c *Conn) endTurn() {
	switch {
	case !c.reports:
		c.Flush() // Its client may do nothing until it is answered, and a handover would slow every call.
	case c.owed.Load() > 0 && !c.aside.Swap(true):
		c.writeLoop.flushAside(c)
	}
}

func (c *Conn) owesTooMuch() bool { return c.reports && c.owed.Load() > asideBytes }

func (c *Conn) hasCredit(op wire.Op) bool {
	return c.unanswered[kindOf(op)].Load() < c.credit[kindOf(op)]
}

func (c *Conn) beginsToWrite(op wire.Op) bool {
	return !c.Writes && kindOf(op) != reads && c.Allow(op) == nil
}

// awaitNext waits until the next request may be handled, and handles it if it is long.
func (c *Conn) awaitNext(ctx context.Context, h Handler) error {
	op, length, _ := c.reader.Peek() // It has been read.
	if c.beginsToWrite(op) {
		c.Writes, c.writeLoop = true, c.Intake.nextLoop()
		c.loop = c.writeLoop.Loop
		c.socket.Move(c.loop)
	}
	for !c.hasCredit(op) && ctx.Err() == nil {
		select {
		case <-c.answered:
		case <-ctx.Done():
		}
	}
	c.Pause(ctx)
	if err := c.socket.Drained(ctx); err != nil || length <= BriefBytes {
		return err
	}
	release, err := h.AwaitRoom(ctx, op, length)
	defer c.Flush()
	if err != nil {
		return c.refuseNext(ctx, op, err)
	}
	defer release()
	if length > ShortBytes {
		defer c.reader.Shrink()
	}
	return c.handleNext(ctx, h)
}

func (c *Conn) refuseNext(ctx context.Context, op wire.Op, cause error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	id, err := c.reader.Skip()
	if err == nil {
		c.Reply(Ticket{ID: id, op: op}, nil, cause)
	}
	return err
}

func (c *Conn) handleNext(ctx context.Context, h Handler) error {
	frame, err := c.reader.One()
	if err != nil {
		return err
	}
	if len(frame.Body) > ShortBytes {
		c.heardAt.Store(nil) // It owes no more, however long the Handler takes.
	}
	if frame.Op == wire.OpHello {
		d := wire.Decode(frame.Body)
		c.ClusterID, c.ReplicaID = d.Uint(), d.Uint()
		c.PartOfCluster = d.More() && d.Uint() == 1
		return nil
	}
	ticket := Ticket{ID: frame.ID, op: frame.Op, kind: kindOf(frame.Op), weight: int32(wire.ReadWeight(len(frame.Body)))}
	if ticket.kind != reads {
		ticket.weight = int32(len(frame.Body) + WriteOverhead)
	}
	if frame.ID&hops.Stamped != 0 && frame.Op == wire.OpReport {
		ticket.Stamps = &hops.Stamps{ID: frame.ID, Arrived: hops.Now()}
	}
	c.unanswered[ticket.kind].Add(int64(ticket.weight))
	c.reports = c.reports || frame.Op == wire.OpReport && c.Writes
	return h.Handle(ctx, frame, ticket)
}

// Reply adds an answer, or a refusal, to the next write. It copies body. An answer that a Handler gives at once needs no Flush.
func (c *Conn) Reply(ticket Ticket, body []byte, err error) {
	op := wire.OpDone
	if err != nil {
		op, body = wire.OpRefused, wire.RefusalBody(err)
		c.LogIfDenied(ticket.op, err)
	}
	c.mu.Lock()
	if ticket.Stamps != nil {
		c.addStamps(ticket.Stamps)
	}
	c.out = buffers.Grow(c.out, wire.HeaderBytes+len(body))
	*c.out = wire.AppendFrame(*c.out, ticket.ID, op, body)
	c.owed.Store(int64(len(*c.out)))
	c.mu.Unlock()
	c.unanswered[ticket.kind].Add(-int64(ticket.weight))
	c.answered.Raise()
}

func (c *Conn) addStamps(stamps *hops.Stamps) {
	c.out = buffers.Grow(c.out, wire.HeaderBytes+hops.StampsBytes)
	start := len(*c.out)
	*c.out = wire.EndFrame(stamps.Append(wire.BeginFrame(*c.out, 0, wire.OpStamps)), start)
	c.stamped = append(c.stamped, start+wire.HeaderBytes)
}

// Flush writes the answers that have been given, if any.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed.Store(0)
	c.aside.Store(false)
	if c.out != nil {
		for _, at := range c.stamped {
			hops.SetLeft((*c.out)[at:], hops.Now())
		}
		c.stamped = c.stamped[:0]
		_, _ = c.conn.Write(*c.out) // A failed write needs no handling: the next read fails too.
		buffers.Put(c.out)
		c.out = nil
	}
}

// flushesPerGoroutine take up to half a millisecond, which is several times what starting one costs.
const flushesPerGoroutine = 36

// FlushAll flushes each of to, on several goroutines if they are many. It does not keep the slice.
func FlushAll(to []Replier) {
	for parts := (len(to) + flushesPerGoroutine - 1) / flushesPerGoroutine; parts > 1; parts-- {
		share := len(to) / parts
		go FlushAll(slices.Clone(to[:share]))
		to = to[share:]
	}
	for _, replier := range to {
		replier.Flush()
	}
}
