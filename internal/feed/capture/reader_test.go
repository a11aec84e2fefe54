package capture

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func newTestReader(tb testing.TB, cluster Cluster) *Reader {
	return NewReader(cluster, newTestRoutes(tb, cluster), ownersIn(cluster))
}

// ownersIn stands in for a frontier that agrees with the map.
func ownersIn(cluster Cluster) Owners {
	return func(keys region.Range, _ region.Timestamp, limit int) []region.Span {
		page, _ := cluster.ScanPage(context.Background(), keys, region.Filter{}, limit)
		for i := range page.Spans {
			page.Spans[i].Range = keymap.Clip(page.Spans[i].Range, keys)
		}
		return page.Spans
	}
}

func collect(into *[]region.Change) func(*region.Change) error {
	return func(change *region.Change) error {
		*into = append(*into, cloned(change))
		return nil
	}
}

func TestHistoryIsExactAndInKeyOrder(t *testing.T) {
	c := newTestCluster(t, 7, 600)
	for i := range 1500 {
		c.put(i*37%600, "value")
	}
	now, r := c.tick(), newTestReader(t, c)
	inside := region.Range{Start: append(keyOf(10), 0), End: append(keyOf(500), 0)}
	for _, keys := range []region.Range{{}, c.regions(3, 4), inside} {
		var got []region.Change
		require.NoError(t, r.History(t.Context(), keys, 100, now-100, collect(&got)))
		require.Equal(t, c.between(keys, 100, now-100), got)
	}
}

func TestContentsAtATimestamp(t *testing.T) {
	c := newTestCluster(t, 3, 10)
	c.put(1, "overwritten")
	c.put(5, "deleted")
	want := []region.Change{c.put(1, "kept"), c.put(9, "kept")}
	c.open(5, nil)()
	at := c.tick()
	c.put(9, "too late")
	var got []region.Change
	require.NoError(t, newTestReader(t, c).Contents(t.Context(), region.Range{}, at, collect(&got)))
	require.Equal(t, want, got)
}

// onRetry calls a function when a read asks the map about the same key twice running.
type onRetry struct {
	Cluster
	call func()
	last atomic.Pointer[region.Range]
}

func (o *onRetry) ScanPage(ctx context.Context, keys region.Range, filter region.Filter, limit int) (client.Page, error) {
	if last := o.last.Swap(&keys); last != nil && last.Equal(keys) {
		o.call()
	}
	return o.Cluster.ScanPage(ctx, keys, filter, limit)
}

func TestHistoryWaitsForAnOpenWrite(t *testing.T) {
	c := newTestCluster(t, 3, 10)
	commit := c.open(4, []byte("held"))
	c.put(8, "later")
	now := c.tick()
	r := newTestReader(t, &onRetry{Cluster: c, call: sync.OnceFunc(func() { commit() })})
	var got []region.Change
	require.NoError(t, r.History(t.Context(), region.Range{}, 0, now, collect(&got)))
	require.Len(t, got, 2)
}

func TestHistoryOfARegionThatMovesInMidRead(t *testing.T) {
	c := newTestCluster(t, 3, 10)
	for range 10 {
		c.open(4, make([]byte, 40_000))()
	}
	var reads atomic.Int64
	c.onYield = func(region.Change) {
		if reads.Add(1) == 6 {
			c.move(4)
		}
	}
	now := c.tick()
	var got []region.Change
	require.NoError(t, newTestReader(t, c).History(t.Context(), region.Range{}, 0, now, collect(&got)))
	require.Equal(t, c.between(region.Range{}, 0, now), got)
	require.Greater(t, reads.Load(), int64(10))
}

func TestKeysInTransitAreReadByTheMapButNotThoseThatHaveHadNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 10, true)
		want := []region.Change{c.put(2, "first"), c.put(7, "second")}
		read := func(term uint64) (got []region.Change) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			owners := func(keys region.Range, _ region.Timestamp, _ int) []region.Span {
				return []region.Span{{Region: region.Region{Term: term, Range: keys}}}
			}
			err := NewReader(c, newTestRoutes(t, c), owners).History(ctx, region.Range{}, 0, c.tick(), collect(&got))
			require.ErrorIs(t, err, ctx.Err())
			return got
		}
		require.Equal(t, want, read(1))
		require.Empty(t, read(0))
	})
}

func TestHistoryAfterTheStoresRestart(t *testing.T) {
	c := newTestCluster(t, 3, 10)
	want, r := []region.Change{c.put(2, "value")}, newTestReader(t, c)
	for range 2 {
		var got []region.Change
		require.NoError(t, r.History(t.Context(), region.Range{}, 0, c.tick(), collect(&got)))
		require.Equal(t, want, got)
		c.stop()
		c.start()
	}
}

func TestStalledReadDoesNotHoldUpAnother(t *testing.T) {
	c := newTestCluster(t, 1, 2)
	for range 20 {
		c.open(0, make([]byte, 1<<20))()
	}
	now, r, enough := c.tick(), newTestReader(t, c), errors.New("enough")
	var got []region.Change
	require.ErrorIs(t, r.History(t.Context(), region.Range{}, 0, now, func(*region.Change) error {
		require.NoError(t, r.History(t.Context(), region.Range{}, 0, now, collect(&got)))
		return enough
	}), enough)
	require.Len(t, got, 20)
}

func TestReadsThatCannotSucceed(t *testing.T) {
	c := newTestCluster(t, 2, 10)
	c.discarded = c.put(6, "gone").Timestamp
	ctx, cancel := context.WithCancel(t.Context())
	now, r := c.tick(), newTestReader(t, &onRetry{Cluster: c, call: cancel})
	var got []region.Change
	require.ErrorIs(t, newTestReader(t, c).History(ctx, region.Range{}, 0, now, collect(&got)), refusal.Expired)
	require.ErrorIs(t, r.History(ctx, c.regions(5, 4), 0, now, collect(&got)), refusal.Invalid)
	require.ErrorIs(t, r.Contents(ctx, region.Range{}, now+1, collect(&got)), context.Canceled)
	require.Empty(t, got)
}

// BenchmarkHistory times reading 500,000 regions on 600 stores, with so many changes of 300 bytes in each.
func BenchmarkHistory(b *testing.B) {
	c := newTestCluster(b, 600, 500_000)
	now, r := c.tick(), newTestReader(b, c)
	for _, c.invented = range []int{0, 1, 16} {
		b.Run(strconv.Itoa(c.invented), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, r.History(b.Context(), region.Range{}, 0, now, func(*region.Change) error { return nil }))
			}
		})
	}
}
