package capture

import (
	"context"
	"net"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// maxIdleConns is how many connections a Reader keeps to one store between reads.
	maxIdleConns = 4
	// answerTimeout is how long a read waits on a silent store before it asks the map again. It
	// doubles each time, so that a slow disk only delays a read.
	answerTimeout = 2 * time.Second
)

// readConn is a Reader's connection to one store, made when first used.
type readConn struct {
	// ready is closed once conn and reader, or else err, are set.
	ready  chan struct{}
	conn   net.Conn
	reader *wire.FrameReader
	err    error
	// cancel abandons the current page, and detach unties the connection from it.
	cancel context.CancelFunc
	detach func() bool

	requests   []byte
	unanswered int
	frames     []wire.Frame
}

func (c *readConn) add(request *storewire.Message) {
	c.requests = storewire.Append(c.requests, request)
	c.unanswered++
}

// send connects if need be and writes the requests, in the background: the store may not take them
// all until its first answers have been read.
func (c *readConn) send(ctx context.Context, r *Reader, store uint64) {
	ctx, c.cancel = context.WithCancel(ctx)
	ready, requests := make(chan struct{}), c.requests
	c.ready, c.requests = ready, nil
	go func() {
		if c.conn == nil {
			if c.conn, c.err = r.dialStore(ctx, store); c.err != nil {
				close(ready)
				return
			}
			c.reader = wire.NewFrameReader(c.conn)
		}
		conn := c.conn
		c.detach = context.AfterFunc(ctx, func() { _ = conn.Close() })
		close(ready)
		// A failure shows as a failed read.
		_, _ = conn.Write(requests)
	}()
}

// answer yields the changes of the next answer.
func (c *readConn) answer(patience time.Duration, yield func(*region.Change) error) error {
	if <-c.ready; c.err != nil {
		return c.err
	}
	var event storewire.Message
	for {
		if err := c.next(patience, &event); err != nil {
			return err
		}
		switch event.Op {
		case storewire.Replay:
			if err := yield(&event.Change); err != nil {
				return err
			}
		case storewire.Done:
			c.unanswered--
			return nil
		default:
			return errMissed
		}
	}
}

func (c *readConn) next(patience time.Duration, event *storewire.Message) (err error) {
	if len(c.frames) == 0 {
		_ = c.conn.SetReadDeadline(time.Now().Add(patience))
		if c.frames, err = c.reader.Next(); err != nil {
			return err
		}
	}
	frame := c.frames[0]
	c.frames = c.frames[1:]
	return event.Decode(frame)
}

func (r *Reader) acquire(store uint64) *readConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := r.idle[store]
	if len(idle) == 0 {
		return new(readConn)
	}
	r.idle[store] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

// release keeps a connection whose answers have all been read, and closes any other.
func (r *Reader) release(store uint64, c *readConn) {
	defer c.cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.unanswered == 0 && !r.closed && len(r.idle[store]) < maxIdleConns && c.detach() {
		r.idle[store] = append(r.idle[store], c)
	}
}

// forget drops what may have gone stale when a store failed: its address and idle connections.
func (r *Reader) forget(store uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closeIdle(store)
	r.addresses.Delete(store)
}

// Close ends the idle connections. Reads under way close theirs when they return.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for store := range r.idle {
		r.closeIdle(store)
	}
}

func (r *Reader) closeIdle(store uint64) {
	for _, c := range r.idle[store] {
		_ = c.conn.Close()
	}
	delete(r.idle, store)
}

func (r *Reader) dialStore(ctx context.Context, store uint64) (net.Conn, error) {
	if _, known := r.addresses.Load(store); !known {
		if _, err, _ := r.listing.Do("", func() (any, error) { return nil, r.listStores(context.WithoutCancel(ctx)) }); err != nil {
			return nil, err
		}
	}
	found, _ := r.addresses.Load(store)
	address, known := found.(string)
	if !known {
		return nil, refusal.Unavailable.Because("store %d is not registered", store)
	}
	return dialStore(ctx, r.cluster, r.tls, store, address)
}

func (r *Reader) listStores(ctx context.Context) error {
	stores, err := r.cluster.Stores(ctx)
	for _, store := range stores {
		r.addresses.Store(store.ID, store.Address)
	}
	return err
}
