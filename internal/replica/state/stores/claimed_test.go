package stores

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func TestNoMoveThatReachedAStoreIsEverSaidToHaveMissedIt(t *testing.T) {
	taken, order := Taken{from: 1}, rand.New(rand.NewPCG(1, 0)).Perm(4*maxTaken)
	for i, next := range order {
		taken.Add(region.Timestamp(next + 1))
		d := wire.Decode(taken.AppendTo(nil))
		taken = ReadTaken(&d)
		for j, n := range order {
			if released := region.Timestamp(n + 1); j <= i {
				require.False(t, taken.Lacks(released))
				require.Less(t, released, taken.End())
			} else if i < maxTaken {
				require.True(t, taken.Lacks(released))
			}
		}
		require.LessOrEqual(t, len(taken.since), maxTaken)
	}
}
