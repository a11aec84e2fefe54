package capture

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// deafCluster is one whose map a capture does not hear for a time.
type deafCluster struct {
	*testCluster
	deaf atomic.Bool
	// instead has what the watch gives meanwhile, by how many calls it has had since.
	instead func(watches int) (update client.MapUpdate, some bool)
	watches int
}

func (c *deafCluster) WatchMap(ctx context.Context, from client.MapWatch, apply func(client.MapUpdate) error) error {
	if c.deaf.Load() {
		c.watches++
	}
	return c.testCluster.WatchMap(ctx, from, func(update client.MapUpdate) error {
		some := true
		if c.deaf.Load() {
			update, some = c.instead(c.watches)
		}
		if !some {
			return nil
		}
		return apply(update)
	})
}

func (c *deafCluster) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error) {
	if c.deaf.Load() {
		return client.Page{}, refusal.Unavailable
	}
	return c.testCluster.ScanPage(ctx, keys, filter, limit)
}

func TestTicksCountOnlyWhileTheMapIsHeard(t *testing.T) {
	t.Parallel()
	for name, instead := range map[string]func(int) (client.MapUpdate, bool){
		"the watch is silent": func(int) (client.MapUpdate, bool) { return client.MapUpdate{}, false },
		"its updates are old": func(watches int) (client.MapUpdate, bool) { return client.MapUpdate{Position: 1}, watches == 0 },
		"it never catches up": func(int) (client.MapUpdate, bool) { return client.MapUpdate{Position: 1, Removed: []uint64{9}}, true },
		"no listing makes it up": func(watches int) (client.MapUpdate, bool) {
			return client.MapUpdate{Position: 1, Clear: watches == 0}, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &deafCluster{testCluster: newCluster(t, 2, 2, true), instead: instead}
				c.start()
				r := startCapture(t, c, 0)
				tickFor := func(d time.Duration) (last region.Timestamp) {
					for range d / time.Second {
						last = c.tick()
						time.Sleep(time.Second)
					}
					return last
				}
				last := tickFor(3 * timeouts.Default.Unheard)
				require.Equal(t, last, r.Advance())

				c.deaf.Store(true)
				last = tickFor(timeouts.Default.Unheard / 2)
				require.Equal(t, last, r.Advance())
				bound := tickFor(timeouts.Default.Unheard/2 + timeouts.Default.Unheard/watchesPerUnheard + time.Second)
				written := c.put(0, "late")
				tickFor(time.Minute)
				require.LessOrEqual(t, r.Advance(), bound)
				require.Equal(t, frontier.NoMap, r.Holders(region.Range{}, 1)[0].Cause)

				c.deaf.Store(false)
				require.Equal(t, []region.Change{written}, r.through(tickFor(3*time.Second)))
			})
		})
	}
}
