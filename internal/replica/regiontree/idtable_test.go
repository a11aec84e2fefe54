package regiontree

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// With this many IDs, some are all but sure to have equal hashes.
func TestIDTableFindsExactlyWhatItHolds(t *testing.T) {
	const slots = 300_000
	tree, rng, filed := newEmpty(), rand.New(rand.NewPCG(1, 1)), make([]uint32, slots)
	defer tree.Free()
	tree.records.Grow(slots)
	for _, share := range []float64{0.95, 0.3} {
		for range 2 * slots {
			slot := 1 + rng.Uint32N(slots-1)
			id, present := uint64(slot)<<20, rng.Float64() < share
			switch {
			case present && filed[slot] == 0:
				tree.records.At(slot).id, filed[slot] = id, slot
				tree.ids.add(id, slot)
			case !present && filed[slot] != 0:
				tree.ids.remove(id, slot)
				filed[slot] = 0
			}
		}
		for slot, want := range filed {
			if got := tree.ids.find(uint64(slot) << 20); got != want {
				require.Equal(t, want, got, "slot %d", slot)
			}
		}
	}
}
