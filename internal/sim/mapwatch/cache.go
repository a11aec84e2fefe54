package mapwatch

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/truth"
)

const (
	// cachedKeys is how many keys each cache is asked for, over and over. Only the answers that it
	// has dropped cost a lookup.
	cachedKeys = 1 << 14
	// A cache is asked more seldom where its keys are a small sample of the map, and so seldom change.
	shortestAskPause, longestAskPause = 250 * time.Millisecond, 2 * time.Second
	askPausePerRegion                 = time.Microsecond
	askers                            = 8
)

// cache is one route cache, with room for every answer: it may drop one only for what its watch says.
type cache struct {
	*Group
	index  int
	routes *client.RouteCache
	keys   [][]byte

	mu sync.Mutex
	// answers are those of the last round in which every key had one, which began at asked.
	answers []*region.Region
	asked   time.Duration
	// replaced counts the answers that differed from the one before.
	replaced uint64
	failure  error
}

func newCache(ctx context.Context, g *Group, index int, c *client.Client) *cache {
	count, rng := min(g.Keys.Regions(), cachedKeys), g.Workload.Rand("route caches", index)
	keys := make([][]byte, count)
	for i := range keys {
		low, high := i*g.Keys.Regions()/count, (i+1)*g.Keys.Regions()/count
		keys[i] = g.Keys.AppendKeyIn(nil, rng, low+rng.IntN(high-low))
	}
	return &cache{Group: g, index: index, routes: c.NewRouteCache(ctx, 2*count), keys: keys}
}

func (c *cache) keepAsking(ctx context.Context) {
	pause := min(max(time.Duration(c.Keys.Regions())*askPausePerRegion, shortestAskPause), longestAskPause)
	for {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		_ = c.askAll(ctx) // A key in a gap, or an outage, only fails the run if it lasts.
	}
}

func (c *cache) askAll(ctx context.Context) error {
	began, answers := c.Clock.Now(), make([]*region.Region, len(c.keys))
	var asking errgroup.Group
	for part := range askers {
		asking.Go(func() (err error) {
			for i := part * len(c.keys) / askers; i < (part+1)*len(c.keys)/askers && err == nil; i++ {
				alarm.Yield(i)
				answers[i], err = c.routes.Locate(ctx, c.keys[i])
			}
			return err
		})
	}
	err := asking.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure = err; err != nil {
		return err
	}
	for i, old := range c.answers {
		if old != answers[i] && truth.Print(old) != truth.Print(answers[i]) {
			c.replaced++
		}
	}
	c.answers, c.asked = answers, began
	return nil
}

// check counts each answer that is not its key's present region. The map has not changed since a time.
func (c *cache) check(since time.Duration, sheet *measure.Sheet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked < since {
		sheet.Fault(measure.StaleRoutes, "route cache %d has not answered for all its keys since the map's last change: %v", c.index, c.failure)
		return
	}
	var scratch region.Region
	for i, r := range c.answers {
		if l, ok := c.lives.find(sight(c.Keys, r, &scratch)); !ok || l != nil && l.replaced() || !r.Range.Contains(c.keys[i]) {
			sheet.Fault(measure.StaleRoutes, "route cache %d still gives %v for %.64q", c.index, truth.NameOf(r), c.keys[i])
		}
	}
	sheet.Counts[measure.CheckedRoutes] += uint64(len(c.answers))
	sheet.Counts[measure.CheckedReplacedRoutes] += c.replaced
}
