package capture

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// emptyMap is a cluster whose map has just been reset.
type emptyMap struct{ *testCluster }

func (emptyMap) ScanPage(context.Context, region.Range, region.Filter, int) (client.Page, error) {
	return client.Page{Spans: []region.Span{{}}}, nil
}

func readerOfEmptyMap(t *testing.T, c *testCluster) (context.Context, *Reader) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, NewReader(emptyMap{c}, newTestRoutes(t, c))
}

func TestAGapInTheMapIsReadFromTheStoresThatOwnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1000, true)
		for i := range 1000 {
			c.put(i, "value")
		}
		c.onYield = func(change region.Change) {
			if change.Timestamp == 500 {
				time.Sleep(3 * time.Second)
			}
		}
		now := c.tick()
		ctx, r := readerOfEmptyMap(t, c)
		var history, contents []region.Change
		require.NoError(t, r.History(ctx, region.Range{}, 0, now, collect(&history)))
		require.Equal(t, c.history, history)
		require.NoError(t, r.Contents(ctx, c.regions(10, 900), now, collect(&contents)))
		require.Equal(t, c.history[10:900], contents)
	})
}

func TestAGapIsNotReadFromAStoreThatMayOwnItWrongly(t *testing.T) {
	for name, doubt := range map[string]func(c *testCluster, other uint16){
		"another store owns it too": func(c *testCluster, other uint16) {
			require.NoError(c.tb, c.stores[other].Adopt(storefeed.Handover{Range: c.regions(0, 1)}))
		},
		"another store does not answer": func(c *testCluster, other uint16) { c.dead = uint64(other) + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 2, 10, true)
				c.put(0, "value")
				doubt(c, 1-c.leaders[0])
				ctx, r := readerOfEmptyMap(t, c)
				var got []region.Change
				require.ErrorIs(t, r.History(ctx, c.regions(0, 1), 0, c.tick(), collect(&got)), context.DeadlineExceeded)
				require.Empty(t, got)
			})
		})
	}
}

// patchyMap is a cluster in whose map only the first store's regions are back. It counts its pages.
type patchyMap struct {
	*testCluster
	pages *atomic.Int64
}

func (m patchyMap) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error) {
	m.pages.Add(1)
	page, err := m.testCluster.ScanPage(ctx, keys, filter, limit)
	for i, span := range page.Spans {
		if span.Leader != 1 {
			page.Spans[i] = region.Span{Region: region.Region{Range: span.Range}}
		}
	}
	return page, err
}

func TestManyGapsAreBridgedAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1000, true)
		for i := range 1000 {
			c.put(i, "value")
		}
		patchy := patchyMap{c, new(atomic.Int64)}
		var got []region.Change
		require.NoError(t, NewReader(patchy, newTestRoutes(t, c)).Contents(t.Context(), region.Range{}, c.tick(), collect(&got)))
		require.Equal(t, c.history, got)
		require.Less(t, patchy.pages.Load(), int64(10))
	})
}

func TestAStoreThatIsSilentIsWaitedForOnceWhereTheKeysAreLive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 10, true)
		want := []region.Change{c.put(0, "value")}
		c.dead = uint64(2 - c.leaders[0])
		ctx, r := readerOfEmptyMap(t, c)
		r.Live = func(context.Context, region.Range) bool { return true }
		began := time.Now()
		for range 3 {
			var got []region.Change
			require.NoError(t, r.History(ctx, c.regions(0, 1), 0, c.tick(), collect(&got)))
			require.Equal(t, want, got)
		}
		require.Equal(t, surveyTime, time.Since(began))
	})
}

func TestReadersOfASilentStoresKeysKeepNobodyFromASurvey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, true)
		c.leaders[0], c.leaders[1], c.dead = 0, 1, 2
		c.start()
		want, now := []region.Change{c.put(0, "value")}, c.tick()
		ctx, r := readerOfEmptyMap(t, c)
		r.Live = func(context.Context, region.Range) bool { return true }
		for range 16 {
			go func() { _ = r.History(ctx, c.regions(1, 2), 0, now, collect(new([]region.Change))) }()
			time.Sleep(surveyTime / 7)
		}
		began := time.Now()
		var got []region.Change
		require.NoError(t, r.History(ctx, c.regions(0, 1), 0, now, collect(&got)))
		require.Equal(t, want, got)
		require.Zero(t, time.Since(began))
	})
}
