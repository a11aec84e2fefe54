package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/placement"
)

func TestAPlanHasTheVerdictOfTheJudgeOfRules(t *testing.T) {
	for seed := range uint64(3000) {
		rng, w := rand.New(rand.NewPCG(seed, 4)), newWorld(t, 6, 0, 0)
		for i := range w.stores {
			s, state := &w.stores[i], rng.IntN(12)
			s.Labels = map[string]string{"zone": fmt.Sprint(rng.IntN(3)), "disk": fmt.Sprint(rng.IntN(3)), "row": fmt.Sprint(rng.IntN(3))}
			s.Cordoned, s.Draining, s.TakesOrders = state == 0, state == 1, state != 2
		}
		w.put(0, []uint64{1, 2, 3, 4}[:1+rng.IntN(4)]...)
		w.rules = []placement.Rule{{
			Peers: rng.IntN(5), Spread: [][]string{{}, {"zone"}}[rng.IntN(2)],
			Require: []placement.Selector{nil, {"disk": {"0", "1"}}}[rng.IntN(2)], Leaders: []placement.Selector{nil, {"row": {"0"}}}[rng.IntN(2)],
		}}
		for range 4 {
			l := w.layout()
			l.saved.Rules = w.rules
			plan, err := l.plan(usual)
			require.NoError(t, err)
			if breaches := w.breaches(); breaches != 0 {
				require.NotZero(t, len(plan.Moves)+len(plan.Blocked), "seed %d: the plan says nothing of: %v", seed, breaches)
			} else {
				require.False(t, slices.ContainsFunc(plan.Moves, func(m Move) bool { return m.Purpose == Rule || m.Purpose == Spread }), "seed %d: a needless move", seed)
			}
			w.carryOut(plan)
		}
	}
}
