package capture

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/client"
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
	// shortSilence is that limit for a caller who has another way to the store.
	shortSilence = 2 * storewire.KeepAlive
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
	// listings numbers the readings of the list, so that none is taken in after a later one.
	listings atomic.Uint64

	mu          sync.Mutex
	stores      map[uint64]*address
	lastListing uint64
	closed      bool
}

// address is where a store was last listed, and the idle connections to it.
type address struct {
	host string
	// listed ends, and all calls with it, when the store has a new process. The last one may live on.
	listed context.Context
	unlist context.CancelFunc
	// doubtful says that a connection has failed since.
	doubtful bool
	// unowned says that its process could not be fenced, so that another might write beside it.
	unowned bool
	idle    []*storeConn
}

// storeConn is a connection whose reads fail when the store is silent.
type storeConn struct {
	net.Conn
	listed  context.Context
	reader  *wire.FrameReader
	silence time.Duration
}

func (c *storeConn) Read(buf []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.silence))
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
	conn, err := d.dial(ctx, store, silenceLimit)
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
func (d *Direct) Scan(ctx context.Context, store uint64, request []byte) ([]byte, error) {
	return d.scan(ctx, store, request, silenceLimit)
}

// TryScan is Scan, but gives a silent store up much sooner.
func (d *Direct) TryScan(ctx context.Context, store uint64, request []byte) ([]byte, error) {
	return d.scan(ctx, store, request, shortSilence)
}

func (d *Direct) scan(ctx context.Context, store uint64, request []byte, silence time.Duration) (answer []byte, err error) {
	for {
		conn := d.takeIdle(store)
		fresh := conn == nil
		if fresh {
			if conn, err = d.dial(ctx, store, silence); err != nil {
				return nil, err
			}
		}
		conn.silence = silence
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
	hangUp := func() { _ = c.Close() }
	defer context.AfterFunc(c.listed, hangUp)()
	detach := context.AfterFunc(ctx, hangUp)
	defer func() {
		if !detach() {
			err = ctx.Err()
		}
	}()
	_ = c.SetWriteDeadline(time.Now().Add(c.silence))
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
func (d *Direct) dial(ctx context.Context, store uint64, silence time.Duration) (*storeConn, error) {
	at, err := d.find(ctx, store)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	conn, err := d.connect(ctx, at.host, store)
	if err != nil {
		d.doubt(store)
		return nil, err
	}
	// As in exchange, a failure shows in the first read.
	_, _ = conn.Write(storewire.AppendHello(nil, d.cluster.ClusterID(), store))
	c := &storeConn{Conn: conn, listed: at.listed, silence: silence}
	c.reader = wire.NewFrameReader(c)
	return c, nil
}

// find returns a store's address. It asks the metadata service if the last one has failed, and
// makes do with that one if there is no answer.
func (d *Direct) find(ctx context.Context, store uint64) (address, error) {
	var err error
	if d.lookUp(store).doubtful {
		_, err, _ = d.listing.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listTimeout)
			defer cancel()
			return d.Stores(ctx)
		})
	}
	at := d.lookUp(store)
	switch {
	case at.unowned:
		return at, refusal.Unavailable.Because("store %d could not be fenced: its process must register it with a session, and take timestamps with that", store)
	case at.host != "":
		return at, nil
	case err != nil:
		return at, refusal.Unavailable.If(err)
	default:
		return at, refusal.Unavailable.Because("store %d is not registered", store)
	}
}

func (d *Direct) lookUp(store uint64) address {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; a != nil {
		return *a
	}
	return address{doubtful: true}
}

// Stores implements Routes.
func (d *Direct) Stores(ctx context.Context) ([]client.Store, error) {
	number := d.listings.Add(1)
	stores, err := d.cluster.Stores(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil || number < d.lastListing {
		return stores, err
	}
	d.lastListing = number
	listed := make(map[uint64]bool, len(stores))
	for _, store := range stores {
		if a := d.stores[store.ID]; a == nil || a.host != store.Address || a.unowned != store.Unowned {
			d.replace(store.ID, store.Address)
		}
		d.stores[store.ID].doubtful, d.stores[store.ID].unowned, listed[store.ID] = false, store.Unowned, true
	}
	for id, a := range d.stores {
		if !listed[id] {
			a.unlist()
			a.closeIdle()
			delete(d.stores, id)
		}
	}
	return stores, nil
}

// Reconnect implements Routes.
func (d *Direct) Reconnect(store uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; a != nil {
		d.replace(store, a.host)
	}
}

// replace ends a store's connections, and gives it a doubtful address. The caller holds mu.
func (d *Direct) replace(store uint64, host string) {
	old := d.stores[store]
	if old != nil {
		old.unlist()
		old.closeIdle()
	}
	listed, unlist := context.WithCancel(context.Background())
	d.stores[store] = &address{host: host, listed: listed, unlist: unlist, doubtful: true, unowned: old != nil && old.unowned}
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
	if a := d.stores[store]; !d.closed && a != nil && a.listed == conn.listed && len(a.idle) < maxIdleConns {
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
