package client

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/port"
	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/wire"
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

// exchange is a request that waits for its answer. The answer's body is only lent.
type exchange interface {
	answered(from *conn, body []byte, err error)
}

// conn is a framed connection to one replica, on which requests are pipelined. Every exchange
// that is sent gets exactly one answer or error.
type conn struct {
	replica target
	// onStall is called repeatedly, on a timer's goroutine, while an answer is overdue.
	onStall func(c *conn, quiet time.Duration)
	cancel  context.CancelFunc

	mu      sync.Mutex
	socket  net.Conn
	err     error
	out     []byte
	spare   []byte
	writing bool
	nextID  uint32
	pending map[uint32]exchange
	// owed counts the requests that the replica has not answered, abandoned ones included.
	owed       int
	owedBytes  int
	quietSince time.Time
	watchdog   *time.Timer
	watching   bool
}

// dial returns at once. Requests queue until the connection is made.
func dial(life context.Context, replica target, tlsConfig *tls.Config, onStall func(*conn, time.Duration)) *conn {
	ctx, cancel := context.WithCancel(life)
	c := &conn{replica: replica, onStall: onStall, cancel: cancel, pending: map[uint32]exchange{}, writing: true}
	c.out = wire.AppendFrame(nil, 0, wire.OpHello, wire.AppendUints(nil, replica.clusterID))
	go func() {
		err := c.run(ctx, tlsConfig)
		if life.Err() != nil {
			c.fail(context.Cause(life))
		}
		c.fail(refusal.Unavailable.Because("%s: %v", replica.address, err))
	}()
	return c
}

func (c *conn) run(ctx context.Context, tlsConfig *tls.Config) error {
	socket, err := port.Dial(ctx, c.replica.address, tlsConfig, wire.Protocol)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c.mu.Lock()
	c.socket = socket
	c.mu.Unlock()
	go c.flush()

	reader := wire.NewFrameReader(socket)
	var waiting []exchange
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		waiting = c.claim(waiting[:0], frames)
		for i, frame := range frames {
			if waiting[i] != nil {
				waiting[i].answered(c, frame.Body, frame.Err())
			}
		}
		clear(waiting)
	}
}

// claim appends the exchange that each frame answers, or nil for an abandoned one.
func (c *conn) claim(waiting []exchange, frames []wire.Frame) []exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, frame := range frames {
		waiting = append(waiting, c.pending[frame.ID])
		delete(c.pending, frame.ID)
	}
	if c.owed -= len(frames); c.owed > 0 {
		c.quietSince = time.Now()
	} else {
		c.owed, c.owedBytes = 0, 0
	}
	return waiting
}

// send copies body. If the connection has failed, e hears of it before send returns.
func (c *conn) send(op wire.Op, body []byte, e exchange) {
	c.mu.Lock()
	if err := c.err; err != nil {
		c.mu.Unlock()
		e.answered(c, nil, err)
		return
	}
	c.nextID++
	c.pending[c.nextID] = e
	c.out = wire.AppendFrame(c.out, c.nextID, op, body)
	c.owedBytes += len(body)
	if c.owed++; c.owed == 1 {
		c.quietSince = time.Now()
		c.watch(stallAfter)
	}
	busy, inline := c.writing, c.owedBytes <= inlineBytes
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

func (c *conn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing {
		c.writing = c.writeOnce()
	}
}

// writeOnce writes what is queued, releasing c.mu meanwhile, and reports whether more has come.
// A failed write needs no handling: the reader fails too.
func (c *conn) writeOnce() (more bool) {
	out := c.out
	c.out, c.spare = c.spare, nil
	c.mu.Unlock()
	_, _ = c.socket.Write(out)
	c.mu.Lock()
	c.spare = wire.Recycle(out)
	return len(c.out) > 0
}

// watch arms the watchdog, unless it is armed. Answers never touch the timer, which keeps it off
// the path of each request.
func (c *conn) watch(after time.Duration) {
	switch {
	case c.watching:
	case c.watchdog == nil:
		c.watchdog = time.AfterFunc(after, c.check)
	default:
		c.watchdog.Reset(after)
	}
	c.watching = true
}

func (c *conn) check() {
	c.mu.Lock()
	quiet, owed, awaited := time.Since(c.quietSince), c.owed > 0 && c.err == nil, len(c.pending) > 0
	c.mu.Unlock()
	if owed && quiet >= deadAfter {
		c.fail(refusal.Unavailable.Because("%s has not answered for %v", c.replica.address, deadAfter))
	} else if awaited && quiet >= stallAfter && c.onStall != nil {
		c.onStall(c, quiet)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watching = false
	if c.owed > 0 && c.err == nil {
		c.watch(max(stallAfter-quiet, quiet/16))
	}
}

// abandon fails the waiting exchanges, so that they can go elsewhere, and keeps the connection.
func (c *conn) abandon(err error) {
	c.mu.Lock()
	pending := c.pending
	c.pending = map[uint32]exchange{}
	c.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		pending[id].answered(c, nil, err)
	}
}

func (c *conn) fail(err error) {
	c.mu.Lock()
	if c.err == nil {
		c.err = err
	}
	err = c.err
	c.mu.Unlock()
	c.cancel()
	c.abandon(err)
}

func (c *conn) failed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil
}
