package frontier

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// longRanges returns some that do not touch, of which about 250 fit in offerRoom.
func longRanges(count int) (ranges []region.Range) {
	for i := range count {
		ranges = append(ranges, region.Range{Start: fmt.Appendf(nil, "%-16000d", 100_000+2*i), End: fmt.Appendf(nil, "%-16000d", 100_001+2*i)})
	}
	return ranges
}

var lowKeys, highKeys = region.Range{End: []byte("m")}, region.Range{Start: []byte("m")}

// twoOwners has those two ranges on its first stores, and two more stores that have nothing.
func twoOwners(t *testing.T) *cluster {
	c := &cluster{tb: t, rng: rand.New(rand.NewPCG(1, 0)), owns: [][]region.Range{{lowKeys}, {highKeys}, nil, nil}}
	c.attachAll()
	c.now += region.TimestampAt(time.UnixMilli(2 * freshStart.Milliseconds()))
	c.tick()
	return c
}

// serve has all stores tick a number of times, and some answer a few scans after each.
func (c *cluster) serve(ticks int, stores ...int) {
	for range ticks {
		c.tick()
		for _, i := range stores {
			for lane := range 2 * Lanes {
				c.answer(c.stores[i], c.stores[i].NextScan(lane%Lanes), c.owns[i])
			}
		}
	}
	c.tick()
}

func (c *cluster) adopt(store int, ranges ...region.Range) {
	for _, keys := range ranges {
		c.owns[store] = append(c.owns[store], keys)
		c.apply(c.stores[store], storewire.Event{Kind: storewire.Offer, Keys: keys})
	}
}

func (c *cluster) requireCurrent(store int) {
	for i, keys := range c.owns[store] {
		last := c.Holders(keys, 1)[0]
		require.EqualValues(c.tb, store+1, last.Store, "range %d", i)
		require.GreaterOrEqual(c.tb, last.Resolved, c.now, "range %d", i)
	}
}

func TestEveryOfferHoldsUpAStoreThatKeepsItsKeysHoweverManyThereAre(t *testing.T) {
	c := twoOwners(t)
	takenOver := c.Newest()
	c.adopt(2, longRanges(700)...)
	c.serve(5, 0, 1)
	for i, keys := range c.owns[2] {
		require.LessOrEqual(t, c.Holders(keys, 1)[0].Resolved, takenOver, "range %d", i)
	}
	require.LessOrEqual(t, c.stores[2].share.claimBytes(), offerRoom)
	c.requireCurrent(1)

	c.owns[0] = nil
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: lowKeys})
	c.serve(60, 0, 1, 2)
	c.requireCurrent(2)
}

func TestKeysGoOnOnceTooManyWrongOffersAreWithdrawn(t *testing.T) {
	c := twoOwners(t)
	c.adopt(2, longRanges(700)...)
	c.serve(5, 0, 1)
	c.owns[2] = nil
	c.apply(c.stores[2], storewire.Event{Kind: storewire.Leave})
	c.serve(60, 0, 1, 2)
	c.requireCurrent(0)
}

func TestHeirsWithTooManyOffersDoNotWaitForEachOther(t *testing.T) {
	c := twoOwners(t)
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: lowKeys})
	for i, keys := range longRanges(1000) {
		c.adopt(2+i%2, keys)
	}
	c.serve(60, 2, 3)
	c.requireCurrent(2)
	c.requireCurrent(3)
}

// A store has about 3,300 regions at the rated load. This one takes over those of ten, and answers nothing.
func TestALargeTakeoverHoldsUpOnlyItsOwnKeys(t *testing.T) {
	c := newCluster(t, 20, 66_000)
	for _, owned := range c.owns[1:11] {
		c.adopt(0, owned...)
	}
	require.Greater(t, c.stores[0].share.claimBytes(), offerRoom/4)
	for _, owned := range c.owns[1:11] {
		for _, keys := range owned {
			for z, keys := range c.zonesIn(keys) {
				require.Len(t, z.claims.At(keys.Start).all(), 1)
			}
		}
	}
	c.tick()
	c.requireCurrent(11)
}

func TestAStoreThatFillsMemoryByReleasesStopsNoOtherStoresSplit(t *testing.T) {
	c := twoOwners(t)
	c.Limit(1 << 20)
	for _, keys := range longRanges(2000) {
		c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: keys})
	}
	moved := region.Range{Start: []byte("x")}
	c.owns[1] = []region.Range{{Start: highKeys.Start, End: moved.Start}}
	c.apply(c.stores[1], storewire.Event{Kind: storewire.Leave, Keys: moved})
	c.adopt(2, moved)
	c.serve(5, 1, 2)
	c.requireCurrent(1)
	c.requireCurrent(2)
	require.Less(t, c.RegionBytes(), int64(40<<20))
}

func TestTooManyHandoversNeedNoWordFromTheMap(t *testing.T) {
	c := twoOwners(t)
	handed := storewire.Part{Proof: storewire.Proof("").HandedOn(1, c.Newest())}
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: lowKeys})
	c.adopt(2, longRanges(300)...)
	for z, keys := range c.zonesIn(c.owns[2][200]) {
		p := z.pieces.At(keys.Start)
		require.NotZero(t, p.mark)
		require.True(t, z.doubtOf(c.stores[2].source, p, nil, never).yields(&handed))
		require.False(t, z.doubtOf(c.stores[3].source, p, nil, never).yields(&handed))
	}
}
