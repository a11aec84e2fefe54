package capture

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

func TestCapturesHistoryThenLiveChangesThroughMoves(t *testing.T) {
	c, rng := newTestCluster(t, 5, 50), rand.New(rand.NewPCG(1, 0))
	c.put(3, "before the start")
	after := c.tick()
	c.put(3, "history")
	r := startCapture(t, c, after)
	for step := range 2000 {
		commit := c.open(rng.IntN(50), [][]byte{nil, {}, []byte("value"), make([]byte, 5000)}[rng.IntN(4)])
		c.move(rng.IntN(50))
		if now := c.tick(); step%400 == 0 {
			r.await(func() bool { return r.Advance() >= now-2 })
		}
		commit()
	}
	now := c.tick()
	require.Equal(t, c.between(region.Range{}, after, now), r.through(now))
	require.Zero(t, r.lost.Load())
}

func TestHeldWriteDelaysOnlyTheWatchesThatCoverIt(t *testing.T) {
	c := newTestCluster(t, 2, 10)
	r := startCapture(t, c, c.tick())
	covering, beside := r.Watch(c.regions(0, 5)), r.Watch(c.regions(5, 10))
	defer r.Unwatch(beside)
	commit := c.open(4, []byte("held"))
	now := c.tick()
	r.await(func() bool {
		return beside.Resolved() == now && r.Holders(region.Range{}, 1)[0].Cause == frontier.OpenWrite
	})
	require.Less(t, covering.Resolved(), now-1)
	commit()
	r.await(func() bool { return covering.Resolved() == now })
}

func TestFollowsStoresThatRestartElsewhere(t *testing.T) {
	c := newTestCluster(t, 3, 30)
	r := startCapture(t, c, 1)
	r.through(c.tick())
	c.stop()
	r.await(func() bool { return r.lost.Load() == 3 })
	require.Equal(t, frontier.Disconnected, r.Holders(region.Range{}, 1)[0].Cause)

	missed := c.put(7, "while disconnected")
	c.start()
	stores, _ := c.Stores(t.Context())
	c.updates <- client.MapUpdate{Stores: stores}
	require.Equal(t, []region.Change{missed}, r.through(c.tick()))
}

func TestReconnectsToAStoreThatIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1, 1)
	r := startCapture(t, c, 1)
	r.through(c.tick())
	c.stores[0] = storefeed.New(1, c)
	require.NoError(t, c.stores[0].Adopt(storefeed.Handover{}))
	missed := c.put(0, "before it is served")
	c.server.Add(c.stores[0])
	require.Equal(t, []region.Change{missed}, r.through(c.tick()))
}

func TestDiscardedHistoryExpiresOnlyItsOwnRange(t *testing.T) {
	c := newTestCluster(t, 10, 10)
	c.discarded = c.put(1, "gone").Timestamp
	kept := c.put(6, "kept")
	now := c.tick()
	r := startCapture(t, c, 1)
	require.Equal(t, []region.Change{kept}, r.through(now))
	require.Len(t, r.expired, 1)
	require.True(t, r.expired[0].Contains(keyOf(1)) && !r.expired[0].Contains(keyOf(6)))
}

func TestStoreSaysWhyItRefuses(t *testing.T) {
	c := newTestCluster(t, 1, 1)
	for hello, reason := range map[[2]uint64]error{{testClusterID + 1, 1}: refusal.WrongCluster, {testClusterID, 2}: refusal.NotFound} {
		direct := newTestRoutes(t, otherCluster{c, hello[0]})
		direct.stores[hello[1]] = &address{store: client.Store{Address: c.address}, listed: t.Context()}
		require.ErrorIs(t, direct.Follow(t.Context(), hello[1], storewire.Cursor{}, nil), reason)
	}
}

type otherCluster struct {
	Cluster
	id uint64
}

func (o otherCluster) ClusterID() uint64 { return o.id }

// BenchmarkStart times a new capture becoming current with 600 stores and 2 million regions. It
// then reports the CPU that idling costs, the stores' share included.
func BenchmarkStart(b *testing.B) {
	c := newTestCluster(b, 600, 2_000_000)
	heap, now := heapBytes(), c.tick()
	var r *running
	for b.Loop() {
		r = startCapture(b, c, 1)
		r.through(now)
	}
	b.ReportMetric(float64(heapBytes()-heap)/2_000_000/float64(b.N), "B/region")

	began, used := time.Now(), cpuTime(b)
	for i := range 500 {
		if time.Sleep(storefeed.TickInterval / 10); i%10 == 0 {
			c.tick()
		}
		r.Advance()
	}
	b.ReportMetric(float64(cpuTime(b)-used)/float64(time.Since(began))/float64(b.N), "idle-cores")
}

// BenchmarkIntake times changes of 100 bytes from 16 stores, through sockets and the frontier.
func BenchmarkIntake(b *testing.B) {
	const stores, regions, burst = 16, 100_000, 2000
	c, taken := newTestCluster(b, stores, regions), new(atomic.Int64)
	r := New(Config{Cluster: c, Routes: newTestRoutes(b, c), Logger: slog.New(slog.DiscardHandler), Output: frontier.Output{Changes: func(encoded []byte) {
		for change := new(region.Change); len(encoded) > 0; taken.Add(1) {
			encoded = encoded[feedwire.ReadChange(encoded, change):]
		}
	}}})
	r.Start(region.Range{}, 1)
	go func() { _ = r.Run(b.Context()) }()
	catchUp := func() {
		for now := c.tick(); r.Advance() < now; {
			time.Sleep(time.Millisecond)
		}
	}
	catchUp()
	keys, value := make([][][]byte, stores), make([]byte, 100)
	for i, leader := range c.leaders {
		keys[leader] = append(keys[leader], keyOf(i))
	}
	for b.Loop() {
		c.clock++
		var writers sync.WaitGroup
		for i, store := range c.stores {
			writers.Go(func() {
				for _, key := range keys[i][:burst] {
					if err := errors.Join(store.Begin(1, key), store.Commit(1, region.Change{Key: key, Value: value, Timestamp: c.clock})); err != nil {
						b.Error(err)
					}
				}
			})
		}
		writers.Wait()
		catchUp()
	}
	require.EqualValues(b, b.N*stores*burst, taken.Load())
	b.ReportMetric(float64(taken.Load())/b.Elapsed().Seconds(), "changes/s")
}

func heapBytes() uint64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return memory.HeapAlloc
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
