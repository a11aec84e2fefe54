package capture

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

func TestCaptureHearsOfALeaderFromTheMapAlone(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 2, 2, true)
			c.leaders[0], c.leaders[1], c.dead = 0, 0, 2
			c.start()
			r, stood := startCapture(t, c, 0), c.tick()
			r.through(stood)

			c.mu.Lock()
			c.leaders[1] = 1
			c.mu.Unlock()
			update := client.MapUpdate{Clear: missed}
			if !missed {
				update.Regions = []region.Region{{ID: 2, Range: c.regions(1, 2), Leader: 2}}
			}
			c.updates <- update
			for range 5 {
				time.Sleep(time.Second)
				c.tick()
			}
			require.Equal(t, stood, r.Advance())
			require.Equal(t, frontier.Replaced, r.Holders(region.Range{}, 1)[0].Cause)
		})
	}
}
