package capture

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// These tests have a fake clock, by which nothing takes time but what waits.

// otherStores returns the first region after i that another store has.
func (c *testCluster) otherStores(i int) int {
	other := i
	for c.leaders[other] == c.leaders[i] {
		other++
	}
	return other
}

func TestASilentScanIsWaitedForBesideLiveEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 20, true)
		moved, beside := 0, c.otherStores(0)
		r := startCapture(t, c, 1)
		r.through(c.tick())
		var reads atomic.Int64
		c.onYield = func(region.Change) { reads.Add(1); time.Sleep(16 * time.Second) }
		want := []region.Change{c.put(moved, "before the move")}
		c.move(moved)

		healthy := r.Watch(c.regions(beside, beside+1))
		for range 150 {
			want = append(want, c.put(beside, "live"))
			now := c.tick()
			time.Sleep(100 * time.Millisecond)
			require.Less(t, r.Advance(), want[0].Timestamp)
			require.Equal(t, now, healthy.Resolved())
		}
		require.Equal(t, want, r.through(c.tick()))
		require.EqualValues(t, 1, reads.Load())
		require.Zero(t, r.lost.Load())
	})
}

func TestASlowRangeHoldsUpNoOtherOfItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 50
		c := newCluster(t, 2, 100, true)
		for i := range 100 {
			c.put(i, "history")
		}
		c.onYield = func(change region.Change) {
			if bytes.Equal(change.Key, keyOf(slow)) {
				time.Sleep(16 * time.Second)
			}
		}
		began, now := time.Now(), c.tick()
		r := startCapture(t, c, 1)
		before, after := r.Watch(c.regions(0, slow-3)), r.Watch(c.regions(slow+3, 100))
		r.await(func() bool { return before.Resolved() == now && after.Resolved() == now })
		require.Less(t, time.Since(began), 250*time.Millisecond)
		require.Equal(t, c.history, r.through(now))
		require.Less(t, time.Since(began), 17*time.Second)
		time.Sleep(time.Minute) // The slow region was also read apart from its neighbours, and those calls must end.
	})
}

func TestALongHistoryIsReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 10, true)
		for i := range 600 {
			c.open(i%2, make([]byte, 50_000))()
		}
		var reads atomic.Int64
		c.onYield = func(region.Change) { reads.Add(1); time.Sleep(time.Second) }
		now := c.tick()
		var got []region.Change
		require.NoError(t, newTestReader(t, c).History(t.Context(), region.Range{}, 0, now, collect(&got)))
		require.Equal(t, c.between(region.Range{}, 0, now), got)
		require.Less(t, reads.Load(), int64(620), "only the change that did not fit a piece is read again")
	})
}

func TestABusyKeyAttachesWhileWritesGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, value := newCluster(t, 1, 1, true), make([]byte, 100_000)
		for range 300 {
			c.open(0, value)()
		}
		// History is read at 100 MB a second, and written at 40.
		c.onYield = func(region.Change) { time.Sleep(time.Millisecond) }
		r, current := startCapture(t, c, 1), false
		for ticks := 0; !current; ticks++ {
			require.Less(t, ticks, 10)
			for range 40 {
				c.open(0, value)()
				time.Sleep(2500 * time.Microsecond)
			}
			now := c.tick()
			synctest.Wait()
			current = r.Advance() == now
		}
		require.Len(t, r.through(c.clock), len(c.history))
	})
}

func TestTroubledStoresDelayNoReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 200, true)
		dead := 10
		stuck := c.otherStores(dead)
		healthy := c.otherStores(stuck)
		for c.leaders[healthy] == c.leaders[dead] || c.leaders[healthy] == c.leaders[stuck] {
			healthy++
		}
		for i := range 2000 {
			c.open(i%200, make([]byte, 10_000))()
		}
		c.open(healthy, make([]byte, region.MaxValueBytes))()
		ctx, cancel := context.WithCancel(t.Context())
		c.dead, c.onYield = uint64(c.leaders[dead])+1, func(change region.Change) {
			if bytes.Equal(change.Key, keyOf(stuck)) {
				<-ctx.Done()
			}
		}
		now, r := c.tick(), newTestReader(t, c)
		var waiting sync.WaitGroup
		for i := range 150 {
			keys := c.regions([]int{0, dead, stuck}[i%3], 200)
			waiting.Go(func() { _ = r.History(ctx, keys, 0, now, func(*region.Change) error { return nil }) })
		}
		time.Sleep(time.Second)

		var got []region.Change
		began, keys := time.Now(), c.regions(healthy, healthy+1)
		require.NoError(t, r.History(ctx, keys, 0, now, collect(&got)))
		require.Zero(t, time.Since(began))
		require.Equal(t, c.between(keys, 0, now), got)
		cancel()
		waiting.Wait()
		requireAllGivenBack(t, &r.memory)
	})
}

func TestSlowReadsOfAStoreLeaveTurnsForItsOtherRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 31
		c := newCluster(t, 1, slow+1, true)
		for i := range slow + 1 {
			c.put(i, "value")
		}
		ctx, cancel := context.WithCancel(t.Context())
		c.onYield = func(change region.Change) {
			if !bytes.Equal(change.Key, keyOf(slow)) {
				<-ctx.Done()
			}
		}
		now, r := c.tick(), newTestReader(t, c)
		var waiting sync.WaitGroup
		defer waiting.Wait()
		defer cancel()
		for i := range slow {
			waiting.Go(func() { _ = r.History(ctx, c.regions(i, i+1), 0, now, func(*region.Change) error { return nil }) })
		}
		time.Sleep(time.Second)
		limited, stop := context.WithTimeout(ctx, time.Minute)
		defer stop()
		var got []region.Change
		require.NoError(t, r.History(limited, c.regions(slow, slow+1), 0, now, collect(&got)))
		require.Len(t, got, 1)
	})
}

func TestALargeTransactionMovesInBoundedPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 20_000
		c := newCluster(t, 2, 20, true)
		r := startCapture(t, c, 1)
		begun := c.tick()
		r.through(begun)
		keyAt := func(i int) []byte { return fmt.Appendf(keyOf(5), "%06d", i) }
		for i := range keys {
			require.NoError(t, c.stores[c.leaders[5]].Begin(1, keyAt(i)))
		}
		held, between := r.Watch(c.regions(5, 6)), r.Watch(region.Range{Start: append(keyAt(9000), 0), End: keyAt(9001)})
		for range 3 {
			c.tick()
			c.move(5)
			now := c.tick()
			r.await(func() bool { return between.Resolved() == now })
			require.Equal(t, begun, held.Resolved())
		}
		c.move(5)
		for i := range keys {
			c.stores[c.leaders[5]].Abort(1, keyAt(i))
		}
		require.Empty(t, r.through(c.tick()))
		require.Zero(t, r.lost.Load())
	})
}

func TestTheStoresOfAWideRangeAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores, each = 16, 100
		c := newCluster(t, stores, stores, true)
		for i := range c.leaders {
			c.leaders[i] = uint16(i)
		}
		c.start()
		for i := range stores * each {
			c.open(i%stores, make([]byte, 10_000))()
		}
		c.onYield = func(region.Change) { time.Sleep(100 * time.Millisecond) }
		began, now := time.Now(), c.tick()
		var got []region.Change
		require.NoError(t, newTestReader(t, c).History(t.Context(), region.Range{}, 0, now, collect(&got)))
		require.Equal(t, c.history, got)
		require.Less(t, time.Since(began), 12*time.Second, "each store takes 10 s of this fake clock")
	})
}

func TestHistorySoFarLeavesOutOnlyWhatIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 30, true)
		for i := range 30 {
			c.put(i, "history")
		}
		c.dead = uint64(c.leaders[0]) + 1
		open := c.otherStores(0)
		c.open(open, nil)
		var got []region.Change
		var skipped []region.Range
		require.NoError(t, newTestReader(t, c).HistorySoFar(t.Context(), region.Range{}, 0, c.tick(), collect(&got), func(keys region.Range) { skipped = append(skipped, keys) }))
		for i, change := range c.history {
			held := i == open || c.leaders[i] == c.leaders[0]
			require.Equal(t, held, slices.ContainsFunc(skipped, func(keys region.Range) bool { return keys.Contains(change.Key) }))
			require.Equal(t, !held, slices.ContainsFunc(got, func(g region.Change) bool { return g.Timestamp == change.Timestamp }))
		}
	})
}
