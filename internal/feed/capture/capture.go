// Package capture is the half of a feed server that faces the stores. A Capture follows every store's
// stream, attaches the keys that it has been told to Start, and gives out their changes and the
// resolved timestamps of watched ranges. A Reader fetches older changes, and the contents of a range,
// from the stores that a Capture follows. Both reach the stores by Routes.
//
// Package frontier makes every decision, and this one has the goroutines, timers and connections. It keeps to these rules:
//
//   - The map is asked about an answer only after the store has given it, and so is the retention point.
//   - No tick is believed while the map has gone unheard for long.
//   - A Reader takes a key only from a store that the frontier has followed for it.
//   - Each store has its own scans and connections, so a dead one delays only those who need its keys.
//   - Long answers and batches are charged to a pool, in which slow ones give way to quick ones.
package capture

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// Cluster is the part of a *client.Client that this package uses.
type Cluster interface {
	ClusterID() uint64
	Stores(ctx context.Context) ([]client.Store, error)
	WatchMap(ctx context.Context, from client.MapWatch, apply func(client.MapUpdate) error) error
	ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error)
	Scan(ctx context.Context, keys region.Range, filter region.Filter) iter.Seq2[*region.Span, error]
	Cut(ctx context.Context, keys region.Range, n int) (parts []region.Part, position uint64, err error)
	Lookup(ctx context.Context, queries []region.Query) ([]region.Span, error)
	Size(ctx context.Context, keys region.Range) (region.Size, error)
	WholeAfter(ctx context.Context) (point region.Timestamp, restored bool, err error)
}

// Routes carry streams and scans between a feed server and the stores, by any path.
type Routes interface {
	// Stores lists the stores afresh. It ends the calls to any that has a new address or process.
	Stores(ctx context.Context) ([]client.Store, error)
	// Follow passes on a store's batches, from a cursor if it can, until the path fails, deliver does,
	// or ctx ends. A batch is only lent. One may overlap those before it; a gap is safe, but costly.
	Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error
	// Scan takes an encoded storewire.Scan to a store, and returns its encoded Answer, as receive has read it.
	// It waits for as long as the store is alive and ctx lasts.
	Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) (answer []byte, err error)
	// Want says which keys' events are needed from now on. It must not block. A batch that leaves
	// others out must have the version that it went by as its Filter.
	Want(version uint64, keys []region.Range)
}

// Config sets up a Capture.
type Config struct {
	Cluster Cluster
	Routes  Routes
	Logger  *slog.Logger
	Output  frontier.Output
	Regions RegionMemory
	// Unheard is that of timeouts.Default if it is 0.
	Unheard time.Duration
}

// Capture fills a frontier from the stores. Its caller uses all of that but the streams.
type Capture struct {
	*frontier.Frontier
	config    Config
	retention *retention
	// askingMap bounds the parts whose leaders are being looked up.
	askingMap *semaphore.Weighted
	// answers is for the long ones that attach keys, until they have been applied.
	answers pool
	// turns bounds the goroutines that work in each lane. Go's scheduler has no priorities, so otherwise
	// live events and the more urgent lanes would queue behind every store's backlog.
	turns [frontier.Lanes]chan struct{}
	// started is signalled when keys wait to be listed, and starting bounds the stores that are asked for them.
	started  wake.Signal
	starting *semaphore.Weighted
	// attachedAt is in Unix nanoseconds.
	attachedAt atomic.Int64

	// heard is the latest time given to heardAt. It is changed under hearing.
	hearing sync.Mutex
	heard   atomic.Pointer[time.Time]

	// limit is the memory that regions have now.
	fitting sync.Mutex
	limit   int64

	// announced is the last version given to Routes.Want.
	announcing sync.Mutex
	announced  uint64
}

// New returns a capture that has no keys, and has yet to Run.
func New(config Config) *Capture {
	config.Unheard = cmp.Or(config.Unheard, timeouts.Default.Unheard)
	c := &Capture{Frontier: frontier.New(config.Output), config: config, retention: newRetention(config.Cluster, true), askingMap: semaphore.NewWeighted(askedParts)}
	for lane := range c.turns {
		c.turns[lane] = make(chan struct{}, max(runtime.GOMAXPROCS(0)*3/4, 1))
	}
	c.started, c.starting, c.limit = wake.NewSignal(), semaphore.NewWeighted(startingStores), config.Regions.Own
	c.heard.Store(new(time.Now()))
	c.LacksMap = c.lacksMap
	if config.Regions.Backlog > 0 {
		c.LimitBacklog(config.Regions.Backlog)
	}
	c.fit()
	return c
}

// announce tells the routes which keys are captured, unless they know.
func (c *Capture) announce() {
	c.announcing.Lock()
	defer c.announcing.Unlock()
	if c.Version() > c.announced {
		version, keys := c.Captured()
		c.announced = version
		c.config.Routes.Want(version, keys)
	}
}

// Advance is the frontier's, and must be called regularly by one goroutine, watches or not.
func (c *Capture) Advance() region.Timestamp {
	c.fit()
	defer c.announce()
	return c.Frontier.Advance()
}
