package keymap_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

func TestAUnionHasTheSameKeysInRangesThatAreApart(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 0))
	key := func() []byte { return []byte{byte(rng.IntN(12))}[:min(rng.IntN(12), 1)] }
	for range 2000 {
		var ranges []region.Range
		for n := 1 + rng.IntN(4); len(ranges) < n; {
			if keys := (region.Range{Start: key(), End: key()}); keys.Validate() == nil {
				ranges = append(ranges, keys)
			}
		}
		union := keymap.Union(ranges)
		for i := range 13 {
			has := func(r region.Range) bool { return r.Contains([]byte{byte(i)}) }
			require.Equal(t, slices.ContainsFunc(ranges, has), slices.ContainsFunc(union, has), "%v %v", ranges, union)
		}
		for i := 1; i < len(union); i++ {
			require.NotEmpty(t, union[i-1].End)
			require.Less(t, string(union[i-1].End), string(union[i].Start))
		}
	}
}
