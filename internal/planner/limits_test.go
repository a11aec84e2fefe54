package planner

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// put adds a region, whose first peer leads.
func (w *world) put(bytes uint64, peers ...uint64) region.Region {
	w.regions = append(w.regions, region.Region{ID: uint64(len(w.regions) + 1), Bytes: bytes, Leader: peers[0], Peers: peers})
	return w.regions[len(w.regions)-1]
}

func TestOrdersThatNeedADownStoreAreCancelledAndListed(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	w.stop(time.Hour, func(s client.Store) bool { return s.ID == 3 })
	move := []client.Step{{Kind: client.AddPeer, Store: 4}, {Kind: client.RemovePeer, Store: 2}}
	w.orders = []client.Order{
		{ID: 1, Store: 1, Region: w.put(1, 1, 2, 3), Other: w.put(1, 1, 2, 3), Steps: []client.Step{{Kind: client.Merge}}},
		{ID: 2, Store: 3, Region: w.put(1, 3, 1, 2), Steps: move},
		{ID: 3, Store: 3, Region: w.put(1, 3, 1, 2, 4), Steps: move, Index: 1},
	}
	plan := w.plan(usual)
	require.Equal(t, []uint64{1, 2}, plan.Stuck, "a move that is half done is left to the next leader")
	require.Equal(t, []Blocked{{orderWaits, 4, 4}}, plan.Blocked)

	elsewhere := usual
	elsewhere.Range.End, w.orders[0].Region.Range.Start = []byte("m"), []byte("m")
	require.Equal(t, []uint64{2}, w.plan(elsewhere).Stuck)
}

func TestTheLimitOnAStoreCountsTheCopiesThatAreBeingMade(t *testing.T) {
	w := newWorld(t, 3, 0, 0)
	moving := w.put(600<<20, 1)
	w.put(600<<20, 2)
	w.orders = []client.Order{{ID: 1, Store: 1, Region: moving, Steps: client.MoveSteps(&moving, []uint64{3}, 3)}}
	w.stores[0].Draining, w.stores[1].Draining = true, true
	for index, chosen := range []int{0, 0, 1} {
		w.orders[0].Index = index
		require.Len(t, w.applier(w.plan(usual)).choose(w.orders), chosen, "at the step %v", w.orders[0].Step().Kind)
	}
	w.orders[0].Index, w.stores[0].Down = 0, true
	require.Len(t, w.applier(w.plan(usual)).choose(w.orders), 1, "nobody carries the order out")
}

func TestAMergeIsDroppedIfTheNeighbourHasChanged(t *testing.T) {
	w, options := newWorld(t, 1, 0, 0), usual
	options.MergeBelow = 100
	r, other := w.put(1, 1), w.put(2, 1)
	w.put(1<<20, 1)
	m := w.plan(options).Moves[0]
	require.True(t, m.isCurrent(new(m.order(&r, &other, newRoster(w.stores)))))
	grown, merged := other, other
	grown.Bytes, merged.Epoch.Version = 99, 1
	require.False(t, m.isCurrent(new(m.order(&r, &grown, newRoster(w.stores)))))
	require.False(t, m.isCurrent(new(m.order(&r, &merged, newRoster(w.stores)))))
}

func TestNoRegionWithACordonedPeerIsMerged(t *testing.T) {
	w, options := newWorld(t, 3, 0, 0), usual
	options.MergeBelow = 100
	w.put(1, 1, 2, 3)
	w.put(2, 1, 2, 3)
	w.put(1<<20, 2, 1, 3)
	for _, w.stores[2].Cordoned = range []bool{false, true} {
		merges := slices.ContainsFunc(w.plan(options).Moves, func(m Move) bool { return m.Purpose == Merge })
		require.Equal(t, !w.stores[2].Cordoned, merges)
	}
}

func TestOnePlanEvensOutAllThatPlansCan(t *testing.T) {
	for seed := range uint64(500) {
		rng, w := rand.New(rand.NewPCG(seed, 2)), newWorld(t, 3+int(seed%3), 0, 0)
		for range 4 + rng.IntN(8) {
			first := rng.Uint64N(3)
			w.put(1000+rng.Uint64N(9000), []uint64{1 + first, 1 + (first+1)%3}[:1+seed%2]...)
		}
		w.settle(usual)
	}
}

func TestNoZoneKeepsTwoPeersMoreThanAnother(t *testing.T) {
	w := newWorld(t, 9, 3, 0)
	w.put(0, 1, 4, 7, 2, 3)
	w.settle(usual)
	inZone := map[string]int{}
	for _, peer := range w.regions[0].Peers {
		inZone[w.zone(peer)]++
	}
	require.ElementsMatch(t, []int{2, 2, 1}, []int{inZone["0"], inZone["1"], inZone["2"]})
}

func TestARegionThatCannotMoveIsStillSplit(t *testing.T) {
	w, options := newWorld(t, 3, 0, 0), usual
	options.SplitAbove = 100
	w.put(200, 1, 2)
	w.put(200, 3)
	w.put(0, 1)
	w.stores[2].Draining = true
	for i := range w.stores {
		w.stores[i].Capacity, w.stores[i].Available = 1000, 250
	}
	plan := w.plan(options)
	require.Equal(t, []Blocked{{noTaker, 1, 2}, {morePeers, 1, 1}}, plan.Blocked)
	require.Equal(t, plan.Blocked[:1], plan.DrainBlocked)
	require.Len(t, slices.DeleteFunc(plan.Moves, func(m Move) bool { return m.Purpose != Split }), 2)
}

// planLog calls a function with each plan that has been followed.
type planLog struct {
	slog.Handler
	followed func()
}

func (planLog) Enabled(context.Context, slog.Level) bool { return true }
func (l planLog) WithAttrs([]slog.Attr) slog.Handler     { return l }

func (l planLog) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "followed a plan" {
		l.followed()
	}
	return nil
}

func hourly() Options {
	options := usual
	options.Limits = Limits{StoreBytes: 1 << 30, PerSecond: 1.0 / 3600}
	return options
}

func TestAnOutageDoesNotLengthenThePlanThatWaitedForIt(t *testing.T) {
	t.Parallel()
	l, followed := lopsided(t), false
	ctx, stop := context.WithTimeout(t.Context(), 80*time.Second)
	defer stop()
	logger := slog.New(planLog{followed: func() { followed = ctx.Err() == nil || followed; stop() }})
	l.Stop(0)
	ended := make(chan error, 1)
	// At this rate a plan is never finished, so only the end of its life has it logged.
	go func() { ended <- Run(ctx, l.client, hourly(), logger) }()
	time.Sleep(3 * time.Second)
	l.Restart(0)
	require.NoError(t, <-ended)
	require.True(t, followed)
}

func TestTheRateHoldsAcrossPlans(t *testing.T) {
	t.Parallel()
	l, plans := lopsided(t), 0
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	logger := slog.New(planLog{followed: func() {
		if plans++; plans == 2 {
			stop()
		}
	}})
	require.NoError(t, Run(ctx, l.client, hourly(), logger))
	pending, err := l.client.Orders(t.Context())
	require.NoError(t, err)
	ended, err := l.client.EndedOrders(t.Context(), 0)
	require.NoError(t, err)
	ids := map[uint64]bool{}
	for _, o := range append(pending, ended...) {
		ids[o.ID] = true
	}
	require.LessOrEqual(t, len(ids), 1)
}

func TestAPlanHasOneRoundHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	l, limits := lopsided(t), Limits{StoreBytes: 1 << 30, PerSecond: 1.0 / 3600}
	plan := l.plan(t, func(*Options) {})
	// Its life is over before the first call.
	plan.Regions = 0
	require.NoError(t, follow(t.Context(), newApplier(l.client, plan, limits, limits.newPace()), 0, slog.New(slog.DiscardHandler)))
	pending, err := l.client.Orders(t.Context())
	require.NoError(t, err)
	ended, err := l.client.EndedOrders(t.Context(), 0)
	require.NoError(t, err)
	require.NotEmpty(t, append(pending, ended...))
}

func TestAMoveNeedsTheRoomThatItsStoreHasNow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2, 0, 0)
		for range 4 {
			w.put(100, 1)
		}
		taker := &w.stores[1]
		w.stores[0].Draining, taker.Capacity, taker.Available = true, 1000, 1000
		a := w.applier(w.plan(usual))
		taker.Available = 300
		chosen := a.choose(nil)
		require.Len(t, chosen, 2)

		r := &w.regions[chosen[0].Region-1]
		pending := []client.Order{chosen[0].order(r, r, newRoster(w.stores))}
		pending[0].Store, taker.Available = 1, 200
		time.Sleep(time.Minute)
		require.Empty(t, a.choose(pending), "the pending copy takes what is left")
		taker.Available = 100
		require.Empty(t, a.choose(nil))
		taker.Available = 200
		require.Len(t, a.choose(nil), 1, "a copy had been counted twice")
		require.Zero(t, a.Declined)

		taker.Available = 100
		time.Sleep(time.Minute)
		require.Empty(t, a.choose(nil))
		require.Empty(t, a.queue)
		require.EqualValues(t, 1, a.Declined)
		require.Contains(t, a.Cause, "store 2 no longer has room")
	})
}

func TestANewStoreIsFilledThoughEachRegionsFullestPeerCannotMove(t *testing.T) {
	w := newWorld(t, 5, 0, 0)
	for i, zone := range []string{"a", "b", "b", "b", "b"} {
		w.stores[i].Labels = map[string]string{"zone": zone}
	}
	for i := range uint64(240) {
		w.put(50, 1, 2+i%3)
	}
	require.GreaterOrEqual(t, w.settle(usual), uint64(2700), "the new store's share is 3,000")
}

func TestADrainPlacesItsLargestRegionsFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, 0)
	w.put(300, 1)
	w.put(800, 1)
	w.stores[0].Draining = true
	for i, available := range []uint64{1000, 500} {
		w.stores[1+i].Capacity, w.stores[1+i].Available = 1000, available
	}
	require.Empty(t, w.plan(usual).DrainBlocked)
}
