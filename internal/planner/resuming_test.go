package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNothingMovesBackThoughEachPlanEndsAfterOneMove(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		rng, w := rand.New(rand.NewPCG(seed, 2)), newWorld(t, 4+int(seed%4), int(seed/4%2)*2, 0)
		for range 4 + rng.IntN(30) {
			first := rng.Uint64N(3)
			w.put(1000+rng.Uint64N(9000), []uint64{1 + first, 1 + (first+1)%3}[:1+seed/8%2]...)
		}
		w.stores[0].Draining = seed/16%3 == 0
		moved := map[uint64]bool{}
		for queue := w.applier(w.plan(usual)).queue; len(queue) > 0; {
			m := queue[0]
			require.False(t, moved[m.Region], "seed %d: region %d moves twice", seed, m.Region)
			r := &w.regions[m.Region-1]
			r.Peers, r.Leader, moved[r.ID] = slices.Clone(m.Peers), m.Leader, true
			l := w.layout()
			l.unordered = queue[1:]
			plan, err := l.plan(usual)
			require.NoError(t, err)
			queue = w.applier(plan).queue
		}
	}
}

func TestAMoveIsNotResumedOnceItWouldDoHarm(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*world){
		"its store is silent": func(w *world) { w.stores[1].Silent = usual.LostAfter / 3 },
		"its store is full":   func(w *world) { w.stores[1].Capacity = 1000 },
		"it has another peer": func(w *world) {
			for i := range w.regions {
				w.regions[i].Peers = []uint64{1, 2}
				w.regions[i].Epoch.ConfVer++
			}
		},
	} {
		w := newWorld(t, 2, 0, 0)
		w.put(100, 1)
		w.put(100, 1)
		queue := w.applier(w.plan(usual)).queue
		require.Len(t, queue, 1)
		change(w)
		l := w.layout()
		l.unordered = queue
		plan, err := l.plan(usual)
		require.NoError(t, err)
		require.Equal(t, w.plan(usual).Moves, plan.Moves, name)
	}
}
