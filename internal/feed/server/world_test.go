package server_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/feed/timeouts"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// patience bounds every wait, and a whole test. None depends on how much of it is used.
const patience = 5 * time.Minute

// world is a real metadata replica, and the simplest stores that keep a capture's promises.
type world struct {
	t         testing.TB
	ctx       context.Context
	client    *client.Client
	replicas  *replicatest.Cluster
	endpoints []string
	start     region.Timestamp
	// clock has counted the time since began in which the process ran.
	clock beat.Clock
	began time.Time

	// memoryBytes is the limit of the servers started, or 0 for the default.
	memoryBytes int64
	// logBytes is the log's share in those that settle starts, or 0 for the default.
	logBytes int64
	// historyGate, while write-locked, stalls every read of history.
	historyGate sync.RWMutex
	// starts counts the ranges that captures have started.
	starts atomic.Int64
	// frozenDirectory, once set, is all that servers with a stoppedClock hear of each other.
	frozenDirectory atomic.Pointer[quarryv1.ListFeedServersResponse]

	mu        sync.Mutex
	now       region.Timestamp
	open      map[string]region.Timestamp
	committed []region.Change
	discarded region.Timestamp
	captures  map[*fakeCapture]struct{}
	newest    *fakeCapture
}

func newWorld(t testing.TB) *world {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	replicas := replicatest.Start(t, 1)
	w := &world{t: t, ctx: ctx, client: replicas.Client(), replicas: replicas, endpoints: replicas.Endpoints, open: map[string]region.Timestamp{}, captures: map[*fakeCapture]struct{}{}}
	w.began = time.Now()
	go w.clock.Run(ctx)
	var err error
	w.start, err = w.client.Timestamps(ctx, 1<<16)
	require.NoError(t, err)
	w.now = w.start
	return w
}

func key(i int) []byte { return fmt.Appendf(nil, "key%04d", i) }

func keys(start, end int) region.Range { return region.Range{Start: key(start), End: key(end)} }

// begin opens a write, unless the key has one open, and returns what commits it.
func (w *world) begin(key []byte, valueBytes int) (commit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, busy := w.open[string(key)]; busy {
		return func() {}
	}
	w.now++
	change := region.Change{Key: key, Timestamp: w.now, Deleted: valueBytes < 0}
	if !change.Deleted {
		change.Value = bytes.Repeat([]byte{byte(w.now), 1, 2, 3, 4, 5, 6}, valueBytes/7+1)[:valueBytes]
	}
	w.open[string(key)] = w.now
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.open, string(key))
		w.committed = append(w.committed, change)
		for c := range w.captures {
			c.take(&change)
		}
	}
}

// write commits to n keys in turn, and returns the last timestamp.
func (w *world) write(n, distinctKeys, valueBytes int) region.Timestamp {
	for i := range n {
		w.begin(key(i%distinctKeys), valueBytes)()
	}
	return w.last()
}

func (w *world) last() region.Timestamp {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.now
}

func (w *world) resolved(keys region.Range) region.Timestamp {
	resolved := w.now
	for key, ts := range w.open {
		if keys.Contains([]byte(key)) {
			resolved = min(resolved, ts-1)
		}
	}
	return resolved
}

// between returns changes in key order, as stores do. The caller holds mu.
func (w *world) between(keys region.Range, after, through region.Timestamp) (found []region.Change) {
	for _, c := range w.committed {
		if keys.Contains(c.Key) && after < c.Timestamp && c.Timestamp <= through {
			found = append(found, c)
		}
	}
	sortChanges(found)
	return found
}

func sortChanges(changes []region.Change) {
	slices.SortFunc(changes, func(a, b region.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
	})
}

func (w *world) truth(keys region.Range, after, through region.Timestamp) []region.Change {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.between(keys, after, through)
}

// History does not wait for open writes, so a server that asks too early loses a change.
func (w *world) History(_ context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	w.historyGate.RLock()
	defer w.historyGate.RUnlock()
	w.mu.Lock()
	discarded := w.discarded
	w.mu.Unlock()
	if after < discarded {
		return refusal.Expired.Because("discarded")
	}
	for _, c := range w.truth(keys, after, through) {
		if err := yield(&c); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) HistorySoFar(ctx context.Context, keys region.Range, _, _ region.Timestamp, _ func(*region.Change) error, skip func(region.Range)) error {
	skip(keys)
	return ctx.Err()
}

func (w *world) Contents(_ context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error {
	all := w.truth(keys, 0, at)
	for i, c := range all {
		if !c.Deleted && (i+1 == len(all) || !bytes.Equal(all[i+1].Key, c.Key)) {
			if err := yield(&c); err != nil {
				return err
			}
		}
	}
	return nil
}

// fakeCapture is guarded by its world's lock.
type fakeCapture struct {
	*world
	onChanges func([]byte)
	onExpired func(region.Range, region.Timestamp)
	// after is where each captured key began, and 0 for the others.
	after   *keymap.Map[region.Timestamp]
	watches map[*fakeWatch]struct{}
	// stuck, while locked, stalls Advance.
	stuck sync.Mutex
}

type fakeWatch struct {
	keys     region.Range
	stored   region.Timestamp
	resolved atomic.Uint64
}

func (w *world) NewCapture(out frontier.Output) source.Capture {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest = &fakeCapture{world: w, onChanges: out.Changes, onExpired: out.Expired, after: keymap.New[region.Timestamp](0, nil), watches: map[*fakeWatch]struct{}{}}
	w.captures[w.newest] = struct{}{}
	return w.newest
}

func (c *fakeCapture) Run(ctx context.Context) error {
	<-ctx.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.captures, c)
	return nil
}

func (c *fakeCapture) take(change *region.Change) {
	if after := c.after.At(change.Key); after != 0 && change.Timestamp > after {
		c.onChanges(feedwire.AppendChange(nil, change))
	}
}

func (c *fakeCapture) Start(keys region.Range, after region.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if after < c.discarded {
		after = c.discarded
		c.onExpired(keys, after)
	}
	c.after.Set(keys, after)
	c.starts.Add(1)
	for _, change := range c.between(keys, after, c.now) {
		c.take(&change)
	}
}

func (c *fakeCapture) Stop(keys region.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.after.Set(keys, 0)
}

func (c *fakeCapture) Advance() (lowest region.Timestamp) {
	c.stuck.Lock()
	defer c.stuck.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for watch := range c.watches {
		// Under -race an atomic store is so slow that 20,000 of them would fill a beat.
		if resolved := c.resolved(watch.keys); resolved != watch.stored {
			watch.stored = resolved
			watch.resolved.Store(uint64(resolved))
		}
	}
	for keys, after := range c.after.Pieces(region.Range{}) {
		if resolved := c.resolved(keys); after != 0 {
			lowest = min(cmp.Or(lowest, resolved), resolved)
		}
	}
	return lowest
}

func (c *fakeCapture) Newest() region.Timestamp { return c.last() }

func (c *fakeCapture) Progress(keys region.Range, _, _ region.Timestamp, _ int) []frontier.Mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return []frontier.Mark{{Keys: keys, Resolved: c.resolved(keys)}}
}

func (*fakeCapture) Full() bool { return false }

func (*fakeCapture) AttachedAt() time.Time { return time.Time{} }

func (*fakeCapture) Stretches(region.Range, int) (int, [][]byte) { return 0, nil }

func (c *fakeCapture) Follow(keys region.Range) source.Watch {
	watch := &fakeWatch{keys: keys}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watches[watch] = struct{}{}
	return source.Watch{Resolved: func() region.Timestamp { return region.Timestamp(watch.resolved.Load()) }, Close: func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watches, watch)
	}}
}

// stoppedClock is a metadata service whose time is the world's, which moves only with writes.
type stoppedClock struct {
	*client.Client
	world *world
}

func (c stoppedClock) Timestamp(context.Context) (region.Timestamp, error) {
	return c.world.last(), nil
}

func (c stoppedClock) FeedDirectory(ctx context.Context) (*quarryv1.ListFeedServersResponse, error) {
	if frozen := c.world.frozenDirectory.Load(); frozen != nil {
		return frozen, nil
	}
	return c.Client.FeedDirectory(ctx)
}

func (c *fakeCapture) Holders(region.Range, int) (holders []frontier.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, ts := range c.open {
		holders = append(holders, frontier.Holder{Cause: frontier.OpenWrite, Resolved: ts - 1, Keys: region.Range{Start: []byte(key)}})
	}
	return holders
}

// feedServer is a running server.
type feedServer struct {
	quarryv1.FeedServiceClient
	world   *world
	address string
	stop    func()
}

var tiny = changelog.Limits{MemoryBytes: 64 << 10, DiskBytes: 128 << 10}

// serve starts a feed server, and returns once it is registered.
func (w *world) serve(limits changelog.Limits) *feedServer {
	return w.serveWith(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, MemoryBytes: w.memoryBytes, Limits: limits})
}

func (w *world) serveWith(config server.Config) *feedServer {
	config.Listen, config.Dir, config.Logger = cmp.Or(config.Listen, "127.0.0.1:0"), w.t.TempDir(), slog.New(slog.DiscardHandler)
	// The race detector can hold a thread in the kernel for a second, with the log's lock. A server then rightly
	// gives way, and one whose replica is starved sends subscribers away. Only a test that is about either leaves it less time.
	if config.Timeouts == (timeouts.Set{}) {
		config.Timeouts = timeouts.Default
		config.Timeouts.Stuck, config.Timeouts.Stranded = patience, patience
	}
	s, err := server.Listen(config)
	require.NoError(w.t, err)
	conn, err := dial.GRPC(s.Address(), nil, security.Feed)
	require.NoError(w.t, err)
	ctx, cancel := context.WithCancel(w.ctx)
	stopped := make(chan error)
	go func() { stopped <- s.Run(ctx) }()
	f := &feedServer{FeedServiceClient: quarryv1.NewFeedServiceClient(conn), world: w, address: s.Address()}
	f.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(w.t, <-stopped)
		require.NoError(w.t, conn.Close())
	})
	w.t.Cleanup(f.stop)
	f.status()
	return f
}

func (f *feedServer) status() *quarryv1.FeedStatusResponse {
	status, err := f.FeedStatus(f.world.ctx, &quarryv1.FeedStatusRequest{}, grpc.WaitForReady(true))
	require.NoError(f.world.t, err)
	return status
}

func (f *feedServer) await(what string, holds func(*quarryv1.FeedStatusResponse) bool) {
	require.Eventually(f.world.t, func() bool { return holds(f.status()) }, patience, 2*time.Millisecond, what)
}

func (f *feedServer) awaitResolved(ts region.Timestamp) {
	f.await("resolving", func(s *quarryv1.FeedStatusResponse) bool { return s.GetResolved() >= uint64(ts) })
}

// captureThrough has the server take in every key, and waits until it has resolved them through ts.
func (f *feedServer) captureThrough(ts region.Timestamp) { f.readOver(region.Range{}, ts-1, ts) }

// follower is a subscription that holds everything it is given against P7 and P8.
type follower struct {
	*client.Subscription
	after    region.Timestamp
	world    *world
	keys     region.Range
	resolved region.Timestamp
	newest   map[string]region.Timestamp
	firsts   []region.Change
	repeats  int
	// silences counts the servers that it took for silent after the process had stalled.
	silences *atomic.Uint64
}

func (w *world) follow(options client.SubscribeOptions) *follower {
	if options.Name == "" {
		options.After = cmp.Or(options.After, w.start)
	}
	silences := new(atomic.Uint64)
	options.OnLost = func(err error) {
		if errors.Is(err, os.ErrDeadlineExceeded) && time.Since(w.began)-w.clock.Now() > feedwire.KeepAlive {
			silences.Add(1)
		}
	}
	subscription, err := w.client.Subscribe(w.ctx, options)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = subscription.Close() })
	return &follower{Subscription: subscription, silences: silences, after: subscription.After(), world: w, keys: options.Range, resolved: subscription.After(), newest: map[string]region.Timestamp{}}
}

// cutOff counts the reconnections that no stall of the machine explains.
func (f *follower) cutOff() uint64 { return f.Reconnects() - f.silences.Load() }

func (f *follower) step() error {
	batch, err := f.Next()
	return cmp.Or(f.take(batch), err)
}

func (f *follower) take(batch client.Batch) error {
	for _, c := range batch.Changes {
		switch {
		case c.Timestamp <= f.resolved:
			return fmt.Errorf("%s at %d came after resolving %d", c.Key, c.Timestamp, f.resolved)
		case c.Timestamp <= f.newest[string(c.Key)]:
			f.repeats++
		default:
			f.newest[string(c.Key)] = c.Timestamp
			f.firsts = append(f.firsts, region.Change{Key: bytes.Clone(c.Key), Value: bytes.Clone(c.Value), Timestamp: c.Timestamp, Deleted: c.Deleted})
		}
	}
	if batch.Resolved != 0 && batch.Resolved <= f.resolved {
		return fmt.Errorf("resolved %d after %d", batch.Resolved, f.resolved)
	}
	f.resolved = max(f.resolved, batch.Resolved)
	return nil
}

func (f *follower) readThrough(ts region.Timestamp) error {
	for f.resolved < ts {
		if err := f.step(); err != nil {
			return err
		}
	}
	return nil
}

// expect reads as far as ts, and requires every change until then. One that first came out of order
// was taken for a repeat, and so is missing.
func (f *follower) expect(ts region.Timestamp) {
	t := f.world.t
	t.Helper()
	require.NoError(t, f.readThrough(ts))
	got := slices.DeleteFunc(slices.Clone(f.firsts), func(c region.Change) bool { return c.Timestamp > ts })
	sortChanges(got)
	want := f.world.truth(f.keys, f.after, ts)
	require.Equal(t, len(want), len(got))
	for i := range want {
		require.Equal(t, want[i], got[i])
	}
}

// stranding is the timeouts of a server that sends subscribers away once it is cut off, but never gives way.
func stranding(after time.Duration) timeouts.Set {
	limits := timeouts.Default
	limits.Stuck, limits.Stranded = patience, after
	return limits
}

func (*world) Previous(context.Context, previous.Question, bool, func(*region.Change) error) error {
	return errors.ErrUnsupported
}
