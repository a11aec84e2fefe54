package capture

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
