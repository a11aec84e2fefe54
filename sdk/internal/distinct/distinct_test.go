package distinct

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnIDsFirstTimeIsNew(t *testing.T) {
	var ids IDs
	rng, seen := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for i := range uint64(2000) {
		id := i/2 + rng.Uint64N(8)
		require.Equal(t, !seen[id], ids.Add(id))
		seen[id] = true
	}
}
