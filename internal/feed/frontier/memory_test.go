package frontier

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

func TestRegionBytesAreWhatTheHeapHolds(t *testing.T) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	c := newCluster(t, 60, 100_000)
	counted, with := c.RegionBytes(), live()
	c.Frontier, c.stores = nil, nil
	require.InEpsilon(t, with-live(), counted, 0.1)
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
