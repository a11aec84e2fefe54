package frontier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// answerWith has a store that owns all that it is asked for answer its scans, with a rank and open writes.
func (c *cluster) answerWith(s *Stream, rank storewire.Rank, holds []holdtree.Hold) {
	for scan := nextScan(s); scan != nil; scan = nextScan(s) {
		answer := &storewire.Answer{Cursor: s.Cursor(), Covered: len(scan.Ranges)}
		for i, asked := range scan.Ranges {
			held := within(asked.Keys, holds, keyOfHold)
			answer.Parts = append(answer.Parts, storewire.Part{Asked: i, Keys: asked.Keys, Rank: rank, Holds: held})
		}
		s.Answer(scan, answer)
		s.ApplyAnswer(scan.lane)
	}
}

func TestTheBordersOfMergedRegionsAreForgotten(t *testing.T) {
	for _, listed := range []bool{false, true} {
		c := twoOwners(t)
		before, merged := c.pieces(), region.Region{Leader: 3, Term: 1}
		for i := range 500 {
			keys := region.Range{Start: merged.Range.End, End: fmt.Appendf(nil, "%04d", i)}
			c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: keys})
			c.apply(c.stores[2], storewire.Event{Kind: storewire.Offer, Keys: keys})
			c.answerWith(c.stores[2], storewire.RankOf(region.Epoch{Version: uint64(2*i + 1)}, 1), nil)
			if merged.Range.End, merged.Epoch.Version = keys.End, uint64(2*i+2); listed {
				c.Listed(&merged)
			} else {
				c.Reported(merged)
			}
			c.tick()
		}
		require.Equal(t, before+1, c.pieces())
		require.GreaterOrEqual(t, c.Advance(), c.now)
	}
}

func TestARegionMovesDuringALargeTransactionWithNoMemoryToSpare(t *testing.T) {
	t.Run("handed over", func(t *testing.T) { moveDuringALargeTransaction(t, true) })
	t.Run("with nothing known of its writes", func(t *testing.T) { moveDuringALargeTransaction(t, false) })
}

func moveDuringALargeTransaction(t *testing.T, known bool) {
	c := twoOwners(t)
	c.Limit(c.RegionBytes())
	var holds []holdtree.Hold
	for i := range 3000 {
		hold := holdtree.Hold{Key: fmt.Sprintf("%-16000d", 1000+i), Txn: 7, After: c.Newest()}
		holds = append(holds, hold)
		c.apply(c.stores[0], storewire.Event{Kind: storewire.Hold, Txn: hold.Txn, Change: region.Change{Key: []byte(hold.Key), Timestamp: hold.After}})
	}
	c.tick()
	held := holds[0].After
	for i := 0; i < len(holds) && !known; i++ {
		holds[i].After = 0
	}
	c.apply(c.stores[0], storewire.Event{Kind: storewire.Leave, Keys: lowKeys})
	c.apply(c.stores[2], storewire.Event{Kind: storewire.Offer, Keys: lowKeys})
	for range 5 {
		c.answerWith(c.stores[2], storewire.Rank{}, holds)
		c.tick()
	}
	require.Less(t, c.RegionBytes(), int64(1<<20))
	require.Equal(t, held, c.Advance())
	for _, hold := range holds {
		c.apply(c.stores[2], storewire.Event{Kind: storewire.Unhold, Txn: hold.Txn, Change: region.Change{Key: []byte(hold.Key)}})
	}
	c.tick()
	require.GreaterOrEqual(t, c.Advance(), c.now)
}

func TestOpenWritesThatDoNotFitKeepNoBorders(t *testing.T) {
	c := twoOwners(t)
	s, before := c.stores[0], c.pieces()
	var holds []holdtree.Hold
	for i := range 1000 {
		holds = append(holds, holdtree.Hold{Key: fmt.Sprintf("%-1000d", 1000+i), Txn: 7, After: c.Newest() + region.Timestamp(i%2)})
	}
	for first := range 2 {
		for i := first; i < len(holds); i += 2 {
			c.apply(s, storewire.Event{Kind: storewire.Hold, Txn: 7, Change: region.Change{Key: []byte(holds[i].Key), Timestamp: holds[i].After}})
		}
		c.apply(s, storewire.Event{Kind: storewire.Tick, Change: region.Change{Timestamp: c.Newest() + 1}})
		c.fullStores.Store(&map[uint64]*fullness{s.store: {}})
	}
	c.answerWith(s, storewire.Rank{}, holds)
	require.Equal(t, before, c.pieces())

	for range 2 {
		c.tick()
		c.answerWith(s, storewire.Rank{}, holds)
	}
	require.Equal(t, OpenWrite, c.Holders(lowKeys, 1)[0].Cause)
	require.Equal(t, before, c.pieces())
}
