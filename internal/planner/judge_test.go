package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/placement"
)

func TestARegionIsCalledCrowdedExactlyIfThePlannerWouldSpreadIt(t *testing.T) {
	crowded, over := 0, []string{"zone", "rack", "host"}
	for seed := range uint64(2000) {
		rng, w := rand.New(rand.NewPCG(seed, 9)), newWorld(t, 7, 0, 0)
		for i := range w.stores {
			w.stores[i].Labels = map[string]string{}
			for _, label := range over {
				if rng.IntN(10) > 0 {
					w.stores[i].Labels[label] = fmt.Sprint(rng.IntN(2))
				}
			}
		}
		w.put(0, []uint64{1, 2, 3, 4, 5}[:2+rng.IntN(4)]...)
		w.rules = []placement.Rule{{Peers: len(w.regions[0].Peers), Spread: over}}
		moves := w.plan(usual).Moves
		require.Equal(t, len(moves) > 0, w.breaches() == placement.Crowded, "seed %d", seed)
		crowded += len(moves)
		w.settle(usual)
		require.Zero(t, w.breaches(), "seed %d", seed)
	}
	require.InDelta(t, 1000, crowded, 800)
}
