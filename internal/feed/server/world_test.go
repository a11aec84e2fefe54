package server_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// patience bounds every wait. No test depends on how much of it is used.
const patience = time.Minute

// world is a real metadata replica, and the simplest stores that keep a capture's promises.
type world struct {
	t      testing.TB
	ctx    context.Context
	client *client.Client
	start  region.Timestamp

	// memoryBytes is the limit of the servers started, or 0 for the default.
	memoryBytes int64
	// historyGate, while write-locked, stalls every read of history.
	historyGate sync.RWMutex

	mu        sync.Mutex
	now       region.Timestamp
	open      map[string]region.Timestamp
	committed []region.Change
	discarded region.Timestamp
	captures  map[*fakeCapture]struct{}
}

func newWorld(t testing.TB) *world {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	w := &world{t: t, ctx: ctx, client: replicatest.Start(t, 1).Client(), open: map[string]region.Timestamp{}, captures: map[*fakeCapture]struct{}{}}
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
		change.Value = bytes.Repeat([]byte{byte(w.now)}, valueBytes)
	}
	w.open[string(key)] = w.now
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.open, string(key))
		w.committed = append(w.committed, change)
		for c := range w.captures {
			c.onChanges([]region.Change{change})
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

type fakeCapture struct {
	*world
	after     region.Timestamp
	onChanges func([]region.Change)
	watches   map[*fakeWatch]struct{}
}

type fakeWatch struct {
	keys     region.Range
	resolved region.Timestamp
}

func (w *world) NewCapture(after region.Timestamp, onChanges func([]region.Change)) server.Capture {
	return &fakeCapture{world: w, after: after, onChanges: onChanges, watches: map[*fakeWatch]struct{}{}}
}

func (c *fakeCapture) Run(ctx context.Context) error {
	c.mu.Lock()
	if c.after < c.discarded {
		c.mu.Unlock()
		return refusal.Expired.Because("discarded")
	}
	c.onChanges(c.between(region.Range{}, c.after, c.now))
	c.captures[c] = struct{}{}
	c.mu.Unlock()
	<-ctx.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.captures, c)
	return nil
}

func (c *fakeCapture) Advance() region.Timestamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, running := c.captures[c]; !running {
		return c.after
	}
	for watch := range c.watches {
		watch.resolved = max(c.resolved(watch.keys), c.after)
	}
	return max(c.resolved(region.Range{}), c.after)
}

func (c *fakeCapture) Follow(keys region.Range) server.Watch {
	watch := &fakeWatch{keys: keys, resolved: c.after}
	c.watches[watch] = struct{}{}
	return server.Watch{Resolved: func() region.Timestamp { return watch.resolved }, Close: func() { delete(c.watches, watch) }}
}

func (c *fakeCapture) Holders(region.Range, int) (holders []capture.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, ts := range c.open {
		holders = append(holders, capture.Holder{Cause: frontier.OpenWrite, Resolved: ts - 1, Keys: region.Range{Start: []byte(key)}})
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
	s, err := server.Listen(server.Config{
		Cluster: w.client, Stores: w, Listen: "127.0.0.1:0", Dir: w.t.TempDir(), MemoryBytes: w.memoryBytes, Limits: limits, Logger: slog.New(slog.DiscardHandler),
	})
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
	status, err := f.FeedStatus(f.world.ctx, &quarryv1.FeedStatusRequest{})
	require.NoError(f.world.t, err)
	return status
}

func (f *feedServer) await(what string, holds func(*quarryv1.FeedStatusResponse) bool) {
	require.Eventually(f.world.t, func() bool { return holds(f.status()) }, patience, 2*time.Millisecond, what)
}

func (f *feedServer) awaitResolved(ts region.Timestamp) {
	f.await("resolving", func(s *quarryv1.FeedStatusResponse) bool { return s.GetResolved() >= uint64(ts) })
}

// follower is a subscription that holds everything it is given against P7 and P8.
type follower struct {
	*client.Subscription
	world    *world
	keys     region.Range
	resolved region.Timestamp
	newest   map[string]region.Timestamp
	firsts   []region.Change
	repeats  int
}

func (w *world) follow(options client.SubscribeOptions) *follower {
	if options.Name == "" {
		options.After = cmp.Or(options.After, w.start)
	}
	subscription, err := w.client.Subscribe(w.ctx, options)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = subscription.Close() })
	return &follower{Subscription: subscription, world: w, keys: options.Range, resolved: subscription.After(), newest: map[string]region.Timestamp{}}
}

func (f *follower) step() error {
	batch, err := f.Next()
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
	return err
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
	want := f.world.truth(f.keys, f.After(), ts)
	require.Equal(t, len(want), len(got))
	for i := range want {
		require.Equal(t, want[i], got[i])
	}
}
