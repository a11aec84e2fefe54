package capture

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestManyOpenWritesToOneKeyHoldUpNoOther(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]uint64{"they fit in an answer": 400, "they do not": 1100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1, 3, true)
				crowded := append(keyOf(1), make([]byte, region.MaxKeyBytes)...)[:region.MaxKeyBytes]
				// With the holds, this is about the longest answer that there can be.
				c.open(1, make([]byte, region.MaxValueBytes))()
				c.put(2, "history")
				began := c.tick()
				for txn := range writes {
					require.NoError(t, c.stores[0].Begin(txn, crowded))
				}
				now := c.tick()
				r := startCapture(t, c, 1)
				before, after := r.Watch(region.Range{End: crowded}), r.Watch(region.Range{Start: append(bytes.Clone(crowded), 0)})
				r.await(func() bool { return min(before.Resolved(), after.Resolved()) == now })
				for txn := range writes {
					if txn == writes-1 {
						c.tick()
						r.through(began)
					}
					require.LessOrEqual(t, r.Advance(), began)
					c.stores[0].Abort(txn, crowded)
				}
				require.Len(t, r.through(c.tick()), len(c.history))
			})
		})
	}
}

func TestStalledScansLeaveLargeAnswersToOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stalled, changes = 8, 100
		const healthy = 2 * stalled
		c := newCluster(t, 3, healthy+1, true)
		clear(c.leaders)
		c.leaders[healthy] = 1
		c.start()
		r := startCapture(t, c, 1)
		r.Watch(region.Range{})
		r.through(c.tick())
		mended, value := make(chan struct{}), make([]byte, 64<<10)
		mend := sync.OnceFunc(func() { close(mended) })
		defer mend()
		var reads, healthyReads atomic.Int64
		c.onRead = func(keys region.Range) {
			if keys.Overlaps(c.regions(healthy, healthy+1)) {
				healthyReads.Add(1)
			} else if reads.Add(1) != stalled/2+1 {
				<-mended
			}
		}
		move := func(i int) {
			c.mu.Lock()
			for k := range byte(changes) {
				c.clock++
				c.history = append(c.history, region.Change{Key: append(keyOf(i), k), Value: value, Timestamp: c.clock})
			}
			c.mu.Unlock()
			c.move(i)
		}
		// One read gets through and fills its answer, so the later ones have what is kept for busy stores.
		for i := 0; i < healthy; i += 2 {
			move(i)
			time.Sleep(time.Second)
		}
		move(healthy)
		time.Sleep(time.Minute)
		require.Less(t, healthyReads.Load(), int64(changes/10))
		mend()
		require.Len(t, r.through(c.tick()), len(c.history))
	})
}

func TestAbandonedCallsForOneRangeLeaveTurnsForOthers(t *testing.T) {
	t.Parallel()
	for name, purpose := range map[string]storewire.Purpose{"attach": storewire.Attach, "history": storewire.History} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const reconnects = 500
				c := newCluster(t, 1, 2, true)
				now, routes, ended := c.tick(), newTestRoutes(t, c), make(chan struct{})
				defer close(ended)
				var mended atomic.Bool
				var hung atomic.Int64
				c.onRead = func(keys region.Range) {
					if keys.Contains(keyOf(0)) && !mended.Load() {
						hung.Add(1)
						<-ended
					}
				}
				scan := func(i int, patience time.Duration) error {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					request := &storewire.Scan{Ranges: []storewire.Asked{{Keys: c.regions(i, i+1), Purpose: purpose}}, Through: now}
					_, err := routes.Scan(ctx, 1, storewire.AppendScan(nil, request), storewire.ReceiveAll)
					return err
				}
				const each = 250 * time.Millisecond
				for range reconnects {
					require.ErrorIs(t, scan(0, each), context.DeadlineExceeded)
					require.NoError(t, scan(1, time.Millisecond))
				}
				require.Less(t, hung.Load(), int64(reconnects/10))

				// The old calls never return, but a new one would.
				mended.Store(true)
				require.NoError(t, scan(0, reconnects*each))
			})
		})
	}
}

func TestASlowScanLeavesItsRegionsTogether(t *testing.T) {
	t.Parallel()
	for name, seek := range map[string]time.Duration{"one is slow": 50 * time.Millisecond, "all are": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const regions = 1000
				c, value := newCluster(t, 1, regions, true), make([]byte, 30<<10)
				for i := range regions {
					c.history = append(c.history, region.Change{Key: keyOf(i), Value: value, Timestamp: c.tick()})
				}
				var reads atomic.Int64
				c.onRead = func(region.Range) {
					if reads.Add(1) == 1 {
						time.Sleep(300 * time.Millisecond)
					}
					time.Sleep(seek)
				}
				r := startCapture(t, c, 1)
				r.Watch(region.Range{})
				// The stores' clock goes on, as it does not by tick alone.
				for range 600 {
					c.mu.Lock()
					c.clock = region.TimestampAt(c.clock.Time().Add(100 * time.Millisecond))
					c.mu.Unlock()
					c.tick()
					time.Sleep(100 * time.Millisecond)
					r.Advance()
				}
				calls := reads.Load()
				require.Len(t, r.through(c.tick()), regions)
				require.Less(t, calls, int64(regions/10))
			})
		})
	}
}
