// Package capture is the half of a feed server that faces the stores. A Capture follows the map
// and the store list, keeps a connection to every store, and turns their streams into batches of
// changes and the resolved timestamps of watched ranges. A Reader fetches older changes, and the
// contents of a range, with or without a Capture.
//
// To order resolved timestamps with changes, call Advance and then read each Watch: every change
// at or before what it returns has already been passed to OnChanges, and none will be again.
package capture

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// dialTimeout bounds one attempt to reach a store.
const dialTimeout = 3 * time.Second

// Cluster is the part of a *client.Client that this package uses.
type Cluster interface {
	ClusterID() uint64
	Stores(ctx context.Context) ([]client.Store, error)
	WatchMap(ctx context.Context, from client.MapWatch, apply func(client.MapUpdate) error) error
	ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error)
}

// Config sets up a Capture.
type Config struct {
	Cluster Cluster
	// TLS is nil for plain TCP.
	TLS    *tls.Config
	Logger *slog.Logger
	// After is where the capture starts: it takes every later change. Any timestamp from the
	// retention point to now will do.
	After region.Timestamp
	// OnChanges is called with changes as they arrive, one call at a time. They are only lent. The
	// first deliveries of a key's changes are in commit order, and a change may be repeated until
	// its key is resolved past it. All capture waits for the call, which must not use the Capture.
	OnChanges func([]region.Change)
}

// Holder is something that holds a range back.
type Holder = frontier.Holder

// Capture takes every change in the cluster once. It is safe for concurrent use.
type Capture struct {
	config Config

	mu       sync.Mutex
	frontier *frontier.Frontier
	batch    []region.Change
	// moved says that the frontier has had an event since the last Advance.
	moved bool

	// waiting are the watches that have begun or ended since the frontier was last told.
	waitingMu sync.Mutex
	waiting   []watchChange
}

// New returns a capture that has yet to Run.
func New(config Config) *Capture {
	c := &Capture{config: config}
	c.frontier = frontier.New(config.After, func(change *region.Change) { c.batch = append(c.batch, *change) })
	return c
}

// Advance brings every Watch up to date, and returns the whole keyspace's resolved timestamp. It
// must be called regularly, watches or not, since it also frees what the frontier no longer needs.
func (c *Capture) Advance() region.Timestamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.admitWatches() || c.moved {
		c.moved = false
		c.frontier.Advance()
	}
	return c.frontier.Resolved()
}

// Holders returns up to limit of the things that hold keys back, the furthest behind first. keys
// must be a valid range.
func (c *Capture) Holders(keys region.Range, limit int) []Holder {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.frontier.Holders(keys, limit)
}

// dialStore opens a connection to a store. The store's refusal, if any, is its first frame.
func dialStore(ctx context.Context, cluster Cluster, tlsConfig *tls.Config, store uint64, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dial.Framed(ctx, address, tlsConfig, security.StoreID(store), storewire.Protocol)
	if err != nil {
		return nil, err
	}
	hello := storewire.Message{Op: storewire.Hello, Cluster: cluster.ClusterID(), ID: store}
	if _, err := conn.Write(storewire.Append(nil, &hello)); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// pause waits for d, or for a signal on early. It returns false if ctx ends first.
func pause(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
