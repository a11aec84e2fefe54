package client

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestPartsAreHeldInBoundedMemoryUntilThePositionRises(t *testing.T) {
	const ids = 64
	random := rand.New(rand.NewPCG(3, 4))
	var held heldParts
	var prompt, patient copyOfMap
	position := uint64(1)
	for step := range uint64(20_000) {
		response := MapUpdate{Clear: step == 0 || random.IntN(2000) == 0}
		raises := response.Clear || random.IntN(300) == 0
		if raises {
			position++
		}
		response.Position = position
		switch id := random.Uint64N(ids); random.IntN(4) {
		case 0:
			response.Removed = []uint64{id}
		case 1, 2:
			response.Regions = []region.Region{{ID: id, Term: step}}
		}
		prompt.apply(response)
		before := maps.Clone(patient.terms)
		update, whole := held.add(response)
		if whole {
			patient.apply(update)
		}
		if raises {
			require.Equal(t, prompt, patient)
		} else {
			require.Equal(t, before, patient.terms)
		}
		entries := 0
		for i := range held.parts {
			entries += held.parts[i].entries()
		}
		require.LessOrEqual(t, entries, 2*ids)
	}
}
