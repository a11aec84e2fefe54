package frontier

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATallyMatchesAMapAndDoesNotGrowAsSlotsComeAndGo(t *testing.T) {
	var counts tally
	rng, model := rand.New(rand.NewPCG(1, 0)), map[uint32]int32{}
	for step := range uint32(20_000) {
		slot, delta := step/10+rng.Uint32N(100), 1+rng.Int32N(3)
		if rng.IntN(2) == 0 {
			slot = step / 10
			delta = -model[slot]
		}
		if delta == 0 {
			continue
		}
		require.Equal(t, model[slot] == 0 || delta < 0, counts.add(slot, delta))
		if model[slot] += delta; model[slot] == 0 {
			delete(model, slot)
		}
		require.Equal(t, model[slot] != 0, counts.has(slot))
	}
	require.Equal(t, model, maps.Collect(counts.all()))
	require.Len(t, model, int(counts.slots))
	require.Less(t, len(counts.cells), 4*len(model))
}
