package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestOnlyRealCopiesCount(t *testing.T) {
	add := func(store uint64) client.Step { return client.Step{Kind: client.AddPeer, Store: store} }
	drop := func(store uint64) client.Step { return client.Step{Kind: client.RemovePeer, Store: store} }
	lead := func(store uint64) client.Step { return client.Step{Kind: client.TransferLeader, Store: store} }
	swap := func(store, leaving uint64) client.Step {
		return client.Step{Kind: client.SwapPeer, Store: store, Leaving: leaving}
	}
	type ids = []uint64
	for name, c := range map[string]struct {
		peers, learners, lagging ids
		draining                 uint64
		given                    int
		swappers                 int
		steps                    []client.Step
		obstacle                 Obstacle
	}{
		"a learner is no peer":           {peers: ids{1, 2}, learners: ids{3}, draining: 4, given: 3, steps: []client.Step{add(3)}},
		"a learner stays":                {peers: ids{1, 2, 3}, learners: ids{4}},
		"unless peers are given":         {peers: ids{1, 2, 3}, learners: ids{4}, given: 3, steps: []client.Step{drop(4)}},
		"or its store drains":            {peers: ids{1, 2, 3}, learners: ids{4}, draining: 4, steps: []client.Step{drop(4)}},
		"a lagging peer goes first":      {peers: ids{1, 2, 3, 4}, lagging: ids{3}, given: 3, steps: []client.Step{drop(3)}},
		"it replaces no real copy":       {peers: ids{1, 2, 3, 4}, lagging: ids{4}, draining: 2, given: 3, obstacle: peerLagging},
		"it is not given the lead":       {peers: ids{1, 2, 3}, lagging: ids{2}, draining: 1, steps: []client.Step{add(4), lead(3), drop(1)}},
		"its region is left alone":       {peers: ids{1, 2, 3}, lagging: ids{2}, obstacle: peerLagging},
		"stores that can, swap":          {peers: ids{1, 2, 3}, draining: 2, swappers: 4, steps: []client.Step{swap(4, 2)}},
		"their leader first hands over":  {peers: ids{1, 2, 3}, lagging: ids{2}, draining: 1, swappers: 4, steps: []client.Step{lead(3), swap(4, 1)}},
		"one that cannot prevents swaps": {peers: ids{1, 2, 3}, draining: 2, swappers: 3, steps: []client.Step{add(4), drop(2)}},
	} {
		t.Run(name, func(t *testing.T) {
			w, options := newWorld(t, 4, 0, 0), usual
			w.put(0, c.peers...)
			r := &w.regions[0]
			r.Roles, options.Peers = &region.Roles{Learners: c.learners, Lagging: c.lagging}, c.given
			for i := range w.stores {
				w.stores[i].Draining, w.stores[i].SwapsPeers = w.stores[i].ID == c.draining, i < c.swappers
			}
			move, obstacle, _ := w.plan(options).Why(r.ID)
			require.Equal(t, c.obstacle, obstacle)
			var steps []client.Step
			if move != nil {
				steps = move.order(r, r, newRoster(w.stores)).Steps
			}
			require.Equal(t, c.steps, steps)
		})
	}
}

func TestStoresThatSwapNeverHaveAVoterTooMany(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 3, 2000)
	w.join(3, 3)
	w.stores[0].Draining = true
	for i := range w.stores {
		w.stores[i].SwapsPeers = true
	}
	for _, m := range w.plan(usual).Moves {
		r := &w.regions[m.Region-1]
		for _, s := range m.order(r, r, newRoster(w.stores)).Steps {
			require.Contains(t, []client.StepKind{client.SwapPeer, client.TransferLeader}, s.Kind)
		}
	}
	w.settle(usual)
	w.requirePlaced(3)
}

func TestASwapThatIsUnderWayCountsAsDone(t *testing.T) {
	for _, peers := range [][]uint64{{1, 2, 3}, {1, 2, 3, 4}, {1, 2, 4}} {
		w := newWorld(t, 4, 0, 0)
		w.put(100, peers...)
		w.orders = []client.Order{{ID: 1, Store: 1, Region: w.regions[0], Steps: []client.Step{{Kind: client.SwapPeer, Store: 4, Leaving: 3}}}}
		plan := w.plan(usual)
		require.Empty(t, plan.Stuck)
		require.Equal(t, []uint64{0, 100}, []uint64{plan.Stores[2].HeldAfter, plan.Stores[3].HeldAfter})
		w.stores[3].Down = true
		require.Equal(t, []uint64{1}, w.plan(usual).Stuck)
	}
}

func TestEveningOutWaitsWhileGapsAreBeingFilled(t *testing.T) {
	w, now := newWorld(t, 2, 0, 0), time.Now()
	w.put(100, 1)
	w.put(100, 1)
	var last *applier
	for i, turn := range []struct{ gaps, moves int }{{1, 1}, {7, 0}, {3, 0}, {3, 0}, {3, 1}, {2, 0}, {0, 1}} {
		l := w.layout()
		l.gaps, now = turn.gaps, now.Add(fillingTime/2)
		plan, err := l.planAfter(usual, last, now)
		require.NoError(t, err)
		require.Len(t, plan.Moves, turn.moves, "turn %d", i)
		last = w.applier(plan)
	}
}
