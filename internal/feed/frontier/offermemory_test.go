package frontier

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestOffersThatWaitTakeBoundedMemoryAndAreAttachedInTheEnd(t *testing.T) {
	heap := func() int64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	var ranges []region.Range
	for i := range 2000 {
		ranges = append(ranges, region.Range{Start: fmt.Appendf(nil, "%-16000d", 100_000+2*i), End: fmt.Appendf(nil, "%-16000d", 100_001+2*i)})
	}
	for _, kind := range []storewire.Kind{storewire.Offer, storewire.Leave} {
		c := &cluster{tb: t, Frontier: New(Output{})}
		c.Start(region.Range{}, 1)
		s := c.Follow(1, func(Lane) {})
		c.apply(s, storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: 5}})
		if c.attach(s, nil); kind == storewire.Leave {
			c.apply(s, storewire.Event{Kind: storewire.Offer})
		}
		before := heap()
		var unanswered []*Scan
		for _, keys := range ranges {
			c.apply(s, storewire.Event{Kind: kind, Keys: keys})
			if scan := nextScan(s); scan != nil {
				unanswered = append(unanswered, scan)
			}
		}
		require.Less(t, heap()-before, int64(32<<20))
		if kind == storewire.Leave {
			runtime.KeepAlive(s)
			continue
		}
		for _, scan := range unanswered {
			c.answer(s, scan, ranges)
		}
		c.attach(s, ranges)
		for _, keys := range ranges {
			require.Equal(t, Ticking, c.Holders(keys, 1)[0].Cause)
		}
	}
}

func TestKeysThatLeaveInVeryManyRangesTakeBoundedMemory(t *testing.T) {
	c := newCluster(t, 1, 1)
	s := c.stores[0]
	c.Limit(1 << 20)
	c.now += region.TimestampAt(time.UnixMilli(2 * freshStart.Milliseconds()))
	var kept []region.Range
	for i, from := 0, []byte(nil); i < 2000; i++ {
		keys := region.Range{Start: fmt.Appendf(nil, "%-16000d", 100_000+2*i), End: fmt.Appendf(nil, "%-16000d", 100_001+2*i)}
		c.apply(s, storewire.Event{Kind: storewire.Leave, Keys: keys})
		kept, from = append(kept, region.Range{Start: from, End: keys.Start}), keys.End
	}
	c.tick()
	c.attach(s, kept)
	require.Less(t, c.RegionBytes(), int64(40<<20))
	require.Less(t, c.Holders(kept[len(kept)-1], 1)[0].Resolved, c.now)
	require.Equal(t, NoMemory, c.Holders(kept[len(kept)-1], 1)[0].Cause)

	c.apply(s, storewire.Event{Kind: storewire.Leave})
	c.apply(s, storewire.Event{Kind: storewire.Offer})
	for range 3 {
		c.attach(s, []region.Range{{}})
		c.tick()
	}
	require.GreaterOrEqual(t, c.Advance(), c.now)
}
