package capture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

const testClusterID = 42

var inventedValue = make([]byte, 300)

// testCluster is real stores on loopback sockets, and a stand-in for the metadata service. The
// stores share one history, and region i holds the keys that start with keyOf(i).
type testCluster struct {
	tb      testing.TB
	updates chan client.MapUpdate

	mu      sync.RWMutex
	clock   region.Timestamp
	server  *storefeed.Server
	stop    context.CancelFunc
	address string
	stores  []*storefeed.Store
	leaders []uint16 // indexes of stores
	borders []byte   // each region's keyOf
	history []region.Change
	// discarded is the timestamp through which history is gone.
	discarded region.Timestamp
	// lookupTakes is how long the map takes over each lookup.
	lookupTakes time.Duration
	// onYield, if set, is called for each change that a store reads.
	onYield func(region.Change)
	// onRead, if set, is called for each read of history.
	onRead func(region.Range)
	// invented is how many changes each read of history makes up.
	invented int
	// damaged are keys whose history cannot be read.
	damaged [][]byte
	// inMemory replaces the sockets with pipes, for a test with a fake clock. dead is then a store that
	// never accepts one.
	inMemory bool
	dead     uint64
}

func keyOf(i int) []byte { return fmt.Appendf(nil, "tablespace/%09d/..........", i) }

func newTestCluster(tb testing.TB, stores, regions int) *testCluster {
	return newCluster(tb, stores, regions, false)
}

func newCluster(tb testing.TB, stores, regions int, inMemory bool) *testCluster {
	c := &testCluster{tb: tb, inMemory: inMemory, updates: make(chan client.MapUpdate), clock: 1, stores: make([]*storefeed.Store, stores)}
	for i := range regions {
		c.borders = append(c.borders, keyOf(i)...)
		c.leaders = append(c.leaders, uint16(uint64(i)*2654435761>>8%uint64(stores)))
	}
	c.start()
	return c
}

// start brings up all the stores afresh, at a new address.
func (c *testCluster) start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server = storefeed.NewServer(testClusterID)
	for i := range c.stores {
		c.stores[i] = storefeed.New(uint64(i+1), c)
		c.server.Add(c.stores[i])
	}
	for i, leader := range c.leaders {
		require.NoError(c.tb, c.stores[leader].Adopt(storefeed.Handover{Range: c.regions(i, i+1), Epoch: region.Epoch{Version: 1}, Term: 1}))
	}
	if c.address = "memory"; c.inMemory {
		return
	}
	ctx, stop := context.WithCancel(c.tb.Context())
	address, err := c.server.Listen(ctx, storefeed.ListenConfig{Address: "127.0.0.1:0"})
	require.NoError(c.tb, err)
	c.address, c.stop = address, stop
}

func (c *testCluster) pipe(ctx context.Context, _ string, store uint64) (net.Conn, error) {
	if store == c.dead {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go c.server.ServeInsecure(c.tb.Context(), far)
	return near, nil
}

func (c *testCluster) border(i int) []byte {
	size := len(c.borders) / len(c.leaders)
	return slices.Clip(c.borders[i*size:][:size])
}

func (c *testCluster) regions(from, to int) (keys region.Range) {
	if from > 0 {
		keys.Start = c.border(from)
	}
	if to < len(c.leaders) {
		keys.End = c.border(to)
	}
	return keys
}

func (c *testCluster) tick() region.Timestamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock++
	for _, store := range c.stores {
		store.Tick(c.clock)
	}
	return c.clock
}

// open begins a write to a region's first key, and returns its commit. A nil value is a delete.
func (c *testCluster) open(i int, value []byte) (commit func() region.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock++
	change := region.Change{Key: keyOf(i), Value: value, Deleted: value == nil, Timestamp: c.clock}
	require.NoError(c.tb, c.stores[c.leaders[i]].Begin(uint64(change.Timestamp), change.Key))
	require.NoError(c.tb, c.stores[c.leaders[i]].Stamp(uint64(change.Timestamp), change.Key, change.Timestamp))
	return func() region.Change {
		c.mu.Lock()
		defer c.mu.Unlock()
		at := sort.Search(len(c.history), func(j int) bool { return bytes.Compare(c.history[j].Key, change.Key) > 0 })
		c.history = slices.Insert(c.history, at, change)
		require.NoError(c.tb, c.stores[c.leaders[i]].Commit(uint64(change.Timestamp), change))
		return change
	}
}

func (c *testCluster) put(i int, value string) region.Change { return c.open(i, []byte(value))() }

// move hands a region to the next store.
func (c *testCluster) move(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	handover := c.stores[c.leaders[i]].Release(c.regions(i, i+1))
	c.leaders[i] = (c.leaders[i] + 1) % uint16(len(c.stores))
	require.NoError(c.tb, c.stores[c.leaders[i]].Adopt(handover))
}

func (c *testCluster) between(keys region.Range, after, through region.Timestamp) (found []region.Change) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, change := range c.history {
		if keys.Contains(change.Key) && after < change.Timestamp && change.Timestamp <= through {
			found = append(found, change)
		}
	}
	return found
}

func (c *testCluster) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if c.onRead != nil {
		c.onRead(keys)
	}
	if slices.ContainsFunc(c.damaged, keys.Contains) {
		return errors.New("a block fails its checksum")
	}
	for at := after + 1; at <= region.Timestamp(c.invented) && !bytes.HasSuffix(keys.Start, []byte{0}); at++ {
		if err := yield(region.Change{Key: keys.Start, Value: inventedValue, Timestamp: at}); err != nil {
			return err
		}
	}
	for _, change := range c.between(keys, after, through) {
		if change.Timestamp <= c.discarded {
			return fmt.Errorf("compacted: %w", storefeed.ErrExpired)
		}
		if c.onYield != nil {
			c.onYield(change)
		}
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (c *testCluster) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	changes := c.between(keys, 0, at)
	for i, change := range changes {
		if change.Deleted || i+1 < len(changes) && bytes.Equal(changes[i+1].Key, change.Key) {
			continue
		}
		if err := yield(change); err != nil {
			return err
		}
	}
	return nil
}

func (c *testCluster) ClusterID() uint64 { return testClusterID }

func (*testCluster) WholeAfter(context.Context) (region.Timestamp, bool, error) {
	return 0, false, nil
}

func (c *testCluster) Size(context.Context, region.Range) (region.Size, error) {
	return region.Size{Regions: uint64(len(c.leaders))}, nil
}

func (c *testCluster) Stores(context.Context) (stores []client.Store, _ error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i := range c.stores {
		stores = append(stores, client.Store{ID: uint64(i + 1), Address: c.address})
	}
	return stores, nil
}

func (c *testCluster) WatchMap(ctx context.Context, _ client.MapWatch, apply func(client.MapUpdate) error) error {
	for {
		update := client.MapUpdate{Position: 1}
		select {
		case update = <-c.updates:
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := apply(update); err != nil {
			return err
		}
	}
}

func (c *testCluster) ScanPage(_ context.Context, keys region.Range, _ region.Filter, limit int) (page client.Page, _ error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	i := sort.Search(len(c.leaders), func(i int) bool { return c.regions(i, i+1).EndsAfter(keys.Start) })
	for ; i < len(c.leaders) && len(page.Spans) < limit; i++ {
		r := region.Region{ID: uint64(i + 1), Range: c.regions(i, i+1), Leader: uint64(c.leaders[i]) + 1}
		if !r.Range.Overlaps(keys) {
			break
		}
		page.Spans = append(page.Spans, region.Span{Region: r})
	}
	return page, nil
}

func (c *testCluster) Scan(ctx context.Context, keys region.Range, filter region.Filter) iter.Seq2[*region.Span, error] {
	return func(yield func(*region.Span, error) bool) {
		page, _ := c.ScanPage(ctx, keys, filter, len(c.leaders))
		for i := 0; i < len(page.Spans) && yield(&page.Spans[i], nil); {
			i++
		}
	}
}

func (c *testCluster) Cut(_ context.Context, _ region.Range, n int) (parts []region.Part, _ uint64, _ error) {
	each := len(c.leaders)/n + 1
	for i := 0; i < len(c.leaders); i += each {
		parts = append(parts, region.Part{Range: c.regions(i, i+each), Regions: uint64(each)})
	}
	return parts, 0, nil
}

func (c *testCluster) Lookup(ctx context.Context, queries []region.Query) (spans []region.Span, _ error) {
	time.Sleep(c.lookupTakes)
	for _, query := range queries {
		page, _ := c.ScanPage(ctx, region.Range{Start: query.Key}, region.Filter{}, 1)
		spans = append(spans, page.Spans...)
	}
	return spans, nil
}

// running is a Capture, and the first delivery of each of its changes.
type running struct {
	*Capture
	tb      testing.TB
	ended   chan error
	lost    lostStores
	mu      sync.Mutex
	firsts  []region.Change
	expired []region.Range
}

// lostStores is a log that counts the connections reported lost.
type lostStores struct{ atomic.Int64 }

func (l *lostStores) Write(line []byte) (int, error) {
	l.Add(int64(bytes.Count(line, []byte("lost a store"))))
	return len(line), nil
}

func newTestRoutes(tb testing.TB, cluster Cluster) *Direct {
	direct := NewDirect(cluster, nil)
	tb.Cleanup(direct.Close)
	if c, ok := cluster.(interface{ wire(*Direct) }); ok {
		c.wire(direct)
	}
	return direct
}

func (c *testCluster) wire(direct *Direct) {
	if c.inMemory {
		direct.connect = c.pipe
	}
}

func startCapture(tb testing.TB, cluster Cluster, after region.Timestamp) *running {
	return startCaptureWithin(tb, cluster, after, RegionMemory{})
}

func startCaptureWithin(tb testing.TB, cluster Cluster, after region.Timestamp, memory RegionMemory) *running {
	r := &running{tb: tb, ended: make(chan error, 1)}
	seen := map[region.Timestamp]bool{}
	onExpired := func(keys region.Range, _ region.Timestamp) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.expired = append(r.expired, keys.Clone())
	}
	logger := slog.New(slog.NewTextHandler(&r.lost, nil))
	// Most tests tick once, and a stall of the machine must not have that passed over.
	unheard := time.Hour
	if _, deaf := cluster.(*deafCluster); deaf {
		unheard = 0
	}
	r.Capture = New(Config{Unheard: unheard, Cluster: cluster, Routes: newTestRoutes(tb, cluster), Logger: logger, Regions: memory, Output: frontier.Output{Expired: onExpired, Changes: func(encoded []byte) {
		changes, _ := feedwire.ReadChanges(nil, encoded)
		r.mu.Lock()
		defer r.mu.Unlock()
		for i := range changes {
			if !seen[changes[i].Timestamp] {
				seen[changes[i].Timestamp], r.firsts = true, append(r.firsts, cloned(&changes[i]))
			}
		}
	}}})
	r.Start(region.Range{}, after)
	var stopped sync.WaitGroup
	stopped.Go(func() { r.ended <- r.Run(tb.Context()) })
	tb.Cleanup(stopped.Wait)
	return r
}

func cloned(c *region.Change) region.Change {
	return region.Change{Key: bytes.Clone(c.Key), Value: bytes.Clone(c.Value), Timestamp: c.Timestamp, Deleted: c.Deleted}
}

func (r *running) await(condition func() bool) {
	r.tb.Helper()
	require.Eventually(r.tb, func() bool { r.Advance(); return condition() }, time.Minute, 2*time.Millisecond)
}

// through waits for the whole keyspace to be resolved, and returns the changes by key, each key's
// in order of arrival.
func (r *running) through(resolved region.Timestamp) []region.Change {
	r.tb.Helper()
	r.await(func() bool { return r.Advance() >= resolved })
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(r.firsts), func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
}
