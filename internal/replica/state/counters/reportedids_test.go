package counters

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestScatteredReportedIDsStayCoveredAndLeaveRoom(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	const count = 20 * MaxReportedRanges
	for name, next := range map[string]func(i uint64) uint64{
		"dense":  func(uint64) uint64 { return 1 + rng.Uint64N(count) },
		"random": func(uint64) uint64 { return rng.Uint64() | 1 },
		"even":   func(i uint64) uint64 { return (i + 1) * (math.MaxUint64 / count) },
	} {
		var set reportedIDs
		var ids []uint64
		for i := range uint64(count) {
			ids = append(ids, next(i))
			set.addOrJoin(ids[i])
		}
		require.LessOrEqual(t, set.firsts.Len(), MaxReportedRanges, name)
		slices.Sort(ids)
		lasts, firsts := set.firsts.KeyValues()
		for _, id := range ids {
			for lasts[0] < id {
				require.Greater(t, firsts[1]-lasts[0], uint64(1), name)
				lasts, firsts = lasts[1:], firsts[1:]
			}
			require.LessOrEqual(t, firsts[0], id, name)
		}

		set = reportedIDs{}
		for _, id := range ids {
			set.addOrJoin(id)
		}
		for last, call := uint64(0), 0; call < 1000; call++ {
			last = set.skip(last, region.MaxIDs)
			require.NoError(t, checkRoom(last, region.MaxIDs), name)
			i, _ := slices.BinarySearch(ids, last+1)
			last += region.MaxIDs
			require.True(t, i == len(ids) || ids[i] > last, name)
		}
	}
}
