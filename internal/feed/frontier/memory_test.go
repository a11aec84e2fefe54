package frontier

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestRegionBytesAreWhatTheHeapHolds(t *testing.T) {
	c := newCluster(t, 60, 100_000)
	counted, with := c.RegionBytes(), liveBytes()
	c.Frontier, c.stores = nil, nil
	require.InEpsilon(t, with-liveBytes(), counted, 0.1)
	runtime.KeepAlive(c)
}

func TestAStoreListsItsRangesNoFasterThanTheyAreAttached(t *testing.T) {
	c := newCluster(t, 2, 40_000)
	c.Watch(region.Range{})
	c.now = region.TimestampAt(c.now.Time().Add(2 * freshStart))
	c.tick()
	s := c.stores[0]
	require.NoError(t, s.Apply(&storewire.Batch{Run: 1}))
	for scan := s.NextScan(Backlog); scan != nil; scan = s.NextScan(Backlog) {
		c.answer(s, scan, c.owns[0])
		s.triage()
	}
	require.LessOrEqual(t, s.lanes[Urgent].wanted.ranges, (laneScans+1)*storewire.MaxRanges)
	c.attach(s, c.owns[0])
	c.tick()
	require.GreaterOrEqual(t, c.Advance(), c.now)
}

func TestKeysThatAServerHasGoOnHoweverShortOfMemoryItIs(t *testing.T) {
	c := newCluster(t, 2, 1000)
	had, lacked := c.regions(0, 100), c.regions(100, 1000)
	c.Stop(lacked)
	c.Limit(0)
	c.Start(lacked, c.now)
	served, waiting, before := c.Watch(had), c.Watch(lacked), c.pieces()
	c.now = region.TimestampAt(c.now.Time().Add(2 * freshStart))
	c.tick()
	attachAll := func() {
		for i, s := range c.stores {
			c.attach(s, c.owns[i])
		}
		c.tick()
	}

	// One store restarts, and a region moves and returns.
	require.NoError(t, c.stores[0].Apply(&storewire.Batch{Run: 1}))
	attachAll()
	for range 2 {
		c.move(50, 1-int(c.leaders[50]))
		c.move(500, 1-int(c.leaders[500]))
		c.tick()
		require.GreaterOrEqual(t, served.Resolved(), c.now)
	}
	require.LessOrEqual(t, c.pieces(), before+100)
	require.Zero(t, waiting.Resolved())

	c.Limit(1 << 30)
	attachAll()
	require.GreaterOrEqual(t, waiting.Resolved(), c.now)
}
