package storefeed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

func TestAStoreForgetsTheBordersOfRangesThatItAdoptedLongAgo(t *testing.T) {
	s, now, adopted := New(1, nil), region.Timestamp(0), 0
	key := func(i int) []byte { return fmt.Appendf(nil, "%07d", i) }
	rankAt := func(i int) storewire.Rank { return storewire.RankOf(region.Epoch{Version: uint64(i + 1)}, 1) }
	adopt := func(count int) {
		for range count {
			require.NoError(t, s.Adopt(Handover{Range: region.Range{Start: key(adopted), End: key(adopted + 1)}, Epoch: region.Epoch{Version: uint64(adopted + 1)}, Term: 1}))
			adopted++
		}
	}
	tick := func(count int) {
		for range count {
			now++
			s.Tick(now)
		}
	}
	adopt(1000)
	tick(3 * sweepTicks)
	require.Equal(t, 1002, s.owned.Count(region.Range{}), "a few are kept")

	const each = manyBorders
	for range 10 {
		first := adopted
		adopt(each)
		tick(sweepTicks)
		for i := first; i < adopted; i++ {
			require.Equal(t, rankAt(i), s.owned.At(key(i)).rank, "so are those of the last ten minutes")
		}
		require.Less(t, s.owned.Count(region.Range{}), 4*each)
	}
	for i := range adopted {
		require.False(t, s.owned.At(key(i)).rank.Above(rankAt(i)))
	}
	_, all := s.Resolved(region.Range{Start: key(0), End: key(adopted)})
	_, more := s.Resolved(region.Range{Start: key(0), End: key(adopted + 1)})
	require.True(t, all)
	require.False(t, more)
}
