package capture

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/region"
)

func TestRegionsWaitForMemoryAndSayHowMuch(t *testing.T) {
	const regions, own, lendable = 50_000, 1 << 20, 64 << 20
	var counted, lacking atomic.Int64
	start := func(t *testing.T, most int64, subscribers *fairshare.Pool) (*testCluster, *running) {
		c := newCluster(t, 4, regions, true)
		return c, startCaptureWithin(t, c, 1, RegionMemory{Own: own, Most: most, Lender: subscribers.Of(0), Short: func(regions, bytes int64) {
			counted.Store(regions)
			lacking.Store(bytes)
		}})
	}
	synctest.Test(t, func(t *testing.T) {
		c, r := start(t, own, fairshare.NewPool(lendable))
		for i := range 60 {
			c.put(i*regions/60, "meanwhile")
			c.tick()
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, r.Advance())
		}
		require.Less(t, r.RegionBytes(), int64(2*own))
		require.EqualValues(t, regions, counted.Load())
		require.Equal(t, "feed server out of memory", r.Holders(region.Range{}, 1)[0].Cause.String())

		r.fitting.Lock()
		r.config.Regions.Most += lacking.Load()
		r.fitting.Unlock()
		r.await(func() bool { c.tick(); return r.Advance() > 0 })
		require.Equal(t, c.history, r.through(c.tick()))
	})

	// Subscribers that came first have taken all that there is.
	synctest.Test(t, func(t *testing.T) {
		subscribers := fairshare.NewPool(lendable)
		require.True(t, subscribers.Of(0).TryAcquire(lendable))
		c, r := start(t, lendable, subscribers)
		c.put(0, "meanwhile")
		r.await(func() bool { c.tick(); return r.Advance() > 0 })
		require.Equal(t, c.history, r.through(c.tick()))
		require.GreaterOrEqual(t, subscribers.Debt(), r.RegionBytes()-own)

		r.Stop(region.Range{})
		r.Advance()
		require.LessOrEqual(t, subscribers.Debt(), int64(borrowedBytes))
	})
}
