package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// running returns a function that makes a running planner's next plan, after a wait.
func (w *world) running() func(wait time.Duration) *Plan {
	var last *applier
	now := time.Now()
	return func(wait time.Duration) *Plan {
		now = now.Add(wait)
		plan, err := w.layout().planAfter(usual, last, now)
		require.NoError(w, err)
		last = w.applier(plan)
		return plan
	}
}

func TestARepairGoesOnPastLearnersThatNeverCatchUp(t *testing.T) {
	w := newWorld(t, 6, 0, 0)
	w.put(0, 1, 2, 3)
	w.stop(time.Hour, func(s client.Store) bool { return s.ID == 3 })
	r, planAfter := &w.regions[0], w.running()
	for failures, learner := range []uint64{4, 5, 6, 4, 5} {
		o := planAfter(0).Moves[0].order(r, nil, newRoster(w.stores))
		o.ID, o.Store, o.Index = 7, 1, min(failures, 1)
		require.Equal(t, client.Step{Kind: client.AddPeer, Store: learner}, o.Step())
		if failures > 0 {
			require.Equal(t, client.Step{Kind: client.RemovePeer, Store: r.Learners()[0]}, o.Steps[0])
		}
		r.Roles = &region.Roles{Learners: []uint64{learner}, Lagging: []uint64{learner}}
		o.Region = *r
		w.orders = []client.Order{o}
		require.Empty(t, planAfter(0).Stuck)
		require.Empty(t, planAfter(usual.LostAfter<<failures-time.Second).Stuck)
		require.Equal(t, []uint64{7}, planAfter(time.Second).Stuck)
		w.orders = nil
	}
}

func TestAnOrderThatNeedsAStalledPeerIsCancelled(t *testing.T) {
	for _, c := range []struct {
		steps []client.Step
		stuck int
	}{
		{[]client.Step{{Kind: client.TransferLeader, Store: 2}}, 1},
		{[]client.Step{{Kind: client.RemovePeer, Store: 3}}, 1},
		{[]client.Step{{Kind: client.AddPeer, Store: 4}, {Kind: client.RemovePeer, Store: 2}}, 0},
	} {
		w := newWorld(t, 4, 0, 0)
		w.put(0, 1, 2, 3)
		w.regions[0].Roles = &region.Roles{Lagging: []uint64{2}}
		w.orders = []client.Order{{ID: 7, Store: 1, Region: w.regions[0], Steps: c.steps}}
		planAfter := w.running()
		require.Empty(t, planAfter(0).Stuck)
		require.Len(t, planAfter(usual.LostAfter).Stuck, c.stuck, c.steps)
	}
}

func TestAPeerWhoseStoreKeepsCrashingIsReplaced(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	w.put(0, 1, 2, 3)
	w.regions[0].Roles = &region.Roles{Lagging: []uint64{2}}
	planAfter, store := w.running(), &w.stores[1]
	require.Empty(t, planAfter(0).Moves)
	store.Down, store.Silent = true, usual.LostAfter/2
	require.Empty(t, planAfter(usual.LostAfter/2).Moves)
	store.Down, store.Silent = false, 0
	require.Empty(t, planAfter(usual.LostAfter/3).Moves)
	store.Down, store.Silent = true, usual.LostAfter/2
	require.Empty(t, planAfter(usual.LostAfter-time.Second).Moves, "after its first return it has the whole time")
	require.ElementsMatch(t, []uint64{1, 3, 4}, planAfter(time.Second).Moves[0].Peers)
}
