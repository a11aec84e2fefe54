package capture

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/stallgate"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const longValueBytes = 2 * aheadBytes

// countedRoutes counts the bytes of the answers that have been received.
type countedRoutes struct {
	Routes
	received atomic.Int64
}

func (r *countedRoutes) Scan(ctx context.Context, store uint64, request []byte, receive storewire.Receive) ([]byte, error) {
	answer, err := r.Routes.Scan(ctx, store, request, receive)
	r.received.Add(int64(len(answer)))
	return answer, err
}

func TestLongChangesWaitUnreceivedAndHoldUpNoShortOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const crowd = 2 * stallgate.Places
		c, value := newCluster(t, 1, crowd+1, true), make([]byte, longValueBytes)
		for i := range crowd {
			c.open(i, value)()
		}
		want := []region.Change{c.open(crowd, value[:100<<10])()}
		now, routes := c.tick(), &countedRoutes{Routes: newTestRoutes(t, c)}
		r, goOn := NewReader(c, routes, ownersIn(c)), make(chan struct{})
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
		require.LessOrEqual(t, routes.received.Load(), int64(mainBytes+bypassBytes))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var got []region.Change
		require.NoError(t, r.Contents(ctx, c.regions(crowd, crowd+1), now, collect(&got)))
		require.Equal(t, want, got)
		letGo()
		reading.Wait()
		require.EqualValues(t, crowd, yielded.Load())
		requireAllGivenBack(t, &r.memory)
	})
}

func TestAReadGoesOnWhileOthersHoldAllTheMemoryForShortAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, true)
		want := []region.Change{c.open(0, make([]byte, 100<<10))(), c.open(0, make([]byte, 100<<10))()}
		now, r := c.tick(), newTestReader(t, c)
		others := &charge{pool: &r.memory}
		require.True(t, others.takeSpare(spareBytes))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var got []region.Change
		require.NoError(t, r.History(ctx, region.Range{}, 0, now, collect(&got)))
		require.Equal(t, want, got)
		others.release()
		requireAllGivenBack(t, &r.memory)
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
		r, next := NewReader(c, routes, ownersIn(c)), 0
		require.NoError(t, r.Contents(t.Context(), region.Range{}, now, func(change *region.Change) error {
			require.Equal(t, keyOf(next), change.Key)
			next++
			require.Equal(t, next, int(routes.received.Load()/longValueBytes), "none is received before its turn")
			return nil
		}))
		require.Equal(t, stores, next)
		require.LessOrEqual(t, read.Load(), int64(2*stores))
		requireAllGivenBack(t, &r.memory)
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
		const stores = 48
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
		require.Greater(t, routes.received.Load(), int64(mainBytes/2))
		require.Less(t, routes.received.Load(), int64(mainBytes+bypassBytes))
		close(c.goOn)
		require.Eventually(t, func() bool { return capture.Advance() >= now }, time.Minute, 10*time.Millisecond)
		require.GreaterOrEqual(t, given.Load(), int64(stores))
	})
}

// slowStream is a link that carries a store's stream slowly, and its answers at once.
type slowStream struct {
	net.Conn
	follows bool
}

func (c *slowStream) Write(p []byte) (int, error) {
	c.follows = wire.Op(p[wire.HeaderBytes-1]) == storewire.OpFollow
	return c.Conn.Write(p)
}

func (c *slowStream) Read(p []byte) (int, error) {
	if c.follows {
		return pacedLink{c.Conn, 64 << 10}.Read(p)
	}
	return c.Conn.Read(p)
}

func TestAnAnswerThatWaitsForASlowStreamGivesWayAndIsAskedForAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLongValueOnEachStore(t, 2)
		direct := newTestRoutes(t, c)
		direct.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
			conn, err := c.pipe(ctx, host, store)
			return &slowStream{Conn: conn}, err
		}
		var given atomic.Int64
		capture := New(Config{Cluster: c, Routes: direct, Logger: slog.New(slog.DiscardHandler), Output: frontier.Output{
			Changes: func(encoded []byte) { given.Add(int64(len(encoded) / longValueBytes)) },
		}})
		giveBack := leaveOnly(t, &capture.answers, longValueBytes*5/2)
		var running sync.WaitGroup
		running.Go(func() { _ = capture.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(time.Second)
		c.open(0, make([]byte, longValueBytes))()
		now := c.tick()
		for i := range 2 {
			capture.Start(c.regions(i, i+1), 1)
			time.Sleep(2 * turn)
		}
		require.EqualValues(t, 1, given.Load(), "the second store's value")
		require.Eventually(t, func() bool { return capture.Advance() >= now }, time.Minute, 10*time.Millisecond)
		require.EqualValues(t, 3, given.Load())
		giveBack()
		requireAllGivenBack(t, &capture.answers)
	})
}

func TestLongLiveBatchesWaitUnreceived(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stores = 4
		c := newLongValueOnEachStore(t, stores)
		direct, goOn := newTestRoutes(t, c), make(chan struct{})
		leaveOnly(t, &direct.batches, longValueBytes*5/2)
		var delivered atomic.Int64
		var following sync.WaitGroup
		t.Cleanup(following.Wait)
		for store := range uint64(stores) {
			following.Go(func() {
				_ = direct.Follow(t.Context(), store+1, storewire.Cursor{}, func(batch *storewire.Batch) error {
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
