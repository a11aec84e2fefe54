package capture

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// silenceLimit is how long a store may take to accept a connection, or send nothing on one. A
	// live store is never silent for longer than storewire.KeepAlive, however slow its disk.
	silenceLimit = 3 * time.Second
	// maxIdleConns is how many connections to one store are kept between scans.
	maxIdleConns = 4
	// listTimeout bounds the wait for a store's new address.
	listTimeout = time.Second
)

// Direct is the Routes that connect straight to each store. It must be closed.
type Direct struct {
	cluster Cluster
	connect func(ctx context.Context, host string, store uint64) (net.Conn, error)
	listing singleflight.Group

	mu     sync.Mutex
	stores map[uint64]*address
	closed bool
}

// address is where a store was last listed, and the idle connections to it.
type address struct {
	host string
	// doubtful says that a connection has failed since.
	doubtful bool
	idle     []*storeConn
}

// storeConn is a connection whose reads fail when the store is silent.
type storeConn struct {
	net.Conn
	reader *wire.FrameReader
}

func (c *storeConn) Read(buf []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(silenceLimit))
	return c.Conn.Read(buf)
}

// NewDirect returns routes to the stores that cluster lists. tlsConfig is nil for plain TCP.
func NewDirect(cluster Cluster, tlsConfig *tls.Config) *Direct {
	connect := func(ctx context.Context, host string, store uint64) (net.Conn, error) {
		return dial.Framed(ctx, host, tlsConfig, security.StoreID(store), storewire.Protocol)
	}
	return &Direct{cluster: cluster, connect: connect, stores: map[uint64]*address{}}
}

// Want implements Routes. Stores send every event.
func (*Direct) Want(uint64, []region.Range) {}

// Follow implements Routes.
func (d *Direct) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	conn, err := d.dial(ctx, store)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.reader.BacklogBytes = 64 << 10
	var batch storewire.Batch
	err = conn.exchange(ctx, storewire.AppendFollow(nil, from), func(frame wire.Frame) (bool, error) {
		if frame.Op != storewire.OpBatch || batch.Decode(frame.Body) != nil {
			return false, wire.ErrMalformed
		}
		return false, deliver(&batch)
	})
	if ctx.Err() == nil {
		d.doubt(store)
	}
	return err
}

// Scan implements Routes. Each scan has a connection to itself, so it delays no other, nor any event.
func (d *Direct) Scan(ctx context.Context, store uint64, request []byte) (answer []byte, err error) {
	for {
		conn := d.takeIdle(store)
		fresh := conn == nil
		if fresh {
			if conn, err = d.dial(ctx, store); err != nil {
				return nil, err
			}
		}
		err = conn.exchange(ctx, wire.AppendFrame(nil, 0, storewire.OpScan, request), func(frame wire.Frame) (bool, error) {
			answer = bytes.Clone(frame.Body)
			return frame.Op == storewire.OpAnswer, nil
		})
		if err == nil {
			d.keepIdle(store, conn, len(answer))
			return answer, nil
		}
		_ = conn.Close()
		if ctx.Err() == nil {
			d.doubt(store)
		}
		// An idle connection may have been closed by a store that is well.
		if fresh || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

// exchange sends a request, and passes on frames until take is done. After an error, c is unusable.
func (c *storeConn) exchange(ctx context.Context, request []byte, take func(wire.Frame) (done bool, err error)) (err error) {
	detach := context.AfterFunc(ctx, func() { _ = c.Close() })
	defer func() {
		if !detach() {
			err = ctx.Err()
		}
	}()
	_ = c.SetWriteDeadline(time.Now().Add(silenceLimit))
	// A store that refuses closes the connection, so a failed write leaves the read to find the cause.
	_, _ = c.Write(request)
	for {
		frames, err := c.reader.Next()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			if err := frame.Err(); err != nil {
				return err
			}
			if done, err := take(frame); done || err != nil {
				return err
			}
		}
	}
}

// dial opens a connection to a store. The store's refusal, if any, is its first frame.
func (d *Direct) dial(ctx context.Context, store uint64) (*storeConn, error) {
	host, err := d.find(ctx, store)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	conn, err := d.connect(ctx, host, store)
	if err != nil {
		d.doubt(store)
		return nil, err
	}
	// As in exchange, a failure shows in the first read.
	_, _ = conn.Write(storewire.AppendHello(nil, d.cluster.ClusterID(), store))
	c := &storeConn{Conn: conn}
	c.reader = wire.NewFrameReader(c)
	return c, nil
}

// find returns a store's address. It asks the metadata service if the last one has failed, and
// makes do with that one if there is no answer.
func (d *Direct) find(ctx context.Context, store uint64) (string, error) {
	if host, doubtful := d.lookUp(store); !doubtful {
		return host, nil
	}
	_, err, _ := d.listing.Do("", func() (any, error) { return nil, d.list(context.WithoutCancel(ctx)) })
	if host, _ := d.lookUp(store); host != "" {
		return host, nil
	}
	if err != nil {
		return "", refusal.Unavailable.If(err)
	}
	return "", refusal.Unavailable.Because("store %d is not registered", store)
}

func (d *Direct) lookUp(store uint64) (host string, doubtful bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; a != nil {
		return a.host, a.doubtful
	}
	return "", true
}

func (d *Direct) list(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	stores, err := d.cluster.Stores(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, store := range stores {
		if d.stores[store.ID] == nil {
			d.stores[store.ID] = new(address)
		}
		d.stores[store.ID].host, d.stores[store.ID].doubtful = store.Address, false
	}
	return err
}

// doubt drops what may have gone stale when a connection failed.
func (d *Direct) doubt(store uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; a != nil {
		a.doubtful = true
		a.closeIdle()
	}
}

func (d *Direct) takeIdle(store uint64) *storeConn {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.stores[store]
	if a == nil || len(a.idle) == 0 {
		return nil
	}
	conn := a.idle[len(a.idle)-1]
	a.idle = a.idle[:len(a.idle)-1]
	return conn
}

func (d *Direct) keepIdle(store uint64, conn *storeConn, lastBytes int) {
	if lastBytes > 4<<10 {
		conn.reader = wire.NewFrameReader(conn) // frees the buffer that grew
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; !d.closed && len(a.idle) < maxIdleConns {
		a.idle = append(a.idle, conn)
	} else {
		_ = conn.Close()
	}
}

// Close ends the idle connections. Calls under way close theirs when they return.
func (d *Direct) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	for _, a := range d.stores {
		a.closeIdle()
	}
}

func (a *address) closeIdle() {
	for _, conn := range a.idle {
		_ = conn.Close()
	}
	a.idle = nil
}
