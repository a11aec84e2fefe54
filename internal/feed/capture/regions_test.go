package capture

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/region"
)

func TestRegionsWaitForMemoryAndSayHowMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions, own, lendable = 50_000, 1 << 20, 64 << 20
		c, lender := newCluster(t, 4, regions, true), semaphore.NewWeighted(lendable)
		require.True(t, lender.TryAcquire(lendable))
		var counted, lacking atomic.Int64
		r := startCaptureWithin(t, c, 1, RegionMemory{Own: own, Most: lendable, Lender: lender, Short: func(regions, bytes int64) {
			counted.Store(regions)
			lacking.Store(bytes)
		}})
		for i := range 60 {
			c.put(i*regions/60, "meanwhile")
			c.tick()
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, r.Advance())
		}
		require.Less(t, r.RegionBytes(), int64(2*own))
		require.EqualValues(t, regions, counted.Load())
		require.Equal(t, "feed server out of memory", r.Holders(region.Range{}, 1)[0].Cause.String())

		lent := lacking.Load()
		lender.Release(lent)
		r.await(func() bool { c.tick(); return r.Advance() > 0 })
		require.Equal(t, c.history, r.through(c.tick()))

		r.Stop(region.Range{})
		r.Advance()
		require.True(t, lender.TryAcquire(lent-borrowedBytes))
	})
}
