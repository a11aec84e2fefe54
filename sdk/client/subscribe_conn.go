package client

import (
	"context"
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
)

const (
	// feedSilence is how long a client waits for a word from a feed server.
	feedSilence = 4 * feedwire.KeepAlive
	// feedDialTimeout leaves time for a lost SYN to be sent again.
	feedDialTimeout = 1500 * time.Millisecond
	// feedLinger is how long a connection without subscriptions is kept after it was last asked for.
	feedLinger    = 3 * placementEvery
	feedReadBytes = 256 << 10
)

// feedConns is a client's connections to feed servers: one to each that it has subscriptions on.
type feedConns struct {
	mu        sync.Mutex
	byAddress map[string]*feedConn
}

// feedConn carries many subscriptions. It is always read, whether they are or not: their credit bounds
// what that can bring.
type feedConn struct {
	address string
	pool    *feedConns
	ctx     context.Context
	stop    context.CancelFunc
	heard   atomic.Bool
	wanted  time.Time // guarded by the pool's lock
	// unsent is signalled when outgoing has frames.
	unsent chan struct{}

	mu       sync.Mutex // taken after the pool's
	streams  map[uint32]*feedStream
	lastID   uint32
	outgoing []byte
}

// openStream sends a subscription's request to a server, without waiting for a connection.
func (c *Client) openStream(ctx context.Context, address string, request []byte) *feedStream {
	c.feedConns.mu.Lock()
	defer c.feedConns.mu.Unlock()
	f := c.feedConn(address)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastID = max(f.lastID+1, 1)
	stream := newFeedStream(ctx, f, f.lastID)
	f.streams[stream.id] = stream
	f.outgoing = wire.AppendFrame(f.outgoing, stream.id, feedwire.OpSubscribe, request)
	wake(f.unsent)
	return stream
}

// feedServerAnswers reports whether a server has been heard on a connection that is still open. If
// there is none, it starts one.
func (c *Client) feedServerAnswers(address string) bool {
	c.feedConns.mu.Lock()
	defer c.feedConns.mu.Unlock()
	return c.feedConn(address).heard.Load()
}

// feedConn returns the connection to a server, which may be new. The caller holds the pool's lock.
func (c *Client) feedConn(address string) *feedConn {
	pool := &c.feedConns
	f := pool.byAddress[address]
	if f == nil {
		f = &feedConn{address: address, pool: pool, unsent: make(chan struct{}, 1), streams: map[uint32]*feedStream{}}
		f.ctx, f.stop = context.WithCancel(c.life)
		if pool.byAddress == nil {
			pool.byAddress = map[string]*feedConn{}
		}
		pool.byAddress[address] = f
		go func() { f.end(f.run(c.config)) }()
	}
	f.wanted = time.Now()
	return f
}

// closeIfUnused ends a connection that has no subscriptions, and has not been asked for lately.
func (f *feedConn) closeIfUnused() {
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.streams) == 0 && time.Since(f.wanted) > feedLinger {
		f.retire()
	}
}

// retire closes the connection, and keeps new streams off it. The caller holds the pool's lock.
func (f *feedConn) retire() {
	if f.stop(); f.pool.byAddress[f.address] == f {
		delete(f.pool.byAddress, f.address)
	}
}

func (f *feedConn) remove(id uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.streams, id)
	f.outgoing = wire.AppendFrame(f.outgoing, id, feedwire.OpCancel, nil)
	wake(f.unsent)
}

func (f *feedConn) grant(id uint32, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.outgoing = feedwire.AppendCredit(f.outgoing, id, bytes)
	wake(f.unsent)
}

func (f *feedConn) run(config Config) error {
	dialing, cancel := context.WithTimeout(f.ctx, feedDialTimeout)
	defer cancel()
	conn, err := dial.Framed(dialing, f.address, config.TLS, security.Feed, feedwire.Protocol)
	if err != nil {
		return err
	}
	context.AfterFunc(f.ctx, func() { _ = conn.Close() })
	go f.write(conn)
	reader := wire.NewFrameReader(silenceLimited{conn})
	reader.BacklogBytes = feedReadBytes
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			if frame.ID == 0 && frame.Op == wire.OpRefused {
				return frame.Err()
			}
			if frame.Op == feedwire.OpKeepAlive {
				f.heard.Store(true)
				f.closeIfUnused()
			}
			f.mu.Lock()
			stream := f.streams[frame.ID]
			f.mu.Unlock()
			if stream != nil {
				stream.receive(frame)
			}
		}
	}
}

// write leaves it to the reader to find out why a write failed.
func (f *feedConn) write(conn net.Conn) {
	var sending []byte
	for err := error(nil); err == nil; {
		select {
		case <-f.unsent:
		case <-f.ctx.Done():
			return
		}
		f.mu.Lock()
		sending, f.outgoing = f.outgoing, wire.Recycle(sending)
		f.mu.Unlock()
		_, err = conn.Write(sending)
	}
}

// end passes the connection's failure on to its streams.
func (f *feedConn) end(err error) {
	f.pool.mu.Lock()
	f.retire()
	f.pool.mu.Unlock()
	f.mu.Lock()
	streams := f.streams
	f.streams = nil
	f.mu.Unlock()
	err = fmt.Errorf("feed server %s: %w", f.address, err)
	for _, stream := range streams {
		stream.fail(err)
	}
}

// silenceLimited fails a read after feedSilence.
type silenceLimited struct{ conn net.Conn }

func (s silenceLimited) Read(p []byte) (n int, err error) {
	// It takes two deadlines, so that a pause of this process is not taken for the server's silence.
	for range 2 {
		_ = s.conn.SetReadDeadline(time.Now().Add(feedSilence / 2))
		if n, err = s.conn.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return n, err
}

func wake(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}
