package capture

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const longValueBytes = 2 * longAnswerBytes

// countedRoutes counts the bytes of the answers that have been received.
type countedRoutes struct {
	Routes
	received atomic.Int64
}

func (r *countedRoutes) Scan(ctx context.Context, store uint64, request []byte, room storewire.Room) ([]byte, error) {
	answer, err := r.Routes.Scan(ctx, store, request, room)
	r.received.Add(int64(len(answer)))
	return answer, err
}

func requireAllGivenBack(t *testing.T, r *Reader) {
	require.True(t, r.memory.TryAcquire(readerBytes))
	require.True(t, r.unanswered.TryAcquire(askingBytes))
	require.True(t, r.longMemory.TryAcquire(longBytes))
}

func TestLongChangesWaitUnreceivedAndHoldUpNoShortOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const crowd = 2 * storeScans
		c, value := newCluster(t, 1, crowd+1, true), make([]byte, longValueBytes)
		for i := range crowd {
			c.open(i, value)()
		}
		want := []region.Change{c.open(crowd, value[:100<<10])()}
		now, routes := c.tick(), &countedRoutes{Routes: newTestRoutes(t, c)}
		r, goOn := NewReader(c, routes), make(chan struct{})
		letGo := sync.OnceFunc(func() { close(goOn) })
		var reading sync.WaitGroup
		var yielded atomic.Int64
		defer reading.Wait()
		defer letGo()
		for i := range crowd {
			reading.Go(func() {
				_ = r.Contents(t.Context(), c.regions(i, i+1), now, func(*region.Change) error {
					<-goOn
					yielded.Add(1)
					return nil
				})
			})
		}
		synctest.Wait()
		require.LessOrEqual(t, routes.received.Load(), int64(longBytes))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var got []region.Change
		require.NoError(t, r.Contents(ctx, c.regions(crowd, crowd+1), now, collect(&got)))
		require.Equal(t, want, got)
		letGo()
		reading.Wait()
		require.EqualValues(t, crowd, yielded.Load())
		requireAllGivenBack(t, r)
	})
}

func TestAReadGoesOnWhileOthersHoldAllTheMemoryForShortAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, true)
		want := []region.Change{c.open(0, make([]byte, 100<<10))(), c.open(0, make([]byte, 100<<10))()}
		now, r := c.tick(), newTestReader(t, c)
		require.True(t, r.memory.TryAcquire(readerBytes))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var got []region.Change
		require.NoError(t, r.History(ctx, region.Range{}, 0, now, collect(&got)))
		require.Equal(t, want, got)
		r.memory.Release(readerBytes)
		requireAllGivenBack(t, r)
	})
}

func newLongValueOnEachStore(t *testing.T, stores int) *testCluster {
	c, value := newCluster(t, stores, stores, true), make([]byte, longValueBytes)
	for i := range stores {
		c.leaders[i] = uint16(i)
	}
	c.start()
	for i := range stores {
		c.open(i, value)()
	}
	return c
}

func TestLongChangesOnManyStoresAreReceivedOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stores = 48
		c := newLongValueOnEachStore(t, stores)
		var read atomic.Int64
		c.onYield = func(region.Change) { read.Add(1) }
		now, routes := c.tick(), &countedRoutes{Routes: newTestRoutes(t, c)}
		r, next := NewReader(c, routes), 0
		require.NoError(t, r.Contents(t.Context(), region.Range{}, now, func(change *region.Change) error {
			require.Equal(t, keyOf(next), change.Key)
			next++
			require.Equal(t, next, int(routes.received.Load()/longValueBytes), "none is received before its turn")
			return nil
		}))
		require.Equal(t, stores, next)
		require.LessOrEqual(t, read.Load(), int64(2*stores))
		requireAllGivenBack(t, r)
	})
}

// slowRetention is a cluster that does not tell its retention point, which every answer waits for, until goOn is closed.
type slowRetention struct {
	*testCluster
	goOn chan struct{}
}

func (c slowRetention) WholeAfter(ctx context.Context) (region.Timestamp, bool, error) {
	select {
	case <-c.goOn:
	case <-ctx.Done():
	}
	return 0, false, ctx.Err()
}

func TestLongChangesOfKeysThatAreAttachedWaitUnreceived(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stores, askedForInFull = 48, 8
		c := slowRetention{newLongValueOnEachStore(t, stores), make(chan struct{})}
		now, routes := c.tick(), &countedRoutes{Routes: newTestRoutes(t, c.testCluster)}
		var given atomic.Int64
		capture := New(Config{Cluster: c, Routes: routes, Logger: slog.New(slog.DiscardHandler), Output: frontier.Output{
			Changes: func(encoded []byte) { given.Add(int64(len(encoded) / longValueBytes)) },
		}})
		capture.Start(region.Range{}, 1)
		var running sync.WaitGroup
		running.Go(func() { _ = capture.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(time.Second)
		require.Greater(t, routes.received.Load(), int64(longBytes/2))
		require.Less(t, routes.received.Load(), int64(longBytes+(askedForInFull+1)*longValueBytes))
		close(c.goOn)
		require.Eventually(t, func() bool { return capture.Advance() >= now }, time.Minute, 10*time.Millisecond)
		require.GreaterOrEqual(t, given.Load(), int64(stores))
	})
}

func TestLongLiveBatchesWaitUnreceived(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stores = 4
		c := newLongValueOnEachStore(t, stores)
		direct, memory, goOn := newTestRoutes(t, c), storewire.NewPool(longValueBytes*5/2), make(chan struct{})
		var delivered atomic.Int64
		var following sync.WaitGroup
		t.Cleanup(following.Wait)
		for store := range uint64(stores) {
			following.Go(func() {
				_ = direct.FollowWithin(t.Context(), store+1, storewire.Cursor{}, []*storewire.Pool{memory}, nil, func(batch *storewire.Batch) error {
					if len(batch.Events) > longValueBytes {
						delivered.Add(1)
						<-goOn
					}
					return nil
				})
			})
		}
		synctest.Wait()
		for i := range stores {
			c.open(i, make([]byte, longValueBytes))()
		}
		time.Sleep(time.Second)
		before := delivered.Load()
		close(goOn)
		synctest.Wait()
		require.Equal(t, [2]int64{2, stores}, [2]int64{before, delivered.Load()})
	})
}

// slowLink carries 64 KiB a second from a store.
type slowLink struct{ net.Conn }

func (c slowLink) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 4<<10)])
	time.Sleep(time.Duration(n) * time.Second / (64 << 10))
	return n, err
}

func TestSlowStoresKeepNoMemoryFromOthers(t *testing.T) {
	for name, dir := range map[string]string{"with a disk": t.TempDir(), "without": filepath.Join(t.TempDir(), "missing")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const slow = 3
				c := newLongValueOnEachStore(t, slow+1)
				direct, memory := newTestRoutes(t, c), storewire.NewPool(longValueBytes)
				direct.Dir, direct.connect = dir, func(ctx context.Context, host string, store uint64) (net.Conn, error) {
					conn, err := c.pipe(ctx, host, store)
					if store <= slow {
						conn = slowLink{conn}
					}
					return conn, err
				}
				r := NewReader(c, direct)
				require.True(t, r.longMemory.TryAcquire(longBytes-longValueBytes*3/2))
				var live, read [slow + 1]atomic.Bool
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				for i := range slow + 1 {
					value := make([]byte, longValueBytes)
					_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
					running.Go(func() {
						_ = direct.FollowWithin(t.Context(), uint64(i+1), storewire.Cursor{}, []*storewire.Pool{memory}, nil, func(batch *storewire.Batch) error {
							live[i].CompareAndSwap(false, len(batch.Events) > len(value) && bytes.Contains(batch.Events, value))
							return nil
						})
					})
					time.Sleep(10 * time.Millisecond)
					c.open(i, value)()
					now := c.tick()
					running.Go(func() {
						_ = r.Contents(t.Context(), c.regions(i, i+1), now, func(change *region.Change) error {
							read[i].Store(bytes.Equal(change.Value, value))
							return nil
						})
					})
					time.Sleep(time.Second / 2)
				}
				require.True(t, live[slow].Load() && read[slow].Load())
				require.False(t, live[0].Load() || read[0].Load())
				time.Sleep(time.Minute)
				for i := range slow {
					require.True(t, live[i].Load() && read[i].Load())
				}
			})
		})
	}
}
