package server_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/server"
	"quarry.example/quarry/storefeed"
)

// The keys of the two stores of a fleet.
var (
	left  = region.Range{End: key(5000)}
	right = region.Range{Start: key(5000)}
)

// fleet is a world whose two stores are real, on sockets and with the cluster's timestamps. They
// discard history the moment that retention allows.
type fleet struct {
	*world
	stores [2]*store
}

type store struct {
	*fleet
	id   uint64
	keys region.Range
	feed *storefeed.Store
	// disconnect ends the store's connections and its ticks, and hang only its ticks.
	disconnect, hang func()
	reads            atomic.Int64
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{world: newWorld(t)}
	answered := make(chan error, len(f.stores))
	reporter := f.client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, answer := range answers {
			answered <- answer.Err
		}
	}})
	defer reporter.Close()
	for i, keys := range []region.Range{left, right} {
		s := &store{fleet: f, id: uint64(i + 1), keys: keys}
		f.stores[i] = s
		s.restart()
		whole := region.Region{ID: s.id, Range: keys, Epoch: region.Epoch{Version: 1}, Leader: s.id, Term: 1, Peers: []uint64{s.id}}
		require.NoError(t, reporter.Announce([]region.Report{{Region: whole}}, 0))
		require.NoError(t, <-answered)
	}
	f.start = f.timestamp()
	return f
}

func (f *fleet) timestamp() region.Timestamp {
	now, err := f.client.Timestamp(f.ctx)
	require.NoError(f.t, err)
	return now
}

// restart brings the store up with nothing but its history.
func (s *store) restart() {
	feed, listening := storefeed.New(s.id, s), storefeed.NewServer(s.client.ClusterID())
	require.NoError(s.t, feed.Adopt(storefeed.Handover{Range: s.keys}))
	listening.Add(feed)
	ctx, cancel := context.WithCancel(s.ctx)
	address, err := listening.Listen(ctx, storefeed.ListenConfig{Address: "127.0.0.1:0"})
	require.NoError(s.t, err)
	require.NoError(s.t, s.client.RegisterStore(ctx, client.Store{ID: s.id, Address: address}))
	var ticking sync.WaitGroup
	awake, hang := context.WithCancel(ctx)
	s.hang = hang
	ticking.Go(func() {
		for awake.Err() == nil {
			if now, err := s.client.Timestamp(ctx); err == nil {
				feed.Tick(now)
			}
			time.Sleep(storefeed.TickInterval / 2)
		}
	})
	s.feed, s.disconnect = feed, func() {
		cancel()
		ticking.Wait()
	}
	s.t.Cleanup(s.disconnect)
}

// open begins a write to each of n keys from first on, and returns what commits them.
func (s *store) open(first, n int) (commit func() region.Timestamp) {
	txn := uint64(s.timestamp())
	for i := range n {
		require.NoError(s.t, s.feed.Begin(txn, key(first+i)))
	}
	return func() region.Timestamp {
		ts := s.timestamp()
		for i := range n {
			require.NoError(s.t, s.feed.Commit(txn, s.record(key(first+i), ts)))
		}
		return ts
	}
}

func (s *store) put(first, n int) region.Timestamp { return s.open(first, n)() }

func (w *world) record(key []byte, ts region.Timestamp) region.Change {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.committed = append(w.committed, region.Change{Key: key, Value: []byte("v"), Timestamp: ts})
	return w.committed[len(w.committed)-1]
}

func (s *store) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	s.reads.Add(1)
	point, _, err := s.client.Retention(s.ctx)
	changes := s.truth(keys, after, through)
	if slices.ContainsFunc(changes, func(c region.Change) bool { return c.Timestamp <= point }) {
		return storefeed.ErrExpired
	}
	for i := 0; i < len(changes) && err == nil; i++ {
		err = yield(changes[i])
	}
	return err
}

func (s *store) Contents(region.Range, region.Timestamp, func(region.Change) error) error { return nil }

func (f *fleet) serve() *feedServer { return f.serveWith(server.Config{Cluster: f.client}) }

func (w *world) await(what string, holds func() bool) {
	w.t.Helper()
	require.Eventually(w.t, holds, patience, 10*time.Millisecond, what)
}

func (w *world) directory() *quarryv1.ListFeedServersResponse {
	directory, _ := w.client.FeedDirectory(w.ctx)
	return directory
}

func (w *world) shards() []*quarryv1.FeedShard { return w.directory().GetShards().GetShards() }

func (w *world) awaitShards(n int) {
	w.t.Helper()
	w.await("placing shards", func() bool { return len(w.shards()) == n })
}

func (w *world) retention() region.Timestamp {
	point, _, err := w.client.Retention(w.ctx)
	require.NoError(w.t, err)
	return point
}

// cutOff is a metadata service through which one store is a socket that never answers.
type cutOff struct {
	*client.Client
	store   uint64
	nowhere string
}

func (f *fleet) serveCutOffFrom(s *store) *feedServer {
	nowhere, err := new(net.ListenConfig).Listen(f.ctx, "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = nowhere.Close() })
	return f.serveWith(server.Config{Cluster: cutOff{f.client, s.id, nowhere.Addr().String()}})
}

func (c cutOff) redirect(stores []client.Store) []client.Store {
	stores = slices.Clone(stores)
	for i := range stores {
		if stores[i].ID == c.store {
			stores[i].Address = c.nowhere
		}
	}
	return stores
}

func (c cutOff) Stores(ctx context.Context) ([]client.Store, error) {
	stores, err := c.Client.Stores(ctx)
	return c.redirect(stores), err
}

func (c cutOff) WatchMap(ctx context.Context, from client.MapWatch, apply func(client.MapUpdate) error) error {
	return c.Client.WatchMap(ctx, from, func(update client.MapUpdate) error {
		update.Stores = c.redirect(update.Stores)
		return apply(update)
	})
}
