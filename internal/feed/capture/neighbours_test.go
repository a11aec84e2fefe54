package capture

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestADamagedRegionHoldsUpNoNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions, first, second = 3000, 5, 2500
		c := newCluster(t, 1, regions, true)
		want := []region.Change{c.put(first-1, "history"), c.put(first+1, "history"), c.put(second+1, "history")}
		c.damaged = [][]byte{keyOf(first), keyOf(second)}
		r := startCapture(t, c, 1)
		damaged := r.Watch(c.regions(first, first+1))
		before, between, after := r.Watch(c.regions(0, first)), r.Watch(c.regions(first+1, second)), r.Watch(c.regions(second+1, regions))
		var now region.Timestamp
		for range 100 {
			now = c.tick()
			time.Sleep(100 * time.Millisecond)
			r.Advance()
		}
		require.Equal(t, now, min(before.Resolved(), between.Resolved(), after.Resolved()))
		require.Less(t, damaged.Resolved(), want[0].Timestamp)
		require.ElementsMatch(t, want, r.through(0))
	})
}

func TestStalledMovesHoldUpNoOtherMoveToTheirStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled = 31
		const healthy = 2 * stalled
		c := newCluster(t, 2, healthy+1, true)
		clear(c.leaders)
		c.start()
		r := startCapture(t, c, 1)
		r.Watch(region.Range{})
		narrow := r.Watch(c.regions(healthy, healthy+1))
		r.through(c.tick())
		mended := make(chan struct{})
		c.onYield = func(change region.Change) {
			if !bytes.Equal(change.Key, keyOf(healthy)) {
				<-mended
			}
		}
		var now region.Timestamp
		for i := 0; i <= healthy; i += 2 {
			c.put(i, "before the move")
			c.move(i)
			now = c.tick()
			time.Sleep(time.Second)
			r.Advance()
		}
		got := narrow.Resolved()
		close(mended)
		require.Equal(t, now, got)
		require.Equal(t, c.history, r.through(now))
	})
}

func TestAStalledRegionHoldsUpNoNeighbour(t *testing.T) {
	const regions, sick = 1500, 1200
	for name, others := range map[string]int{"the store has all keys": 0, "another has the first": 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 2, regions, true)
				clear(c.leaders)
				for i := range others {
					c.leaders[i] = 1
				}
				c.start()
				for i := sick - 1; i <= sick+1; i++ {
					c.put(i, "history")
				}
				mended := make(chan struct{})
				var stalled atomic.Int64
				c.onRead = func(keys region.Range) {
					if keys.Contains(keyOf(sick)) {
						stalled.Add(1)
						<-mended
					}
				}
				r := startCapture(t, c, 1)
				before, after := r.Watch(c.regions(0, sick)), r.Watch(c.regions(sick+1, regions))
				var now region.Timestamp
				for range 50 {
					now = c.tick()
					time.Sleep(100 * time.Millisecond)
					r.Advance()
				}
				got, calls := min(before.Resolved(), after.Resolved()), stalled.Load()
				close(mended)
				require.Equal(t, now, got)
				require.Less(t, calls, int64(8), "each takes one of the store's turns")
				require.Equal(t, c.history, r.through(now))
			})
		})
	}
}

func TestALongBacklogHoldsUpNoLaterWatchInItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 100
		c := newCluster(t, 1, 1, true)
		value := make([]byte, 1<<20)
		for i := range keys {
			c.history = append(c.history, region.Change{Key: keyOf(i), Value: value, Timestamp: c.tick()})
		}
		// No scan is overdue, but the backlog takes a second.
		var reads atomic.Int64
		c.onYield = func(region.Change) { reads.Add(1); time.Sleep(10 * time.Millisecond) }
		now := c.tick()
		r := startCapture(t, c, 1)
		r.Watch(region.Range{})
		later := r.Watch(region.Range{Start: keyOf(keys)})
		r.await(func() bool { return later.Resolved() == now })
		require.Less(t, reads.Load(), int64(keys/2))
		require.Len(t, r.through(now), keys)
	})
}

func TestALargeOpenTransactionHoldsUpNoLaterWatchThatIsBeingAttached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answers = 20
		c := newCluster(t, 1, 2, true)
		for i := range answers * storewire.MaxHolds {
			require.NoError(t, c.stores[0].Begin(1, fmt.Appendf(keyOf(0), "%06d", i)))
		}
		var reads atomic.Int64
		c.onRead = func(region.Range) { reads.Add(1) }
		now := c.tick()
		r := startCapture(t, c, 1)
		later := r.Watch(c.regions(1, 2))
		r.await(func() bool { return later.Resolved() == now })
		require.Less(t, reads.Load(), int64(answers/2))
	})
}

func TestADamagedRegionCostsNoCallForEachNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions, damaged = 1000, 700
		c := newCluster(t, 1, regions, true)
		c.damaged = [][]byte{keyOf(damaged)}
		var calls atomic.Int64
		c.onRead = func(region.Range) { calls.Add(1) }
		r := startCapture(t, c, 1)
		before, after := r.Watch(c.regions(0, damaged)), r.Watch(c.regions(damaged+1, regions))
		var now region.Timestamp
		for range 10 {
			now = c.tick()
			time.Sleep(100 * time.Millisecond)
			r.Advance()
		}
		require.Equal(t, now, min(before.Resolved(), after.Resolved()))
		require.Less(t, calls.Load(), int64(regions/10))
	})
}
