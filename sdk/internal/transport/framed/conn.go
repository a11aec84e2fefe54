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

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// DeadAfter is the longest that a connection may owe an answer, and give none, before it should be given up.
	DeadAfter = 10 * time.Second
	// inlineBytes is how much may be unanswered for a caller to write the socket itself. That
	// saves waking a goroutine, and so little fits in any socket's buffer without blocking.
	inlineBytes = 16 << 10
)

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
	// Gap, if set, gives the least time between two writes. Requests that come meanwhile share the second.
	Gap func() time.Duration
	// AfterAnswers, if set, is called after the answers that arrived together, on their goroutine.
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
	pace    atomic.Int64
	pinging atomic.Bool

	mu     sync.Mutex
	socket net.Conn
	err    error
	out    []byte
	spare  []byte
	// writing says that out will be written without another Flush.
	writing   bool
	nextID    uint32
	pending   map[uint32]request
	owedBytes int
}

type request struct {
	exchange Exchange
	bytes    int
}

// Dial returns at once. Requests queue until the connection is made.
func Dial(life context.Context, to Target, options Options) *Conn {
	ctx, cancel := context.WithCancel(life)
	c := &Conn{Target: to, options: options, cancel: cancel, pending: map[uint32]request{}, writing: true}
	c.out = wire.AppendFrame(nil, 0, wire.OpHello, wire.AppendUints(nil, to.ClusterID, to.ID))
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
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c.mu.Lock()
	c.socket = socket
	c.mu.Unlock()
	go c.writeAll()

	reader := wire.NewFrameReader(socket)
	var waiting []Exchange
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		waiting = c.deliver(frames, waiting[:0])
	}
}

// deliver hands out answers that arrived together. The requests that they lead to share a write.
func (c *Conn) deliver(frames []wire.Frame, waiting []Exchange) []Exchange {
	if c.options.AfterAnswers != nil {
		defer c.options.AfterAnswers()
	}
	c.mu.Lock()
	for _, frame := range frames {
		if frame.Op == wire.OpPace {
			d := wire.Decode(frame.Body)
			c.pace.Store(int64(d.Uint()))
			waiting = append(waiting, nil)
			continue
		}
		r := c.pending[frame.ID]
		delete(c.pending, frame.ID)
		waiting, c.owedBytes = append(waiting, r.exchange), c.owedBytes-r.bytes
	}
	held := len(frames) > 1 && !c.writing && c.options.Gap == nil
	c.writing = c.writing || held
	c.mu.Unlock()
	for i, frame := range frames {
		if waiting[i] != nil {
			waiting[i].Answered(c, frame.Body, frame.Err())
		}
	}
	if held {
		c.mu.Lock()
		c.startWrite()
	}
	clear(waiting)
	return waiting
}

// Pace returns how long the server last asked heartbeats to wait for others, or 0 if it has not.
func (c *Conn) Pace() time.Duration { return time.Duration(c.pace.Load()) * time.Microsecond }

// Queue copies a request, for Flush to write. If the connection has failed it returns why, and e hears nothing.
func (c *Conn) Queue(op wire.Op, body []byte, e Exchange) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		// IDs wrap within a day, and a watch can wait for longer. No request has ID 0.
		for c.nextID++; c.nextID == 0 || c.pending[c.nextID].exchange != nil; {
			c.nextID++
		}
		c.pending[c.nextID] = request{exchange: e, bytes: wire.HeaderBytes + len(body)}
		c.out, c.owedBytes = wire.AppendFrame(c.out, c.nextID, op, body), c.owedBytes+wire.HeaderBytes+len(body)
	}
	return c.err
}

// Flush has what is queued written, and does not wait for the network.
func (c *Conn) Flush() {
	if c.mu.Lock(); c.writing {
		c.mu.Unlock()
	} else {
		c.startWrite()
	}
}

// startWrite releases c.mu.
func (c *Conn) startWrite() {
	defer c.mu.Unlock()
	c.writing = len(c.out) > 0
	if c.writing && c.owedBytes <= inlineBytes && c.options.Gap == nil {
		c.writeOnce()
	}
	if c.writing {
		go c.writeAll()
	}
}

func (c *Conn) writeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for more := true; more; more = c.writing {
		c.writeOnce()
	}
}

// writeOnce writes what is queued and waits out the gap, releasing c.mu meanwhile. It leaves
// c.writing set if more has come. A failed write needs no handling: the reader fails too.
func (c *Conn) writeOnce() {
	out := c.out
	c.out, c.spare = c.spare, nil
	c.mu.Unlock()
	_, _ = c.socket.Write(out)
	if c.options.Gap != nil {
		time.Sleep(c.options.Gap())
	}
	c.mu.Lock()
	c.spare, c.writing = wire.Recycle(out), len(c.out) > 0
}

// Send is Queue and Flush. If the connection has failed, e hears of it before Send returns.
func (c *Conn) Send(op wire.Op, body []byte, e Exchange) {
	if err := c.Queue(op, body, e); err != nil {
		e.Answered(c, nil, err)
	} else {
		c.Flush()
	}
}

// Call is Send for a caller that waits, up to DeadAfter. The answer is the caller's to keep.
func (c *Conn) Call(op wire.Op, body []byte) ([]byte, error) {
	defer time.AfterFunc(DeadAfter, c.GiveUp).Stop()
	w := &waiter{done: make(chan error, 1)}
	c.Send(op, body, w)
	err := <-w.done
	return w.body, err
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
		defer time.AfterFunc(patience, c.GiveUp).Stop()
		_, _ = c.Call(wire.OpStatus, nil) // A refusal is an answer too.
	}()
}

// GiveUp is Fail for a connection that has been silent for too long.
func (c *Conn) GiveUp() {
	c.Fail(refusal.Unavailable.Because("%s has stopped answering", c.Target))
}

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
		pending[id].exchange.Answered(c, nil, err)
	}
}

// Err returns why the connection is of no more use, or nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}
