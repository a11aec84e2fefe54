package frontier

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A takeover costs what has moved: no offer is forgotten, and no store lists what it owns.

func shortRanges(count int) (ranges []region.Range) {
	for i := range count {
		ranges = append(ranges, region.Range{Start: fmt.Appendf(nil, "%d", 200_000+2*i), End: fmt.Appendf(nil, "%d", 200_001+2*i)})
	}
	return ranges
}

func TestALongKeyTakesOnlyItsOwnRoom(t *testing.T) {
	c := twoOwners(t)
	heir := c.stores[2]
	c.stores[0].Disconnect()
	c.stores = c.stores[1:]
	c.owns[2] = append(longRanges(2), shortRanges(10_000)...)
	c.applyEach(heir, storewire.Offer, c.owns[2])
	require.True(t, c.vague.isEmpty())
	require.InDelta(t, 2*32_000+10_002*rangeBytes+10_000*12, heir.share.claimBytes(), 10)
	scans := 0
	for ; wantsAny(heir); scans++ {
		scan := nextScan(heir)
		require.True(t, scan == nil || scan.Ranges[0].Purpose == storewire.Attach)
		c.answer(heir, scan, c.owns[2])
	}
	require.LessOrEqual(t, scans, 12)
	require.Zero(t, heir.share.claimBytes())
	c.tick()
	for _, keys := range c.owns[2] {
		require.GreaterOrEqual(t, c.Holders(keys, 1)[0].Resolved, c.now)
	}
}

func TestAnHeirIsAskedForAllItsLateReportsAtItsNextTick(t *testing.T) {
	c := twoOwners(t)
	heir, late := c.stores[2], shortRanges(5000)
	c.stores[0].Disconnect()
	c.stores = c.stores[1:]
	c.applyEach(heir, storewire.Offer, late)
	refuseAll := func() (reminded int) {
		for scan := nextScan(heir); scan != nil; scan = nextScan(heir) {
			answer := &storewire.Answer{Cursor: heir.Cursor(), Covered: len(scan.Ranges), Abilities: storewire.CanReportAgain}
			for i, asked := range scan.Ranges {
				require.Equal(t, storewire.Attach, asked.Purpose)
				answer.Parts = append(answer.Parts, storewire.Part{Asked: i, Keys: asked.Keys})
				scan.Mapped(&answer.Parts[i], &region.Span{Region: region.Region{Range: asked.Keys, Leader: 1}})
				if asked.Unmapped {
					reminded++
				}
			}
			heir.Answer(scan, answer)
			heir.ApplyAnswer(scan.lane)
		}
		return reminded
	}
	require.Zero(t, refuseAll())
	c.tick()
	require.Equal(t, len(late), refuseAll())

	// A rival that leaves some keys has only those asked for before the tick.
	c.apply(c.stores[2], storewire.Event{Kind: storewire.Leave, Keys: late[7]})
	require.Equal(t, 1, refuseAll())
}

func TestLongRanksAreForgottenWithTheirPieces(t *testing.T) {
	c := newCluster(t, 3, 3*zonePieces)
	c.now += region.TimestampAt(time.UnixMilli(2 * freshStart.Milliseconds()))
	before := c.RegionBytes()
	rankAt := func(round, slot int) storewire.Rank {
		return storewire.RankOf(region.Epoch{Version: 1 << 40, ConfVer: uint64(slot)}, uint64(round+1))
	}
	for round := range 10 {
		for z, keys := range c.zonesIn(region.Range{}) {
			for i, at := range z.standings(nil, keys, never, 2*zonePieces) {
				at.rank = z.keep(rankAt(round, i))
				z.pieces.Set(at.keys, at.piece)
			}
		}
		w := c.Watch(c.regions(100*round+1, 100*round+5000))
		c.tick()
		c.Unwatch(w)
		c.tick()
		for z, keys := range c.zonesIn(region.Range{}) {
			for part, p := range z.pieces.Pieces(keys) {
				require.True(t, z.rankOf(p).Above(storewire.RankOf(region.Epoch{Version: 1 << 39}, 1)), "%q", part.Start)
			}
		}
	}
	require.Less(t, c.RegionBytes(), before+int64(c.pieces())*2*longRankBytes)
}

func TestALoneHeirMayTakeMuchOfTheRoom(t *testing.T) {
	c := twoOwners(t)
	c.LimitBacklog(16 * offerRoom)
	c.stores[0].Disconnect()
	c.applyEach(c.stores[2], storewire.Offer, shortRanges(100_000))
	require.True(t, c.vague.isEmpty())
	require.False(t, c.stores[2].swamped)
}
