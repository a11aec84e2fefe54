package frontier

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// requireAttachedInTheEnd has the stores from one on answer until all that they own is current.
func (c *cluster) requireAttachedInTheEnd(first int) {
	c.stores, c.owns = c.stores[first:], c.owns[first:]
	for _, owns := range c.owns {
		slices.SortFunc(owns, func(a, b region.Range) int { return bytes.Compare(a.Start, b.Start) })
	}
	behind := func(keys region.Range) bool { return c.Holders(keys, 1)[0].Resolved < c.now }
	for round := 0; slices.ContainsFunc(slices.Concat(c.owns...), behind); round++ {
		require.Less(c.tb, round, 300)
		for i, s := range c.stores {
			for range 4 * Lanes {
				c.answer(s, nextScan(s), c.owns[i])
			}
		}
		c.tick()
	}
}

func TestATakeoverThatOutrunsTheServerStaysWithinItsRoom(t *testing.T) {
	const stores, dead, regions, room = 15, 5, 90_000, 2 << 20
	c := newCluster(t, stores, regions)
	c.LimitBacklog(room)
	c.now += region.TimestampAt(time.UnixMilli(2 * freshStart.Milliseconds()))
	c.tick()
	for range healthyRounds {
		c.Advance()
	}
	for _, s := range c.stores[:dead] {
		s.Disconnect()
	}
	lost := slices.Concat(c.owns[:dead]...)
	for i, keys := range lost {
		c.owns[dead+i%(stores-dead)] = append(c.owns[dead+i%(stores-dead)], keys)
	}
	before := liveBytes()
	for i, keys := range lost {
		heir := c.stores[dead+i%(stores-dead)]
		c.apply(heir, storewire.Event{Kind: storewire.Offer, Keys: keys})
		c.Reported(region.Region{Range: keys, Leader: heir.store, Epoch: region.Epoch{Version: 1}, Term: 2})
	}
	require.Less(t, liveBytes()-before, int64(4*room))
	require.True(t, c.vague.isEmpty(), "that is the slowest way")
	c.requireAttachedInTheEnd(dead)
	require.GreaterOrEqual(t, c.Advance(), c.now)
	for i, s := range c.stores {
		c.attach(s, c.owns[i])
	}
	c.tick()
	require.Zero(t, c.wantedBytes.Load())
	require.Less(t, c.claimBytes.Load(), int64(room/100))
	runtime.KeepAlive(lost)
}

func TestManyStoresThatOfferLongKeysShareOneRoom(t *testing.T) {
	const heirs, room = 16, 4 << 20
	c := newCluster(t, 1, 1)
	c.LimitBacklog(room)
	c.now += region.TimestampAt(time.UnixMilli(2 * freshStart.Milliseconds()))
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave})
	for i, owns := range slices.Collect(slices.Chunk(longRanges(heirs*100), 100)) {
		c.stores, c.owns = append(c.stores, c.Follow(uint64(i+2), func(Lane) {})), append(c.owns, owns)
	}
	c.tick()
	before := liveBytes()
	for i, s := range c.stores[1:] {
		for _, keys := range c.owns[i+1] {
			c.apply(s, storewire.Event{Kind: storewire.Offer, Keys: keys})
		}
	}
	require.Less(t, liveBytes()-before, int64(6*room))
	c.requireAttachedInTheEnd(1)
}
