package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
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

// A long plan can take hours to reach a region's move.
func TestAMoveThatWaitsDoesNotKeepAHotRegionFromBeingSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 6, 60)
		for key := range keysPerRegion {
			w.rates[key] = 20
		}
		for range 30 {
			time.Sleep(shortestPlanLife)
			w.report()
		}
		hot, l := &w.regions[0], w.layout()
		follower := hot.Peers[slices.IndexFunc(hot.Peers, func(peer uint64) bool { return peer != hot.Leader })]
		l.heat = newHeat(w.loads.Get(&quarryv1.GetLoadRequest{Regions: region.MaxBatch, Warm: true}))
		l.unordered = []*Move{{Purpose: EvenLeaders, Region: hot.ID, Peers: hot.Peers, Leader: follower, epoch: hot.Epoch}}
		plan, err := l.plan(w.options)
		require.NoError(t, err)
		require.NotEmpty(t, plan.Moves)
		require.Equal(t, []any{Cool, hot.ID}, []any{plan.Moves[0].Purpose, plan.Moves[0].Region})
		require.NotEmpty(t, plan.Moves[0].keys)
	})
}
