package capture

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// pacedLink carries so many bytes a second from a store.
type pacedLink struct {
	net.Conn
	rate time.Duration
}

func (c pacedLink) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * time.Second / c.rate)
	return n, err
}

func requireAllGivenBack(t *testing.T, p *pool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	require.Equal(t, [5]int{}, [5]int{p.main, p.bypass, p.spare, p.holders.Len(), len(p.waiters)})
}

// leaveOnly fills a pool but for so many bytes, with a charge that does not give way.
func leaveOnly(t *testing.T, p *pool, bytes int) (giveBack func()) {
	filler := &charge{pool: p, giveWay: func() {}}
	require.True(t, filler.tryTake(keptBytes))
	p.main, p.bypass = mainBytes-bytes, bypassBytes
	return func() {
		p.mu.Lock()
		p.main, p.bypass = p.main-(mainBytes-bytes-keptBytes), p.bypass-bypassBytes
		p.mu.Unlock()
		filler.release()
	}
}

func TestSlowStoresKeepNoMemoryFromOthers(t *testing.T) {
	for name, rate := range map[string]time.Duration{"from a quick one": 1 << 30, "from one that is less slow": longValueBytes / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { receiveBesideSlowStores(t, rate) })
		})
	}
}

// receiveBesideSlowStores has memory for one long value, which each of three stores takes half a minute to send.
func receiveBesideSlowStores(t *testing.T, rate time.Duration) {
	const slow = 3
	c := newLongValueOnEachStore(t, slow+1)
	direct := newTestRoutes(t, c)
	direct.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
		conn, err := c.pipe(ctx, host, store)
		if store <= slow {
			return pacedLink{conn, 64 << 10}, err
		}
		return pacedLink{conn, rate}, err
	}
	r := NewReader(c, direct, ownersIn(c))
	leaveOnly(t, &direct.batches, longValueBytes*3/2)
	giveBack := leaveOnly(t, &r.memory, longValueBytes*3/2)
	var live, read [slow + 1]atomic.Bool
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range slow + 1 {
		value := make([]byte, longValueBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		running.Go(func() {
			for at := new(storewire.Cursor); t.Context().Err() == nil; {
				_ = direct.Follow(t.Context(), uint64(i+1), *at, func(batch *storewire.Batch) error {
					*at = storewire.Cursor{Run: batch.Run, Position: batch.To}
					live[i].CompareAndSwap(false, len(batch.Events) > len(value) && bytes.Contains(batch.Events, value))
					return nil
				})
			}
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
	time.Sleep(longValueBytes * time.Second / rate)
	require.True(t, live[slow].Load() && read[slow].Load())
	require.False(t, live[0].Load() || read[0].Load())
	time.Sleep(2 * time.Minute)
	for i := range slow {
		require.True(t, live[i].Load() && read[i].Load())
	}
	giveBack()
	requireAllGivenBack(t, &r.memory)
}

func TestTheOldestSlowChargesNeverGiveWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const each = 2 << 20
		var p pool
		var gaveWay atomic.Int64
		for range mainBytes / each {
			slow := &charge{pool: &p}
			slow.giveWay = func() { gaveWay.Add(each); go slow.release() }
			require.True(t, slow.tryTake(each))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range mainBytes / each {
			_ = (&charge{pool: &p, giveWay: func() {}}).take(ctx, each)
		}
		require.EqualValues(t, mainBytes-keptBytes, gaveWay.Load())
	})
}

func TestANewcomerWaitsForNoCrowdAndStarvesNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var p pool
		first := &charge{pool: &p}
		require.True(t, first.tryTake(mainBytes))
		var served []int
		for i := range 6 {
			go func() {
				c := &charge{pool: &p}
				_ = c.take(t.Context(), mainBytes)
				served = append(served, i)
				c.release()
			}()
			synctest.Wait()
		}
		first.release()
		synctest.Wait()
		require.Equal(t, []int{5, 0, 4, 1, 3, 2}, served)
		requireAllGivenBack(t, &p)
	})
}

func TestAStoreIsHeardWhileALongBatchArrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLongValueOnEachStore(t, 1)
		direct := newTestRoutes(t, c)
		direct.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
			conn, err := c.pipe(ctx, host, store)
			return pacedLink{conn, 64 << 10}, err
		}
		var received atomic.Uint64
		ended := make(chan error, 1)
		go func() {
			ended <- direct.Stream(t.Context(), 1, storewire.Cursor{}, &received, func(_ context.Context, batch *storewire.Batch, last bool) error {
				if len(batch.Events) > longValueBytes && !last {
					return io.EOF
				}
				return nil
			})
		}()
		time.Sleep(time.Second)
		c.open(0, make([]byte, longValueBytes))()
		for i := 0; i < 100 && len(ended) == 0; i++ {
			time.Sleep(direct.Timeouts.Hedge)
			require.NotZero(t, received.Swap(0))
		}
		require.Len(t, ended, 1)
		require.ErrorIs(t, <-ended, io.EOF)
	})
}

func TestALongBatchThatWaitsToBeDeliveredGivesWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLongValueOnEachStore(t, 2)
		direct := newTestRoutes(t, c)
		leaveOnly(t, &direct.batches, longValueBytes*3/2)
		var delivered atomic.Int64
		var following sync.WaitGroup
		t.Cleanup(following.Wait)
		for i := range 2 {
			following.Go(func() {
				_ = direct.Stream(t.Context(), uint64(i+1), storewire.Cursor{}, nil, func(lent context.Context, batch *storewire.Batch, _ bool) error {
					if len(batch.Events) > longValueBytes {
						delivered.Add(1)
						<-lent.Done()
					}
					return lent.Err()
				})
			})
			time.Sleep(turn)
			c.open(i, make([]byte, longValueBytes))()
		}
		time.Sleep(turn)
		require.EqualValues(t, 2, delivered.Load())
	})
}
