// Package feedconn is the subscriber's end of feedwire.Protocol: one connection to each feed server,
// shared by all the subscriptions on it.
package feedconn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

const (
	// dialTimeout leaves time for a lost SYN to be sent again.
	dialTimeout = feedwire.Failure / 2
	// longestOpening is how long a connection keeps its place at a server that has yet to speak. Its subscriptions
	// leave sooner, but a crowd that dialled again each time would keep the server from ever catching up.
	longestOpening = 10 * time.Second
	// shortestLife is how long a connection that fails at once stands for all who ask, which spaces the dials of a dead server.
	shortestLife = 25 * time.Millisecond
	// linger is how long a connection without subscriptions is kept after it was last asked for.
	linger    = 3 * time.Second
	readBytes = 64 << 10
)

var errUnanswered = errors.New("a new connection has not been answered")

// Pool is safe for concurrent use.
type Pool struct {
	// OnChanges, if set before the first stream, is called after any has been given changes.
	OnChanges func()

	life context.Context
	tls  *tls.Config

	mu        sync.Mutex
	byAddress map[string]*conn

	// lent is how much of feedBudget the streams have.
	lending sync.Mutex
	lent    int
}

// NewPool returns a pool whose connections end with life. tlsConfig is nil for plain TCP.
func NewPool(life context.Context, tlsConfig *tls.Config) *Pool {
	return &Pool{life: life, tls: tlsConfig, byAddress: map[string]*conn{}}
}

// conn is always read, whether its subscriptions are or not: their credit bounds what that can bring.
type conn struct {
	address string
	pool    *Pool
	ctx     context.Context
	stop    context.CancelFunc
	wanted  time.Time // guarded by the pool's lock
	// unsent is signalled when outgoing has frames.
	unsent wake.Signal

	mu        sync.Mutex // taken after the pool's
	receivers map[uint32]*Stream
	lastID    uint32
	outgoing  []byte
	// written says that the server may have been sent some frames.
	written bool
}

func (p *Pool) open(address string, request []byte, s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.conn(address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID = max(c.lastID+1, 1)
	s.conn, s.id, c.receivers[c.lastID] = c, c.lastID, s
	c.queue(wire.AppendFrame(c.outgoing, c.lastID, feedwire.OpSubscribe, request))
}

// grant lets the server send a stream more bytes of changes.
func (c *conn) grant(id uint32, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(feedwire.AppendCredit(c.outgoing, id, bytes))
}

// cancel ends a stream. A frame may still be on its way to it.
func (c *conn) cancel(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.receivers, id)
	c.queue(wire.AppendFrame(c.outgoing, id, feedwire.OpCancel, nil))
}

// conn returns the connection to a server, which may be new. The caller holds mu.
func (p *Pool) conn(address string) *conn {
	c := p.byAddress[address]
	if c == nil {
		c = &conn{address: address, pool: p, unsent: wake.NewSignal(), receivers: map[uint32]*Stream{}}
		c.ctx, c.stop = context.WithCancel(p.life)
		p.byAddress[address] = c
		go func() {
			began := time.Now()
			err := c.run()
			wake.Sleep(c.ctx, shortestLife-time.Since(began))
			c.end(err)
		}()
	}
	c.wanted = time.Now()
	return c
}

// queue replaces the frames that wait to be sent. The caller holds mu.
func (c *conn) queue(outgoing []byte) {
	c.outgoing = outgoing
	c.unsent.Raise()
}

// closeIfUnused ends a connection that has no subscriptions, and has not been asked for lately.
func (c *conn) closeIfUnused() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.receivers) == 0 && time.Since(c.wanted) > linger {
		c.retire()
	}
}

// retire closes the connection, and keeps new subscriptions off it. The caller holds the pool's lock.
func (c *conn) retire() {
	if c.stop(); c.pool.byAddress[c.address] == c {
		delete(c.pool.byAddress, c.address)
	}
}

func (c *conn) dial(opening context.Context) (net.Conn, error) {
	dialing, dialled := context.WithCancel(opening)
	defer dialled()
	reaching, unreached := context.WithCancel(dialing)
	defer unreached()
	go func() {
		// Time is counted in steps, so that this process's own waits for a core are not held against the server.
		const steps = 15
		for step := 1; wake.Sleep(dialing, dialTimeout/steps); step++ {
			if step%steps == 0 {
				c.dismiss(errUnanswered)
				unreached()
			}
		}
	}()
	socket, err := dial.FramedWithin(reaching, dialing, c.address, c.pool.tls, security.Feed, feedwire.Protocol)
	if err != nil && reaching.Err() != nil && c.ctx.Err() == nil {
		err = errUnanswered
	}
	return socket, err
}

func (c *conn) run() error {
	opening, opened := context.WithTimeout(c.ctx, longestOpening)
	defer opened()
	socket, err := c.dial(opening)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	go c.write(socket)
	reader := wire.NewFrameReader(&silenceLimited{socket: socket, waitOn: func() bool {
		if opening.Err() != nil {
			return false
		}
		c.dismiss(errUnanswered)
		return true
	}})
	heard := sync.OnceFunc(func() {
		opened()
		c.pool.mu.Lock()
		defer c.pool.mu.Unlock()
		c.wanted = time.Now()
	})
	reader.BacklogBytes = readBytes
	return reader.Each(func(frame wire.Frame) error {
		switch heard(); {
		case frame.ID != 0:
			c.deliver(frame)
			return nil
		case frame.Op == feedwire.OpKeepAlive:
			c.closeIfUnused()
		}
		return frame.Err()
	})
}

func (c *conn) deliver(frame wire.Frame) {
	var credit int64
	changes, resolved, err := feedwire.ReadBatch(frame)
	if frame.Op == feedwire.OpCredit {
		credit, err = feedwire.ReadCredit(frame.Body)
	}
	c.mu.Lock()
	to := c.receivers[frame.ID]
	if err != nil {
		delete(c.receivers, frame.ID)
	}
	c.mu.Unlock()
	switch {
	case to == nil:
	case err != nil:
		to.fail(err)
	case frame.Op == feedwire.OpCredit:
		to.takeBack(int(credit))
	default:
		if to.receive(changes, resolved, frame.Op == feedwire.OpPart); len(changes) > 0 && c.pool.OnChanges != nil {
			c.pool.OnChanges()
		}
	}
}

// write leaves it to the reader to find out why a write failed.
func (c *conn) write(socket net.Conn) {
	var sending []byte
	for err := error(nil); err == nil; {
		select {
		case <-c.unsent:
		case <-c.ctx.Done():
			return
		}
		c.mu.Lock()
		sending, c.outgoing, c.written = c.outgoing, wire.Recycle(sending), true
		c.mu.Unlock()
		_, err = socket.Write(sending)
	}
}

// end passes the connection's failure on to its subscriptions.
func (c *conn) end(err error) {
	c.pool.mu.Lock()
	c.retire()
	c.pool.mu.Unlock()
	c.dismiss(err)
}

// dismiss fails the subscriptions that the connection has now.
func (c *conn) dismiss(err error) {
	c.mu.Lock()
	receivers := c.receivers
	c.receivers = map[uint32]*Stream{}
	if !c.written {
		c.outgoing = nil
	}
	c.mu.Unlock()
	err = fmt.Errorf("feed server %s: %w", c.address, err)
	for _, to := range receivers {
		to.fail(err)
	}
}
