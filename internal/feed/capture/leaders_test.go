package capture

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/storefeed"
)

func TestAStretchOfManyRegionsIsTakenOverAsFarAsTheMapAgrees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 3 * pageRegions
		c := newCluster(t, 2, regions, true)
		clear(c.leaders)
		c.start()
		r := startCapture(t, c, 1)
		r.through(c.tick())
		agreed, refused := r.Watch(c.regions(0, regions-1)), r.Watch(c.regions(regions-1, regions))

		// The first store is frozen, and still connected.
		c.mu.Lock()
		for i := range regions - 1 {
			c.leaders[i] = 1
		}
		c.mu.Unlock()
		require.NoError(t, c.stores[1].Adopt(storefeed.Handover{Range: c.regions(0, regions)}))
		now := c.clock + 1
		c.stores[1].Tick(now)
		r.await(func() bool { return agreed.Resolved() == now })
		time.Sleep(time.Second)
		r.Advance()
		require.Less(t, refused.Resolved(), now)
	})
}
