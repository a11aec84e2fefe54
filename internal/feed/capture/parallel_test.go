package capture

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// The model in package feedsim takes one step at a time. Here the streams, their lanes and Advance
// really run side by side, while regions move with open writes and zones are cut and merged.
func TestNoWatchPassesAChangeWhileStreamsWorkSideBySide(t *testing.T) {
	const regions = 10_000
	c := newTestCluster(t, 12, regions)
	r := startCapture(t, c, 1)
	var done atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		defer done.Store(true)
		rng, open := rand.New(rand.NewPCG(1, 0)), map[int]func() region.Change{}
		for step := range 20_000 {
			i := rng.IntN(regions) >> rng.IntN(8)
			switch commit := open[i]; {
			case commit != nil:
				commit()
				delete(open, i)
			case step%10 == 0:
				open[i] = c.open(i, []byte("v"))
			default:
				c.move(i)
			}
			if step%50 == 0 {
				c.tick()
				time.Sleep(time.Millisecond)
			}
		}
		for _, commit := range open {
			commit()
		}
	})
	defer writing.Wait()
	rng, checked := rand.New(rand.NewPCG(2, 0)), 0
	for !done.Load() {
		from := rng.IntN(regions-50) >> rng.IntN(8)
		keys := c.regions(from, from+1+rng.IntN(50))
		w := r.Watch(keys)
		r.Advance()
		r.mu.Lock()
		delivered := map[region.Timestamp]bool{}
		for _, change := range r.firsts {
			delivered[change.Timestamp] = true
		}
		r.mu.Unlock()
		for _, change := range c.between(keys, 0, w.Resolved()) {
			require.True(t, delivered[change.Timestamp], "%s at %d is resolved to %d", change.Key, change.Timestamp, w.Resolved())
			checked++
		}
		r.Unwatch(w)
	}
	now := c.tick()
	r.await(func() bool { return c.tick() > 0 && r.Advance() >= now })
	require.Equal(t, c.history, r.through(now))
	t.Log(checked, "changes were checked as they were resolved")
}

func TestAWatchThatIsSentEveryStoreAgainReconnectsToNone(t *testing.T) {
	c := newTestCluster(t, 5, 50)
	r := startCapture(t, c, 1)
	r.through(c.tick())
	stores, _ := c.Stores(t.Context())
	c.updates <- client.MapUpdate{Clear: true, Stores: stores}
	time.Sleep(3 * relistPause)
	r.through(c.tick())
	require.Zero(t, r.lost.Load())
}

// counted is a cluster that counts the listings of its stores.
type counted struct {
	*testCluster
	listings atomic.Int64
}

func (c *counted) Stores(ctx context.Context) ([]client.Store, error) {
	c.listings.Add(1)
	return c.testCluster.Stores(ctx)
}

func TestAStoreThatIsGoneIsSeldomDialledOrLookedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := &counted{testCluster: newCluster(t, 1, 1, true)}, 0
		direct := newTestRoutes(t, c)
		direct.connect = func(context.Context, string, uint64) (net.Conn, error) {
			dials++
			return nil, refusal.Unavailable.Because("gone")
		}
		for range 6000 {
			require.ErrorContains(t, direct.Follow(t.Context(), 1, storewire.Cursor{}, nil), "gone")
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, dials, 90)
		require.Less(t, c.listings.Load(), int64(15))
	})
}
