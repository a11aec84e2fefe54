package capture

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

func TestBatchesDoNotQueueForAStreamThatIsInUse(t *testing.T) {
	const batches = mailBatches
	l := &link{stream: New(Config{}).Follow(1, func(frontier.Lane) {}), path: &path{ctx: t.Context()}, mail: make(chan *storewire.Batch, mailBatches)}
	l.mu.Lock()
	for position := range uint64(batches) {
		l.receive(&storewire.Batch{Run: 1, From: position, To: position + 1})
	}
	l.unlock()
	require.EqualValues(t, batches, l.stream.Cursor().Position)
}

func TestNoScanGoesAheadOfLiveEvents(t *testing.T) {
	l := &link{path: &path{ctx: t.Context()}, mail: make(chan *storewire.Batch, mailBatches)}
	var replayedAt []uint64
	c := New(Config{Output: frontier.Output{Changes: func([]byte) { replayedAt = append(replayedAt, l.stream.Cursor().Position) }}})
	c.Frontier.Start(region.Range{}, 1)
	l.stream = c.Follow(1, func(frontier.Lane) {})
	require.NoError(t, l.stream.Apply(&storewire.Batch{Run: 1}))
	history := feedwire.AppendChange(nil, &region.Change{Key: []byte("k"), Timestamp: 2})
	l.stream.Answer(l.stream.NextScan(frontier.Backlog), &storewire.Answer{Cursor: l.stream.Cursor(), Covered: 1, Parts: []storewire.Part{{Changes: history}}})

	// The answer was ready first, and its lane has the stream when the batches come.
	l.mu.Lock()
	defer l.unlock()
	for position := range uint64(mailBatches) {
		l.receive(&storewire.Batch{Run: 1, From: position, To: position + 1})
	}
	l.serve(frontier.Backlog)
	require.Equal(t, []uint64{mailBatches}, replayedAt)
}

// oneReader delivers every store's batches in turn, as the link to a relay does.
type oneReader struct {
	Routes
	mu sync.Mutex
}

func (o *oneReader) Follow(ctx context.Context, store uint64, from storewire.Cursor, deliver func(*storewire.Batch) error) error {
	return o.Routes.Follow(ctx, store, from, func(batch *storewire.Batch) error {
		o.mu.Lock()
		defer o.mu.Unlock()
		return deliver(batch)
	})
}

// busyStore writes to the first keys of its regions, by the real clock.
type busyStore struct {
	storefeed.Storage
	*storefeed.Store
	keys [][]byte
	last region.Timestamp

	mu       sync.Mutex
	versions [][]region.Timestamp
}

var busyValue = make([]byte, 200)

func (s *busyStore) now() region.Timestamp {
	s.last = max(s.last+1, region.TimestampAt(time.Now()))
	return s.last
}

func (s *busyStore) write(i int) error {
	err, now := s.Begin(1, s.keys[i]), s.now()
	s.mu.Lock()
	s.versions[i] = append(s.versions[i], now)
	s.mu.Unlock()
	return errors.Join(err, s.Commit(1, region.Change{Key: s.keys[i], Value: busyValue, Timestamp: now}))
}

func (s *busyStore) History(keys region.Range, after, _ region.Timestamp, yield func(region.Change) error) error {
	for i, _ := slices.BinarySearchFunc(s.keys, keys.Start, bytes.Compare); i < len(s.keys) && keys.EndsAfter(s.keys[i]); i++ {
		s.mu.Lock()
		versions := s.versions[i]
		s.mu.Unlock()
		first, _ := slices.BinarySearch(versions, after+1)
		for _, version := range versions[first:] {
			if err := yield(region.Change{Key: s.keys[i], Value: busyValue, Timestamp: version}); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepBusy replaces the cluster's stores with ones that tick, and share out some writes a second,
// until the benchmark ends.
func (c *testCluster) keepBusy(writes int) {
	const writers, interval = 6, 10 * time.Millisecond
	stores := make([]busyStore, len(c.stores))
	for i := range stores {
		stores[i].Store = storefeed.New(uint64(i+1), &stores[i])
		c.server.Add(stores[i].Store)
	}
	for i, leader := range c.leaders {
		s := &stores[leader]
		s.keys, s.versions = append(s.keys, keyOf(i)), append(s.versions, nil)
		require.NoError(c.tb, s.Adopt(storefeed.Handover{Range: c.regions(i, i+1)}))
	}
	var running sync.WaitGroup
	c.tb.Cleanup(running.Wait)
	for own := range slices.Chunk(stores, len(stores)/writers) {
		running.Go(func() {
			rng, fetches := rand.New(rand.NewPCG(uint64(len(own[0].keys)), 0)), time.Tick(interval)
			for fetch := 0; c.tb.Context().Err() == nil; fetch++ {
				for range writes / writers / int(time.Second/interval) {
					s := &own[rng.IntN(len(own))]
					if err := s.write(int(rng.Float64()*rng.Float64()*float64(len(s.keys))) * 7919 % len(s.keys)); err != nil {
						c.tb.Error(err)
					}
				}
				for i := fetch % 10; i < len(own); i += 10 {
					own[i].Tick(own[i].now())
				}
				<-fetches
			}
		})
	}
}

// BenchmarkAttachBesideWrites attaches a million regions from a second ago, and reports the worst
// waits meanwhile of another million that are attached already.
func BenchmarkAttachBesideWrites(b *testing.B) {
	for _, writes := range []int{1200, 200_000} {
		b.Run("writes="+strconv.Itoa(writes), func(b *testing.B) {
			c := newTestCluster(b, 600, 2_000_000)
			c.keepBusy(writes)
			warm, cold := c.regions(0, 1_000_000), c.regions(1_000_000, 2_000_000)
			var delivery atomic.Int64
			r := New(Config{Cluster: c, Routes: &oneReader{Routes: newTestRoutes(b, c)}, Logger: slog.New(slog.DiscardHandler), Output: frontier.Output{Changes: func(encoded []byte) {
				for change, now := new(region.Change), time.Now(); len(encoded) > 0; {
					if encoded = encoded[feedwire.ReadChange(encoded, change):]; warm.Contains(change.Key) {
						delivery.Store(max(delivery.Load(), int64(now.Sub(change.Timestamp.Time()))))
					}
				}
			}}})
			var running sync.WaitGroup
			b.Cleanup(running.Wait)
			running.Go(func() { _ = r.Run(b.Context()) })
			running.Go(func() {
				for wake.Sleep(b.Context(), 750*time.Millisecond) {
					r.Progress(region.Range{}, 0, region.TimestampAt(time.Now().Add(-2*time.Second)), 1000)
				}
			})
			var lag time.Duration
			watch := r.Watch(warm)
			attach := func(keys region.Range) {
				r.Start(keys, region.TimestampAt(time.Now().Add(-time.Second)))
				for began := time.Now(); time.Since(r.Advance().Time()) > 500*time.Millisecond; time.Sleep(10 * time.Millisecond) {
					lag = max(lag, time.Since(watch.Resolved().Time()))
					require.Less(b, time.Since(began), 20*time.Second, "the attach does not end")
				}
			}
			attach(warm)
			time.Sleep(time.Second)
			r.Advance()
			lag = 0
			delivery.Store(0)
			for b.Loop() {
				attach(cold)
				b.StopTimer()
				r.Stop(cold)
				r.Advance()
				b.StartTimer()
			}
			b.ReportMetric(float64(time.Duration(delivery.Load()).Milliseconds()), "delivery-ms")
			b.ReportMetric(float64(lag.Milliseconds()), "lag-ms")
		})
	}
}
