// Package feedconn is the subscriber's end of feedwire.Protocol: one connection to each feed server,
// shared by all the subscriptions on it.
package feedconn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const (
	// silence is about how long a connection waits for a word from its server.
	silence = 4 * feedwire.KeepAlive
	// dialTimeout leaves time for a lost SYN to be sent again.
	dialTimeout = 1500 * time.Millisecond
	// shortestLife is how long a connection that fails at once stands for all who ask, which spaces the dials of a dead server.
	shortestLife = 25 * time.Millisecond
	// linger is how long a connection without subscriptions is kept after it was last asked for.
	linger    = 3 * time.Second
	readBytes = 64 << 10
)

// Receiver takes what a server sends one subscription. Its methods are called on the connection's
// goroutine, and must not wait for the subscriber.
type Receiver interface {
	// Receive is lent a batch. The first is empty, and says that the server has accepted. If part is
	// set, changes is a piece of one change, and the next batch goes on with it.
	Receive(changes []byte, resolved region.Timestamp, part bool)
	// TakeBack is given credit that the server will not use, if the request allowed that.
	TakeBack(credit int)
	// Fail says that nothing more will come.
	Fail(err error)
}

// Skipper is a Receiver whose request is log_only.
type Skipper interface {
	// Skip says that the batches which follow may leave out changes at or before through.
	Skip(through region.Timestamp)
}

// Pool is safe for concurrent use.
type Pool struct {
	life context.Context
	tls  *tls.Config

	mu        sync.Mutex
	byAddress map[string]*conn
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
	heard   atomic.Bool
	wanted  time.Time // guarded by the pool's lock
	// unsent is signalled when outgoing has frames.
	unsent wake.Signal

	mu        sync.Mutex // taken after the pool's
	receivers map[uint32]Receiver
	lastID    uint32
	outgoing  []byte
}

// Subscription is one subscription on one connection.
type Subscription struct {
	conn *conn
	id   uint32
}

// Open sends an encoded SubscribeRequest to a server, without waiting for a connection.
func (p *Pool) Open(address string, request []byte, to Receiver) Subscription {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.conn(address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID = max(c.lastID+1, 1)
	c.receivers[c.lastID] = to
	c.queue(wire.AppendFrame(c.outgoing, c.lastID, feedwire.OpSubscribe, request))
	return Subscription{c, c.lastID}
}

// Answers reports whether a server has been heard on a connection that is still open. If there is
// none, it starts one.
func (p *Pool) Answers(address string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conn(address).heard.Load()
}

// Address returns the server's.
func (s Subscription) Address() string { return s.conn.address }

// Grant lets the server send more bytes of changes.
func (s Subscription) Grant(bytes int) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.queue(feedwire.AppendCredit(s.conn.outgoing, s.id, bytes))
}

// Close ends the subscription. A call of its Receiver may still be under way.
func (s Subscription) Close() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	delete(s.conn.receivers, s.id)
	s.conn.queue(wire.AppendFrame(s.conn.outgoing, s.id, feedwire.OpCancel, nil))
}

// conn returns the connection to a server, which may be new. The caller holds mu.
func (p *Pool) conn(address string) *conn {
	c := p.byAddress[address]
	if c == nil {
		c = &conn{address: address, pool: p, unsent: wake.NewSignal(), receivers: map[uint32]Receiver{}}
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

func (c *conn) run() error {
	dialing, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	socket, err := dial.Framed(dialing, c.address, c.pool.tls, security.Feed, feedwire.Protocol)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	go c.write(socket)
	reader := wire.NewFrameReader(&silenceLimited{socket: socket})
	reader.BacklogBytes = readBytes
	return reader.Each(func(frame wire.Frame) error {
		switch {
		case frame.ID != 0:
			c.deliver(frame)
			return nil
		case frame.Op == feedwire.OpKeepAlive:
			c.heard.Store(true)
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
	skipper, skips := to.(Skipper)
	if frame.Op == feedwire.OpSkip && !skips {
		err = wire.ErrMalformed
	}
	if err != nil {
		delete(c.receivers, frame.ID)
	}
	c.mu.Unlock()
	switch {
	case to == nil:
	case err != nil:
		to.Fail(err)
	case frame.Op == feedwire.OpCredit:
		to.TakeBack(int(credit))
	case frame.Op == feedwire.OpSkip:
		skipper.Skip(resolved)
	default:
		to.Receive(changes, resolved, frame.Op == feedwire.OpPart)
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
		sending, c.outgoing = c.outgoing, wire.Recycle(sending)
		c.mu.Unlock()
		_, err = socket.Write(sending)
	}
}

// end passes the connection's failure on to its subscriptions.
func (c *conn) end(err error) {
	c.pool.mu.Lock()
	c.retire()
	c.pool.mu.Unlock()
	c.mu.Lock()
	receivers := c.receivers
	c.receivers = nil
	c.mu.Unlock()
	err = fmt.Errorf("feed server %s: %w", c.address, err)
	for _, to := range receivers {
		to.Fail(err)
	}
}

// silenceLimited fails a read after silence.
type silenceLimited struct {
	socket   net.Conn
	deadline time.Time
}

func (s *silenceLimited) Read(p []byte) (n int, err error) {
	// Moving a deadline can wake a thread, so one is kept until it is this much too near.
	const slack = silence / 5
	// It takes two deadlines, so that a pause of this process is not taken for the server's silence.
	for range 2 {
		if due := time.Now().Add(silence/2 + slack/2); due.Sub(s.deadline) > slack {
			s.deadline = due
			_ = s.socket.SetReadDeadline(due)
		}
		if n, err = s.socket.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return n, err
}
