// Package framed is the client's end of a connection that carries package wire's frames: a Conn
// pipelines requests, and notices when their answers are overdue.
package framed

import (
	"bytes"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// stallAfter is how long a replica may owe an answer before the client looks for another.
	stallAfter = 80 * time.Millisecond
	// deadAfter is how long it may owe one before the connection is given up.
	deadAfter = 10 * time.Second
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
	// OnStall is called repeatedly, on a timer's goroutine, while an answer is overdue.
	OnStall func(c *Conn, quiet time.Duration)
	// Gap is the least time between two writes. Requests that come meanwhile share the second.
	Gap time.Duration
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

	mu      sync.Mutex
	socket  net.Conn
	err     error
	out     []byte
	spare   []byte
	writing bool
	nextID  uint32
	pending map[uint32]Exchange
	// owed counts the requests that the replica has not answered, abandoned ones included.
	owed       int
	owedBytes  int
	quietSince time.Time
	watchdog   *time.Timer
	watching   bool
}

// Dial returns at once. Requests queue until the connection is made.
func Dial(life context.Context, to Target, options Options) *Conn {
	ctx, cancel := context.WithCancel(life)
	c := &Conn{Target: to, options: options, cancel: cancel, pending: map[uint32]Exchange{}, writing: true}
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
	go c.flush()

	reader := wire.NewFrameReader(socket)
	var waiting []Exchange
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		waiting = c.claim(waiting[:0], frames)
		for i, frame := range frames {
			if waiting[i] != nil {
				waiting[i].Answered(c, frame.Body, frame.Err())
			}
		}
		clear(waiting)
	}
}

// claim appends the Exchange that each frame answers, or nil for an abandoned one.
func (c *Conn) claim(waiting []Exchange, frames []wire.Frame) []Exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, frame := range frames {
		waiting = append(waiting, c.pending[frame.ID])
		delete(c.pending, frame.ID)
	}
	c.owed -= len(frames)
	if c.owed > 0 {
		c.quietSince = time.Now()
	} else {
		c.owed, c.owedBytes = 0, 0
	}
	return waiting
}

// Send copies body. If the connection has failed, e hears of it before Send returns.
func (c *Conn) Send(op wire.Op, body []byte, e Exchange) {
	c.mu.Lock()
	if err := c.err; err != nil {
		c.mu.Unlock()
		e.Answered(c, nil, err)
		return
	}
	c.nextID++
	c.pending[c.nextID] = e
	c.out = wire.AppendFrame(c.out, c.nextID, op, body)
	c.owedBytes += len(body)
	c.owed++
	if c.owed == 1 {
		c.quietSince = time.Now()
		c.watch(stallAfter)
	}
	busy, inline := c.writing, c.owedBytes <= inlineBytes && c.options.Gap == 0
	c.writing = true
	switch {
	case busy:
		c.mu.Unlock()
	case inline && !c.writeOnce():
		c.writing = false
		c.mu.Unlock()
	default:
		c.mu.Unlock()
		go c.flush()
	}
}

// Call is Send for a caller that waits. The answer is the caller's to keep.
func (c *Conn) Call(op wire.Op, body []byte) ([]byte, error) {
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

func (c *Conn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing {
		c.writing = c.writeOnce()
	}
}

// writeOnce writes what is queued and waits out the gap, releasing c.mu meanwhile, and reports
// whether more has come. A failed write needs no handling: the reader fails too.
func (c *Conn) writeOnce() (more bool) {
	out := c.out
	c.out, c.spare = c.spare, nil
	c.mu.Unlock()
	_, _ = c.socket.Write(out)
	time.Sleep(c.options.Gap)
	c.mu.Lock()
	c.spare = wire.Recycle(out)
	return len(c.out) > 0
}

// watch arms the watchdog, unless it is armed. Answers never touch the timer, which keeps it off
// the path of each request.
func (c *Conn) watch(after time.Duration) {
	switch {
	case c.watching:
	case c.watchdog == nil:
		c.watchdog = time.AfterFunc(after, c.check)
	default:
		c.watchdog.Reset(after)
	}
	c.watching = true
}

func (c *Conn) check() {
	c.mu.Lock()
	quiet, owed, awaited := time.Since(c.quietSince), c.owed > 0 && c.err == nil, len(c.pending) > 0
	c.mu.Unlock()
	if owed && quiet >= deadAfter {
		c.Fail(refusal.Unavailable.Because("%s has not answered for %v", c.Target, deadAfter))
	} else if awaited && quiet >= stallAfter && c.options.OnStall != nil {
		c.options.OnStall(c, quiet)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watching = false
	if c.owed > 0 && c.err == nil {
		c.watch(max(stallAfter-quiet, quiet/16))
	}
}

// Abandon fails the waiting exchanges, so that they can go elsewhere, and keeps the connection.
func (c *Conn) Abandon(err error) {
	c.mu.Lock()
	pending := c.pending
	c.pending = map[uint32]Exchange{}
	c.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		pending[id].Answered(c, nil, err)
	}
}

// Fail closes the connection, and gives err to every exchange that waits or comes later.
func (c *Conn) Fail(err error) {
	c.mu.Lock()
	if c.err == nil {
		c.err = err
	}
	err = c.err
	c.mu.Unlock()
	c.cancel()
	c.Abandon(err)
}

// Failed reports whether the connection is of no more use.
func (c *Conn) Failed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil
}
