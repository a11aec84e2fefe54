package capture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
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

// countedMap counts the calls that read the map.
type countedMap struct {
	*testCluster
	calls atomic.Int64
}

func (c *countedMap) Lookup(ctx context.Context, queries []region.Query) ([]region.Span, error) {
	c.calls.Add(1)
	return c.testCluster.Lookup(ctx, queries)
}

func (c *countedMap) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error) {
	c.calls.Add(1)
	return c.testCluster.ScanPage(ctx, keys, filter, limit)
}

func TestAStartAsksTheMapAboutManyRegionsAtOnce(t *testing.T) {
	const regions = 8192
	for _, run := range []int{1, 2, 7, regions / 2} {
		t.Run(fmt.Sprint("runs of ", run), func(t *testing.T) {
			c := newTestCluster(t, 2, regions)
			for i := range c.leaders {
				c.leaders[i] = uint16(i / run % 2)
			}
			c.start()
			now, counted := c.tick(), &countedMap{testCluster: c}
			startCapture(t, counted, 1).through(now)
			require.LessOrEqual(t, counted.calls.Load(), int64(2*regions/lookupKeys))
		})
	}
}

func TestStoresWithAFewRegionsEachDoNotQueueForTheMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores = 200
		c := newCluster(t, stores, stores, true)
		c.lookupTakes = time.Second
		now, began := c.tick(), time.Now()
		startCapture(t, c, 1).through(now)
		require.Less(t, time.Since(began), 4*time.Second)
	})
}

func TestEveryRegionOfAStretchIsHeldAgainstTheMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 600
		c, rng := newCluster(t, 2, regions, true), rand.New(rand.NewPCG(1, 0))
		clear(c.leaders)
		c.start()
		r := startCapture(t, c, 1)
		r.through(c.tick())
		var watches []*frontier.Watch
		c.mu.Lock()
		for i := range regions {
			c.leaders[i], watches = uint16(min(rng.IntN(10), 1)), append(watches, r.Watch(c.regions(i, i+1)))
		}
		c.mu.Unlock()
		require.NoError(t, c.stores[1].Adopt(storefeed.Handover{}))
		now := c.clock + 1
		c.stores[1].Tick(now)
		time.Sleep(time.Second)
		for range 3 {
			r.Advance()
		}
		for i, w := range watches {
			require.Equal(t, c.leaders[i] == 1, w.Resolved() == now, "region %d", i)
		}
	})
}

// crowdedMap refuses lookups while it has refusals left.
type crowdedMap struct {
	*testCluster
	refusals atomic.Int64
}

func (c *crowdedMap) Lookup(ctx context.Context, queries []region.Query) ([]region.Span, error) {
	if c.refusals.Add(-1) >= 0 {
		return nil, refusal.Overloaded.Because("too many")
	}
	return c.testCluster.Lookup(ctx, queries)
}

func TestAnAnswerIsKeptWhileTheReplicasHaveNoTimeForItsLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &crowdedMap{testCluster: newCluster(t, 2, 2, true)}
		var reads atomic.Int64
		c.onRead = func(region.Range) { reads.Add(1) }
		r := startCapture(t, c, 1)
		r.through(c.tick())
		before := reads.Load()
		c.refusals.Store(5)
		c.move(0)
		r.through(c.tick())
		require.Negative(t, c.refusals.Load())
		require.Equal(t, before+1, reads.Load())
	})
}

func TestLookupsAreAsShortAsTheirRangesAllow(t *testing.T) {
	long := strings.Repeat("x", region.MaxKeyBytes-10)
	for _, c := range []struct{ start, end, asked string }{
		{"", "", ""},
		{"ab", "", "b"},
		{"t/1" + long, "t/5" + long, "t/2"},
		{"t/1" + long, "t/2" + long, "t/2"},
		{"t/1" + long, "t/2", "t/1y"},
		{"t/1\xff\xffab", "t/2", "t/1\xff\xffb"},
		{"t/1", "t/1" + long, "t/1"},
		{"\xff\xff", "", "\xff\xff"},
	} {
		require.Equal(t, c.asked, string(shortKey(region.Range{Start: []byte(c.start), End: []byte(c.end)}).Key))
	}
	asked := make([]unmapped, 2*lookupKeys)
	require.Len(t, smallLookup(asked), lookupKeys)
	for i := range asked {
		asked[i].query.Key = make([]byte, 1000)
	}
	queries := smallLookup(asked)
	require.Greater(t, len(queries), 10)
	require.True(t, wire.SmallLookup(len(queries), len(wire.AppendQueries(nil, queries))))
	asked[0].query.Key = make([]byte, region.MaxKeyBytes)
	require.Len(t, smallLookup(asked), 1)
}
