package holdtree

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestATreeAgreesWithAList(t *testing.T) {
	rng, keys := rand.New(rand.NewPCG(1, 0)), []string{"", "\x00", "a", "a\x00", "b", "c", "d", "e"}
	var tree Tree
	var list []Hold
	for range 20_000 {
		hold := Hold{Key: keys[rng.IntN(len(keys))], Txn: rng.Uint64N(3), After: region.Timestamp(rng.IntN(50))}
		_, found := tree.Get([]byte(hold.Key), hold.Txn)
		rest := slices.DeleteFunc(slices.Clone(list), func(h Hold) bool { return h.compare(&hold) == 0 })
		require.Equal(t, len(rest) < len(list), found)
		if list = rest; rng.IntN(2) == 0 {
			tree.Set(hold)
			list = append(list, hold)
		} else {
			tree.Delete([]byte(hold.Key), hold.Txn)
		}
		slices.SortFunc(list, func(a, b Hold) int { return a.compare(&b) })

		span := region.Range{Start: []byte(keys[rng.IntN(len(keys))]), End: []byte(keys[rng.IntN(len(keys))])}
		var inside, early []Hold
		lowest := None
		for _, h := range list {
			if span.Contains([]byte(h.Key)) {
				inside, lowest = append(inside, h), min(lowest, h.After)
				if h.After < hold.After {
					early = append(early, h)
				}
			}
		}
		require.Equal(t, lowest, tree.Lowest(span))
		require.Equal(t, early, slices.Collect(tree.Before(span, hold.After)))
		cut := tree.Cut(span)
		require.Equal(t, inside, slices.Collect(cut.In(region.Range{})))
		require.Equal(t, None, tree.Lowest(span))
		tree.Paste(span.Start, cut)
	}
}
