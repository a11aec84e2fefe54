package capture

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

const (
	// maxIdleConns is how many connections to one store are kept between scans.
	maxIdleConns = 4
	// slowestDial is the longest that a store is left alone after a dial has failed.
	slowestDial = time.Second
	// shortBytes is the longest batch that is not charged.
	shortBytes = 2 * storewire.PartBytes
)

// Direct is the Routes that connect straight to each store. It must be closed.
type Direct struct {
	// Timeouts may be changed before the first call.
	Timeouts timeouts.Set

	// life ends with Close.
	life context.Context
	end  context.CancelFunc
	// batches is for the long ones, until they have been delivered.
	batches pool
	cluster Cluster
	connect func(ctx context.Context, host string, store uint64) (net.Conn, error)
	listing singleflight.Group
	// listings numbers the readings of the list, so that none is taken in after a later one.
	listings atomic.Uint64

	mu          sync.Mutex
	stores      map[uint64]*address
	lastListing uint64
	listedAt    time.Time
	closed      bool
}

// address is how a store was last listed, and the idle connections to it.
type address struct {
	store client.Store
	// listed ends, and all calls with it, when the store has a new process. The last one may live on.
	listed context.Context
	unlist context.CancelFunc
	// failure is why the last dial failed, unless it is nil. Dials have failed since downSince, and the next is not before retryAt.
	failure            error
	downSince, retryAt time.Time
	idle               []*storeConn
}

// storeConn is a connection whose reads fail when the store is silent.
type storeConn struct {
	wire.Impatient
	listed context.Context
	reader *wire.FrameReader
	// received, unless it is nil, counts the bytes read.
	received *atomic.Uint64
}

func (c *storeConn) Read(p []byte) (int, error) {
	n, err := c.Impatient.Read(p)
	if c.received != nil {
		c.received.Add(uint64(n))
	}
	return n, err
}

// NewDirect returns routes to the stores that cluster lists. tlsConfig is nil for plain TCP.
func NewDirect(cluster Cluster, tlsConfig *tls.Config) *Direct {
	connect := func(ctx context.Context, host string, store uint64) (net.Conn, error) {
		return dial.Framed(ctx, host, tlsConfig, security.StoreID(store), storewire.Protocol)
	}
	life, end := context.WithCancel(context.Background())
	return &Direct{life: life, end: end, Timeouts: timeouts.Default, cluster: cluster, connect: connect, stores: map[uint64]*address{}}
}

// Known returns how many stores it has addresses for.
func (d *Direct) Known() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.stores)
}

// Want implements Routes. Stores send every event.
func (*Direct) Want(uint64, []region.Range) {}

// Follow implements Routes.
func (d *Direct) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	return d.Stream(ctx, store, from, nil, func(_ context.Context, batch *storewire.Batch, _ bool) error { return deliver(batch) })
}

// Stream is Follow that adds each byte to received as it comes, unless that is nil. last says that nothing had come after
// the batch. A store writes each batch at once, so on a way that is too narrow for it that is next to never so.
// deliver must stop waiting when lent ends, which it does if another store needs the batch's memory.
func (d *Direct) Stream(ctx context.Context, store uint64, from storewire.Cursor, received *atomic.Uint64, deliver func(lent context.Context, batch *storewire.Batch, last bool) error) error {
	conn, err := d.dial(ctx, store, d.Timeouts.Failure)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.reader.BacklogBytes, conn.received = storewire.PartBytes, received
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var batch storewire.Batch
	long := charge{pool: &d.batches, giveWay: func() { end(errNoRoom) }}
	defer long.release()
	return conn.exchange(ctx, storewire.AppendFollow(nil, from), func(ctx context.Context) error {
		for {
			frame, err := conn.next(ctx, storewire.OpBatch, shortBytes, func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
				return long.receive(ctx, length, body, long.take)
			})
			if err != nil {
				return err
			}
			if frame.Op != storewire.OpBatch || batch.Decode(frame.Body) != nil {
				return wire.ErrMalformed
			}
			// Nothing is read past the end of a long one.
			short := len(frame.Body) <= shortBytes
			if err := deliver(ctx, &batch, short && !conn.reader.Buffered()); err != nil {
				return err
			}
			if !short {
				batch = storewire.Batch{}
				long.release()
			}
		}
	})
}

// Scan implements Routes. Each scan has a connection to itself, so it delays no other, nor any event.
func (d *Direct) Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	return d.scan(ctx, store, request, receive, d.Timeouts.Failure)
}

// TryScan is Scan, but gives a silent store up much sooner.
func (d *Direct) TryScan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	return d.scan(ctx, store, request, receive, d.Timeouts.Detour)
}

func (d *Direct) scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive, silence time.Duration) (_ []byte, err error) {
	for {
		conn := d.takeIdle(store)
		fresh := conn == nil
		if fresh {
			if conn, err = d.dial(ctx, store, silence); err != nil {
				return nil, err
			}
		}
		conn.Limit = silence
		var frame wire.Frame
		err = conn.exchange(ctx, wire.AppendFrame(nil, 0, storewire.OpScan, request), func(ctx context.Context) (err error) {
			for err == nil && frame.Op != storewire.OpAnswer {
				frame, err = conn.next(ctx, storewire.OpAnswer, 0, receive)
			}
			return err
		})
		if err == nil {
			d.keepIdle(store, conn)
			return frame.Body, nil
		}
		_ = conn.Close()
		// An idle connection may have been closed by a store that is well.
		if fresh || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

// exchange sends a request, and calls receive with a context that also ends with the store's process. After an error, c is unusable.
func (c *storeConn) exchange(ctx context.Context, request []byte, receive func(context.Context) error) (err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer context.AfterFunc(c.listed, func() { end(net.ErrClosed) })()
	detach := context.AfterFunc(ctx, func() { _ = c.Close() })
	defer func() {
		if !detach() {
			err = context.Cause(ctx)
		}
	}()
	_ = c.SetWriteDeadline(time.Now().Add(c.Limit))
	// A store that refuses closes the connection, so a failed write leaves the read to find the cause.
	_, _ = c.Write(request)
	return receive(ctx)
}

// next returns a frame. If that has the op given and is longer than short, receive reads it. Any other is
// only lent. A refusal is an error.
func (c *storeConn) next(ctx context.Context, wanted wire.Op, short int, receive storewire.Receive) (frame wire.Frame, err error) {
	op, length, err := c.reader.Peek()
	switch {
	case err != nil:
	case op == wanted && length > short:
		var body io.Reader
		frame, _, body = c.reader.Open()
		frame.Body, err = receive(ctx, length, body)
	case length > shortBytes:
		err = wire.ErrMalformed
	default:
		frame, err = c.reader.One()
	}
	if err == nil {
		err = frame.Err()
	}
	return frame, err
}

// dial opens a connection to a store. The store's refusal, if any, is its first frame.
func (d *Direct) dial(ctx context.Context, store uint64, silence time.Duration) (*storeConn, error) {
	at, err := d.find(ctx, store)
	if err != nil {
		return nil, err
	}
	waiting, leave := context.WithTimeout(ctx, silence)
	defer leave()
	type result struct {
		conn *storeConn
		err  error
	}
	done := make(chan result)
	// A handshake that outlasts a hurried scan is kept for the next, or busy cores would only begin and drop them.
	dialling, abandon := context.WithTimeout(d.life, max(silence, d.Timeouts.Failure))
	go func() {
		defer abandon()
		conn, err := d.open(dialling, at, silence)
		select {
		case done <- result{conn, err}:
		case <-waiting.Done():
			if err == nil {
				d.dialled(at, nil)
				d.keepIdle(store, conn)
			}
		}
	}()
	var got result
	select {
	case got = <-done:
	case <-waiting.Done():
		got.err = waiting.Err()
	}
	if ctx.Err() == nil {
		d.dialled(at, got.err)
	} else {
		abandon()
	}
	return got.conn, got.err
}

func (d *Direct) open(dialling context.Context, at address, silence time.Duration) (*storeConn, error) {
	conn, err := d.connect(dialling, at.store.Address, at.store.ID)
	if err != nil {
		return nil, err
	}
	// As in exchange, a failure shows in the first read.
	_, _ = conn.Write(storewire.AppendHello(nil, d.cluster.ClusterID(), at.store.ID))
	c := &storeConn{Impatient: wire.Impatient{Conn: conn, Limit: silence}, listed: at.listed}
	c.reader = wire.NewFrameReader(c)
	return c, nil
}

// find returns a store's address, if it may be dialled. The roster lists the stores when any changes, so
// this seldom needs to, and makes do with the last address if there is no answer.
func (d *Direct) find(ctx context.Context, store uint64) (address, error) {
	var err error
	if at, stale := d.lookUp(store); at.listed == nil || at.failure != nil && stale {
		_, err, _ = d.listing.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.Timeouts.Replicas)
			defer cancel()
			return d.Stores(ctx)
		})
	}
	switch at, _ := d.lookUp(store); {
	case at.store.Unowned:
		return at, refusal.Unavailable.Because("store %d could not be fenced: its process must register it with a session, and take timestamps with that", store)
	case at.failure != nil && time.Until(at.retryAt) > 0:
		return at, at.failure
	case at.listed != nil:
		return at, nil
	case err != nil:
		return at, refusal.Unavailable.If(err)
	default:
		return at, refusal.Unavailable.Because("store %d is not registered", store)
	}
}

func (d *Direct) lookUp(store uint64) (at address, stale bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; a != nil {
		at = *a
	}
	return at, time.Since(d.listedAt) > relistInterval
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
	before := d.stores
	d.stores, d.lastListing, d.listedAt = make(map[uint64]*address, len(stores)), number, time.Now()
	for _, store := range stores {
		a := before[store.ID]
		if a == nil || !sameProcess(a.store, store) {
			a = &address{store: store}
			a.listed, a.unlist = context.WithCancel(context.Background())
		}
		d.stores[store.ID] = a
	}
	for id, a := range before {
		if d.stores[id] != a {
			a.unlist()
			a.closeIdle()
		}
	}
	return stores, nil
}

// sameProcess reports whether two listings of a store leave no doubt that it has not restarted.
func sameProcess(a, b client.Store) bool {
	return a.Address == b.Address && a.Position == b.Position && a.Unowned == b.Unowned
}

// dialled notes how a dial ended. A store that is down is left alone for a quarter as long as it has been.
func (d *Direct) dialled(at address, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[at.store.ID]; a != nil && a.listed == at.listed {
		if a.failure == nil {
			a.downSince = time.Now()
		}
		a.failure, a.retryAt = err, time.Now().Add(min(firstRetry+time.Since(a.downSince)/4, slowestDial))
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

func (d *Direct) keepIdle(store uint64, conn *storeConn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.stores[store]; !d.closed && a != nil && a.listed == conn.listed && len(a.idle) < maxIdleConns {
		a.idle = append(a.idle, conn)
	} else {
		_ = conn.Close()
	}
}

// Close ends the dials and the idle connections. Calls under way close theirs when they return.
func (d *Direct) Close() {
	d.end()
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
