package regiontree

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmodel"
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

func TestAStateFindsItsIDsThoughTheTableGrows(t *testing.T) {
	s, grid := newScene(t), regionmodel.Grid{Regions: 8 * usualFill}
	states := map[int]State{}
	for i := range grid.Regions {
		if i%100 == 0 {
			states[i] = s.tree.Freeze()
		}
		s.expect("saved", grid.Report(i))
	}
	for held, state := range states {
		for i := range grid.Regions {
			if found := state.find(grid.Report(i).ID, new(record)) != 0; found != (i < held) {
				t.Fatalf("finding region %d among the first %d gave %v", i, held, found)
			}
		}
	}
}
