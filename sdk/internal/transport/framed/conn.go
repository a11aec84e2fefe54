// Package framed is the client's end of a connection that carries package wire's frames.
package framed

import (
	"bytes"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/packets"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// DeadAfter is the longest that a connection may owe an answer, and give none, before it should be given up.
const DeadAfter = 10 * time.Second

// Target is a replica, and the way to it.
type Target struct {
	Address string
	// ID and ClusterID are 0 while they are not known.
	ID, ClusterID uint64
	// Gateway, if set, is the address to dial instead. The IDs must then be known.
	Gateway string
}

func (t Target) String() string {
	if t.Gateway != "" {
		return t.Address + " through the gateway " + t.Gateway
	}
	return t.Address
}

// Options set up a Conn.
type Options struct {
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// PartOfCluster says that the caller is a store, feed server or planner.
	PartOfCluster bool
	// AfterAnswers, if set, is called after the answers that arrived together, in place of Flush.
	AfterAnswers func()
}

// Exchange is a request that waits for its answer. The answer's body is only lent.
type Exchange interface {
	Answered(from *Conn, body []byte, err error)
}

// Conn is a framed connection to one replica, on which requests are pipelined. Every exchange
// that is sent gets exactly one answer or error.
type Conn struct {
	Target  Target
	options Options
	cancel  context.CancelFunc
	pinging atomic.Bool
	// writes counts the messages that have been written.
	writes atomic.Uint64
	// answers counts those that have come, and silent says that it was given up.
	answers atomic.Uint64
	silent  atomic.Bool
	// continuedAt is when more of an unfinished answer last came, if ever.
	continuedAt atomic.Pointer[time.Time]

	mu sync.Mutex
	// socket is nil until the connection is made, and held says that a flush is about to follow.
	socket  net.Conn
	held    bool
	err     error
	out     []byte
	nextID  uint32
	pending map[uint32]Exchange
	// unwritten are the trips of the requests in out that are followed.
	unwritten []*hops.Trip
	// arrivedBy is when the last long request, longID, has had its time to reach the server. Its answer clears it.
	arrivedBy time.Time
	longID    uint32
}

// SendingTime is how long a request of this length takes over the slowest link that servers wait for.
func SendingTime(length int) time.Duration { return time.Duration(length) * time.Second / (1 << 20) }

// NarrowestLink is how often SendingTime is doubled for 16 KiB a second, which is served while nobody else waits.
const NarrowestLink = 6

// Patience is how long a server keeps room for a request of this length while others want it.
func Patience(length int) time.Duration { return 2*time.Second + SendingTime(length) }

// Dial returns at once. Requests queue until the connection is made.
func Dial(life context.Context, to Target, options Options) *Conn {
	ctx, cancel := context.WithCancel(life)
	c := &Conn{Target: to, options: options, cancel: cancel, pending: map[uint32]Exchange{}}
	hello := wire.AppendUints(nil, to.ClusterID, to.ID)
	if options.PartOfCluster {
		hello = wire.AppendUints(hello, 1)
	}
	c.out = wire.AppendFrame(nil, 0, wire.OpHello, hello)
	go func() {
		err := c.run(ctx)
		if life.Err() != nil {
			c.Fail(context.Cause(life))
		}
		c.Fail(refusal.Unavailable.Because("%s: %v", to, err))
	}()
	return c
}

func (c *Conn) run(ctx context.Context) error {
	address, role, protocol := c.Target.Address, security.Replica, wire.Protocol
	if c.Target.Gateway != "" {
		address, role, protocol = c.Target.Gateway, security.Gateway, wire.GatewayProtocol
	}
	socket, err := dial.Framed(ctx, address, c.options.TLS, role, protocol)
	if err != nil {
		return err
	}
	polled := poll.SocketOf(socket)
	context.AfterFunc(ctx, func() { _ = polled.Close() })
	if err := polled.Adopt(poll.Main, func(int) {}); err != nil {
		return err
	}
	c.mu.Lock()
	c.socket = socket
	c.mu.Unlock()
	c.Flush()

	var reader *wire.FrameReader
	reader = wire.NewFrameReader(readerFunc(func(p []byte) (int, error) {
		n, err := socket.Read(p)
		if n > 0 && reader.Buffered() {
			c.continuedAt.Store(new(time.Now()))
		}
		return n, err
	}))
	var waiting []Exchange
	return polled.Lend(func() error {
		frames, err := reader.Next()
		if err == nil {
			waiting = c.deliver(frames, waiting[:0])
		}
		return err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// partPatience is twice what a record of TLS takes on the narrowest link.
const partPatience = 2 * time.Second

// Receiving reports whether a long answer is arriving, or has just done so. Any others are behind it, so their silence means nothing.
func (c *Conn) Receiving() bool {
	at := c.continuedAt.Load()
	return at != nil && time.Since(*at) < partPatience
}

// deliver hands out answers that arrived together. The requests that they lead to share a message.
func (c *Conn) deliver(frames []wire.Frame, waiting []Exchange) []Exchange {
	c.mu.Lock()
	for _, frame := range frames {
		if frame.Op == wire.OpStamps {
			c.noteStamps(hops.DecodeStamps(frame.Body))
		}
		waiting = append(waiting, c.pending[frame.ID])
		delete(c.pending, frame.ID)
		if frame.ID == c.longID {
			c.arrivedBy = time.Time{}
		}
	}
	c.answers.Add(uint64(len(frames)))
	c.held = c.options.AfterAnswers == nil
	c.mu.Unlock()
	for i, frame := range frames {
		if waiting[i] != nil {
			waiting[i].Answered(c, frame.Body, frame.Err())
		}
	}
	clear(waiting)
	if c.options.AfterAnswers != nil {
		c.options.AfterAnswers()
		return waiting
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = false
	c.write()
	return waiting
}

func tripOf(e Exchange) *hops.Trip {
	if carrier, ok := e.(hops.Carrier); ok {
		return carrier.Trip()
	}
	return nil
}

func (c *Conn) noteStamps(stamps hops.Stamps) {
	if trip := tripOf(c.pending[stamps.ID]); trip != nil {
		trip.Near.Arrived, trip.Near.Left, trip.Near.Returned, trip.Far = stamps.Arrived, stamps.Left, hops.Now(), stamps.Far
	}
}

// Queue copies a request, for Flush to write, and returns the number of the message that it will be in.
// If the connection has failed it returns why, and e hears nothing.
func (c *Conn) Queue(op wire.Op, body []byte, e Exchange) (message uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		var stamped uint32
		if trip := tripOf(e); trip != nil {
			stamped, c.unwritten = hops.Stamped, append(c.unwritten, trip)
		}
		// IDs wrap within a day, and a watch can wait for longer. No request has ID 0.
		for taken := true; taken; taken = c.nextID == 0 || c.pending[c.nextID] != nil {
			c.nextID = (c.nextID+1)%hops.Stamped | stamped
		}
		c.pending[c.nextID], c.out = e, wire.AppendFrame(c.out, c.nextID, op, body)
		if len(body) > wire.WholeBatchBytes {
			c.arrivedBy, c.longID = time.Now().Add(SendingTime(len(body))), c.nextID
		}
	}
	return c.writes.Load() + 1, c.err
}

// AllowUntil gives the long request that was just queued more time to arrive.
func (c *Conn) AllowUntil(arrivedBy time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending[c.nextID] != nil {
		c.arrivedBy, c.longID = arrivedBy, c.nextID
	}
}

// ArrivedBy returns the time before which silence means nothing, since pings may be behind a long request.
func (c *Conn) ArrivedBy() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.arrivedBy
}

// Answers returns how many have come.
func (c *Conn) Answers() uint64 { return c.answers.Load() }

// Packets returns the kernel's count of them.
func (c *Conn) Packets() packets.Count {
	c.mu.Lock()
	defer c.mu.Unlock()
	return packets.Of(c.socket)
}

// Written returns the number of the last message that was written.
func (c *Conn) Written() uint64 { return c.writes.Load() }

// Flush writes what is queued as one message. It does not wait for the network.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.write()
}

func (c *Conn) write() {
	if c.socket != nil && !c.held && len(c.out) > 0 {
		c.writes.Add(1)
		for _, trip := range c.unwritten {
			trip.Near.Sent = hops.Now()
		}
		c.unwritten = slices.Delete(c.unwritten, 0, len(c.unwritten))
		_, _ = c.socket.Write(c.out) // A failed write needs no handling: the next read fails too.
		c.out = wire.Recycle(c.out)
	}
}

// Send is Queue and Flush. If the connection has failed, e hears of it before Send returns.
func (c *Conn) Send(op wire.Op, body []byte, e Exchange) {
	if _, err := c.Queue(op, body, e); err != nil {
		e.Answered(c, nil, err)
	} else {
		c.Flush()
	}
}

// Call is Send for a caller that waits, up to DeadAfter. The answer is the caller's to keep.
func (c *Conn) Call(op wire.Op, body []byte) ([]byte, error) {
	return c.callOrGiveUp(op, body, DeadAfter)
}

// callOrGiveUp gives the connection up after so much silence.
func (c *Conn) callOrGiveUp(op wire.Op, body []byte, silence time.Duration) ([]byte, error) {
	w, wait := &waiter{done: make(chan error, 1)}, silence+max(time.Until(c.ArrivedBy()), 0)
	for c.Send(op, body, w); ; wait = partPatience {
		select {
		case err := <-w.done:
			return w.body, err
		case <-time.After(wait):
		}
		if !c.Receiving() {
			c.GiveUp()
		}
	}
}

// CallWithin is Call for a caller that waits until ctx ends, and leaves the connection open.
func (c *Conn) CallWithin(ctx context.Context, op wire.Op, body []byte) ([]byte, error) {
	w := &waiter{done: make(chan error, 1)}
	c.Send(op, body, w)
	select {
	case err := <-w.done:
		return w.body, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Ask is CallWithin for an op whose request and answer are protobuf messages.
func (c *Conn) Ask(ctx context.Context, op wire.Op, request, response proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return refusal.Invalid.If(err)
	}
	if body, err = c.CallWithin(ctx, op, body); err != nil {
		return err
	}
	return refusal.Unavailable.If(proto.Unmarshal(body, response))
}

type waiter struct {
	body []byte
	done chan error
}

func (w *waiter) Answered(_ *Conn, body []byte, err error) {
	w.body = bytes.Clone(body)
	w.done <- err
}

// Ping gives the connection up unless it answers a ping in time. It does not wait, and does nothing while one is unanswered.
func (c *Conn) Ping(patience time.Duration) {
	if c.pinging.Swap(true) {
		return
	}
	go func() {
		defer c.pinging.Store(false)
		_, _ = c.callOrGiveUp(wire.OpStatus, nil, min(patience, DeadAfter)) // A refusal is an answer too.
	}()
}

// GiveUp is Fail for a connection that has been silent for too long.
func (c *Conn) GiveUp() {
	c.silent.Store(true)
	c.Fail(refusal.Unavailable.Because("%s has stopped answering", c.Target))
}

// GivenUp reports whether GiveUp has been called.
func (c *Conn) GivenUp() bool { return c.silent.Load() }

// Fail closes the connection, and gives err to every exchange that waits or comes later.
func (c *Conn) Fail(err error) {
	c.mu.Lock()
	if c.err == nil {
		c.err = err
	}
	err, pending := c.err, c.pending
	c.pending = nil
	c.mu.Unlock()
	c.cancel()
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		pending[id].Answered(c, nil, err)
	}
}

// Err returns why the connection is of no more use, or nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}
