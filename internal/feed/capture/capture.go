// Package capture is the half of a feed server that faces the stores. A Capture follows every store's
// stream, attaches the keys that it has been told to Start, and gives out their changes and the
// resolved timestamps of watched ranges. A Reader fetches older changes, and the contents of a range,
// with or without a Capture. Both reach the stores by Routes.
//
// To order resolved timestamps with changes, call Advance and then read each Watch: every captured
// change at or before what it returns has already been passed to OnChanges, and none will be again.
package capture

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// Cluster is the part of a *client.Client that this package uses.
type Cluster interface {
	ClusterID() uint64
	Stores(ctx context.Context) ([]client.Store, error)
	WatchMap(ctx context.Context, from client.MapWatch, apply func(client.MapUpdate) error) error
	ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error)
	WholeAfter(ctx context.Context) (point region.Timestamp, restored bool, err error)
}

// Routes carry streams and scans between a feed server and the stores, by any path.
type Routes interface {
	// Stores lists the stores afresh. It ends the calls to any that has a new address.
	Stores(ctx context.Context) ([]client.Store, error)
	// Reconnect ends the calls to a store that may have a new process, even at the same address.
	Reconnect(store uint64)
	// Follow passes on a store's batches, from a cursor if it can, until the path fails, deliver does,
	// or ctx ends. A batch is only lent. One may overlap those before it; a gap is safe, but costly.
	Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error
	// Scan takes an encoded storewire.Scan to a store, and returns its encoded Answer. It waits for as
	// long as the store is alive and ctx lasts.
	Scan(ctx context.Context, store uint64, request []byte) (answer []byte, err error)
	// Want says which keys' events are needed from now on. It must not block. A batch that leaves
	// others out must have the version that it went by as its Filter.
	Want(version uint64, keys []region.Range)
}

// Config sets up a Capture. All capture waits for its functions, which are called one at a time, are
// only lent their arguments, and must not use the Capture.
type Config struct {
	Cluster Cluster
	Routes  Routes
	Logger  *slog.Logger
	// OnChanges is given changes as package feedwire encodes them. The first deliveries of a key's
	// changes are in commit order, and a change may be repeated until its key is resolved past it.
	OnChanges func(encoded []byte)
	// OnExpired says that keys have skipped ahead to through, because stores may have discarded
	// changes that were not captured. It is called before any watch passes the gap.
	OnExpired func(keys region.Range, through region.Timestamp)
}

type (
	// Holder is something that holds a range back.
	Holder = frontier.Holder
	// Mark is how far a range has been captured.
	Mark = frontier.Mark
)

// Capture takes in the changes to some key ranges. It is safe for concurrent use.
type Capture struct {
	config    Config
	retention *retention

	// mu is taken by lock and released by unlock.
	mu       sync.Mutex
	frontier *frontier.Frontier
	changes  []byte
	spare    backlog

	inbox inbox

	// advancing makes one Advance at a time, and is taken before mu.
	advancing sync.Mutex
	newest    atomic.Uint64

	// announced is the last version given to Routes.Want. Its lock is taken before mu.
	announcing sync.Mutex
	announced  uint64

	// waiting are the watches that have begun or ended since the frontier was last told.
	waitingMu sync.Mutex
	waiting   []watchChange
}

// New returns a capture that has no keys, and has yet to Run.
func New(config Config) *Capture {
	c := &Capture{config: config, retention: newRetention(config.Cluster, true), inbox: inbox{filled: wake.NewSignal()}}
	c.frontier = frontier.New(frontier.Output{
		Change: func(encoded []byte) { c.changes = append(c.changes, encoded...) },
		Expired: func(keys region.Range, through region.Timestamp) {
			c.flush()
			config.OnExpired(keys, through)
		},
	})
	return c
}

func (c *Capture) flush() {
	if len(c.changes) > 0 {
		c.config.OnChanges(c.changes)
		c.changes = wire.Recycle(c.changes)
	}
}

// Start captures the changes later than after, to those of keys that are not captured already, and
// returns their ranges. Any timestamp from the retention point to now will do. It costs a scan of
// every store, though calls that come together share one.
func (c *Capture) Start(keys region.Range, after region.Timestamp) (started []region.Range) {
	c.lock()
	defer c.unlock()
	return c.frontier.Start(keys.Clone(), after)
}

// Stop ends the capture of keys. No change to them is delivered after it returns.
func (c *Capture) Stop(keys region.Range) {
	for more := true; more; {
		c.lock()
		keys, more = c.frontier.Stop(keys)
		c.unlock()
	}
}

// Progress returns how far the captured part of keys has come, in key order: a successor may Start
// each mark's keys from its timestamp. Neighbours that are at or past cutoff share a mark, and others
// do as far as is needed to keep within limit. Keys that stand before givenUp count as up to date.
func (c *Capture) Progress(keys region.Range, givenUp, cutoff region.Timestamp, limit int) []Mark {
	progress := frontier.Progress{Left: keys, GivenUp: givenUp, Cutoff: cutoff}
	for more := true; more; {
		c.lock()
		more = c.frontier.Measure(&progress)
		c.unlock()
	}
	return progress.Marks(limit)
}

// announce tells the routes which keys are captured, unless they have been told of version already.
func (c *Capture) announce(version uint64) {
	c.announcing.Lock()
	defer c.announcing.Unlock()
	if version <= c.announced {
		return
	}
	c.lock()
	c.announced = c.frontier.Version()
	keys := c.frontier.Captured()
	c.unlock()
	c.config.Routes.Want(c.announced, keys)
}

// Advance brings every Watch up to date. It returns the lowest timestamp that stores have promised
// for any captured key, which falls to 0 after a Start. It must be called regularly, watches or not,
// since it also frees what the frontier no longer needs.
func (c *Capture) Advance() region.Timestamp {
	c.advancing.Lock()
	defer c.advancing.Unlock()
	c.admitWatches()
	c.lock()
	lowest, version := c.frontier.Advance(), c.frontier.Version()
	c.newest.Store(uint64(c.frontier.Newest()))
	c.unlock()
	c.frontier.Publish()
	c.announce(version)
	return lowest
}

// Newest returns the latest tick of any store, as of the last Advance. It takes no lock.
func (c *Capture) Newest() region.Timestamp { return region.Timestamp(c.newest.Load()) }

// Holders returns up to limit of the things that hold keys back, the furthest behind first. keys
// must be a valid range.
func (c *Capture) Holders(keys region.Range, limit int) []Holder {
	c.lock()
	defer c.unlock()
	return c.frontier.Holders(keys, limit)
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
