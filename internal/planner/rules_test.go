package planner

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// span is the keys of the regions of a labelled world, from one index up to another.
func span(first, end int) region.Range {
	return region.Range{Start: binary.BigEndian.AppendUint32(nil, uint32(first)), End: binary.BigEndian.AppendUint32(nil, uint32(end))}
}

var onSSD, inZone0 = placement.Selector{"disk": {"ssd"}}, placement.Selector{"zone": {"0"}}

// labelled gives the regions keys, and the first stores SSDs.
func (w *world) labelled(ssds int) *world {
	for i := range w.regions {
		w.regions[i].Range = span(i, i+1)
	}
	for _, s := range w.stores[:ssds] {
		s.Labels["disk"] = "ssd"
	}
	return w
}

// converge carries out plans until one is empty.
func (w *world) converge(options Options) {
	for range 6 {
		w.carryOut(w.plan(options))
	}
	require.Empty(w, w.plan(options).Moves)
}

func (w *world) breaches() (all placement.Breach) {
	labels := map[uint64]map[string]string{}
	for _, s := range w.stores {
		labels[s.ID] = s.Labels
	}
	judge := placement.NewJudge(w.rules, labels)
	for i := range w.regions {
		all |= judge.Breaches(&w.regions[i])
	}
	return all
}

func TestOnePlanMeetsARuleAndLeavesOtherKeysTheirPeers(t *testing.T) {
	w := newWorld(t, 18, 3, 3000).labelled(6)
	w.rules = []placement.Rule{{Name: "all", Spread: []string{"zone"}}, {Name: "acme", Range: span(0, 2000), Peers: 5, Require: onSSD, Leaders: inZone0}}
	w.settle(usual)
	require.Zero(t, w.breaches())
	for _, r := range w.regions[2000:] {
		require.Len(t, r.Peers, 3, "the rule's regions are not among those that most have")
	}
	stores := w.plan(usual).Stores
	require.InEpsilon(t, stores[0].Led, stores[3].Led, 0.05, "the preferred stores share the lead")

	flagged := usual
	flagged.Peers = 3
	require.Empty(t, w.plan(flagged).Moves, "a flag does not override a rule")
}

func TestRulesThatCanBeMetAreAndThenNothingMoves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		rng, w := rand.New(rand.NewPCG(seed, 4)), newWorld(t, 12, 3+int(seed%2), 60).labelled(5+int(seed%4))
		w.rules = []placement.Rule{{Name: "all", Peers: 3, Spread: []string{"zone"}}}
		for i := range 3 {
			w.rules = append(w.rules, placement.Rule{
				Range: span(20*i, 20*i+1+rng.IntN(20)), Peers: rng.IntN(6), Scatter: rng.IntN(3) == 0,
				Require: []placement.Selector{nil, onSSD}[rng.IntN(2)], Leaders: []placement.Selector{nil, onSSD, inZone0}[rng.IntN(3)],
			})
		}
		for i := range w.stores {
			s := &w.stores[i]
			s.Capacity, s.Available, s.SwapsPeers = 1<<(40+rng.IntN(3)), 1<<40, seed%3 == 0
		}
		w.converge(usual)
		require.Zero(t, w.breaches(), "seed %d", seed)
	}
}

func TestARuleThatCannotBeMetCostsNoCopy(t *testing.T) {
	for _, peers := range []int{2, 3, 5} {
		w := newWorld(t, 9, 3, 90).labelled(1)
		w.rules = []placement.Rule{{Peers: peers, Require: onSSD}}
		w.converge(usual)
		require.False(t, slices.ContainsFunc(w.regions, func(r region.Region) bool { return len(r.Peers) < 3 }))
		require.Equal(t, []Blocked{{ruleUnmet, 90, 90}}, w.plan(usual).Blocked)

		w.stop(time.Hour, func(s client.Store) bool { return s.ID == 1 })
		w.converge(usual)
		require.False(t, slices.ContainsFunc(w.regions, func(r region.Region) bool { return len(r.Peers) < 3 || slices.Contains(r.Peers, 1) }))
	}
}

func TestRegionsAreSplitAtARulesEndsAndNotMergedAcrossThem(t *testing.T) {
	w, options := newWorld(t, 6, 3, 0), usual
	options.MergeBelow, options.Tolerance = 100, 1000
	for range 7 {
		w.put(1, 1, 2, 3)
	}
	inside := region.Range{Start: span(6, 7).Start, End: append(span(6, 7).Start, 'm')}
	w.labelled(0).rules = []placement.Rule{{Range: span(1, 2)}, {Range: span(2, 4), NoMerge: true}, {Range: inside}}
	for _, peers := range []int{1, 5} {
		w.rules[2].Peers = peers
		moves := w.plan(options).Moves
		require.Len(t, moves, 2)
		require.Equal(t, []client.Step{{Kind: client.Split, Keys: [][]byte{inside.End}}}, moves[0].order(&w.regions[6], nil, roster{}).Steps)
		require.Equal(t, []uint64{5, 6}, []uint64{moves[1].Region, moves[1].Other})
	}
}

func TestEmptyRegionsAreScatteredByNumber(t *testing.T) {
	w, options := newWorld(t, 9, 3, 900), usual
	for range 90 {
		w.put(0, 1, 2, 3)
	}
	w.labelled(0).rules = []placement.Rule{{Range: span(900, 990), Scatter: true}}
	options.MergeBelow = 1
	w.settle(options)
	w.requirePlaced(3)
	var held, led [9]int
	for _, r := range w.regions[900:] {
		led[r.Leader-1]++
		for _, peer := range r.Peers {
			held[peer-1]++
		}
	}
	for i := range w.stores {
		require.Equal(t, 30, held[i])
		require.InDelta(t, 10, led[i], 1)
	}
}

func TestACordonedStoreKeepsItsCopiesAndLeadsNothing(t *testing.T) {
	w := newWorld(t, 9, 3, 3000)
	w.settle(usual)
	held := w.held(1)
	w.stores[0].Cordoned, w.stores[1].Draining = true, true
	for i := range w.stores {
		w.stores[i].SwapsPeers = true
	}
	for _, m := range w.plan(usual).Moves {
		r := &w.regions[m.Region-1]
		steps := m.order(r, r, newRoster(w.stores)).Steps
		require.False(t, slices.ContainsFunc(steps, func(s client.Step) bool { return s.Store == 1 }), "it does not lead even on the way")
		require.True(t, r.Leader != 1 || len(steps) == 1, "its leaders wait for no copy")
	}
	w.converge(usual)
	require.Equal(t, held, w.held(1))
	require.Zero(t, w.plan(usual).Stores[0].Led+w.held(2))

	w.stores[0].Cordoned, w.stores[1].Draining = false, false
	w.converge(usual)
	w.requireEven()
}

func TestStoresAreFilledToEqualSharesOfTheirCapacity(t *testing.T) {
	w := newWorld(t, 12, 3, 1500)
	for i := range w.stores {
		w.stores[i].Capacity = 40 << 30 << (i / 6 * 2)
		w.stores[i].Available = w.stores[i].Capacity
	}
	w.settle(usual)
	plan := w.plan(usual)
	for _, s := range plan.Stores {
		require.InEpsilon(t, 3*float64(plan.Bytes)/(1200<<30), float64(s.Held)/float64(s.Capacity), 0.05)
	}
}

func TestRepairsDoNotQueueAtANewStore(t *testing.T) {
	w := newWorld(t, 12, 0, 3600)
	lost := w.held(12)
	w.stop(time.Hour, func(s client.Store) bool { return s.ID == 12 })
	w.join(1, 0)
	arriving := map[uint64]uint64{}
	for _, m := range w.plan(usual).Moves {
		for _, store := range m.joining {
			arriving[store] += m.Bytes
			require.Less(t, arriving[store], lost/8)
		}
	}
	w.converge(usual)
	w.requireEven()
}

func TestSmallMovesDoNotKeepALargeRepairWaiting(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	move := func(purpose Purpose, bytes, from, to uint64) Move {
		return Move{Purpose: purpose, Bytes: bytes, sender: from, joining: []uint64{to}}
	}
	plan := &Plan{Moves: []Move{move(Repair, 1, 1, 2), move(Repair, 1<<30, 1, 2), move(EvenBytes, 1, 1, 3), move(EvenBytes, 1, 3, 4)}}
	require.Equal(t, []*Move{&plan.Moves[0], &plan.Moves[3]}, w.applier(plan).choose(nil))
}

func TestAPeerThatLagsForLongIsReplaced(t *testing.T) {
	w, now := newWorld(t, 5, 0, 0), time.Now()
	w.put(0, 1, 2, 3)
	w.put(0, 1, 4, 5)
	var last *applier
	movesAfter := func(wait time.Duration, lagging ...[]uint64) []Move {
		for i, stores := range lagging {
			w.regions[i].Roles = &region.Roles{Lagging: stores}
		}
		now = now.Add(wait)
		plan, err := w.layout().planAfter(usual, last, now)
		require.NoError(t, err)
		last = w.applier(plan)
		return plan.Moves
	}
	require.Empty(t, movesAfter(0, []uint64{2}))
	require.Empty(t, movesAfter(usual.LostAfter/2, nil))
	require.Empty(t, movesAfter(usual.LostAfter, []uint64{2}), "it had caught up")
	moves := movesAfter(usual.LostAfter)
	require.Equal(t, []client.Step{{Kind: client.AddPeer, Store: 4}, {Kind: client.RemovePeer, Store: 2}}, moves[0].order(&w.regions[0], nil, newRoster(w.stores)).Steps)
	require.Len(t, movesAfter(0, []uint64{2}, []uint64{5}), 1)
	require.Empty(t, movesAfter(usual.LostAfter), "too many lag")
}

func TestAFirstPlanDoesNotEvenOutAMapThatWasLatelyReset(t *testing.T) {
	w := newWorld(t, 2, 0, 0)
	w.put(100, 1)
	w.put(100, 1)
	for gaps, moves := range []int{1, 0} {
		l := w.layout()
		l.gaps, l.saved.LatelyReset = gaps, true
		plan, err := l.planAfter(usual, nil, time.Now())
		require.NoError(t, err)
		require.Len(t, plan.Moves, moves)
	}
}

func TestMovesThatAreAlwaysDeclinedHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	l, options := lopsided(t), usual
	options.Limits = Limits{StoreBytes: 1 << 30, PerSecond: 1e6}
	options.Range = region.Range{End: key(3)}
	options.Drain = l.regions[0].Peers[:1]
	r := runner{client: l.client, options: options, lease: newLease(), logger: slog.New(slog.DiscardHandler)}
	for r.last == nil || r.last.Declined == 0 {
		require.NoError(t, r.turn(t.Context(), 0))
	}
	declined := r.last.plan.Moves[slices.IndexFunc(r.last.plan.Moves, func(m Move) bool { return r.last.pauses[m.Region] != nil })]
	r.last.pauses[declined.Region][0].until = time.Now().Add(time.Hour)
	next := newApplier(nil, &Plan{Moves: []Move{declined, {Purpose: Merge, Region: 9}}, layout: &layout{pauses: r.last.pauses}}, Limits{}, nil)
	require.Len(t, next.queue, 1)
	require.EqualValues(t, 9, next.queue[0].Region)
}

func TestAPlanUnderALeaseThatHasEndedOrdersNothing(t *testing.T) {
	t.Parallel()
	l := lopsided(t)
	number, err := l.client.RenewPlannerLease(t.Context(), 1, "deposed", client.MoveSummary{})
	require.NoError(t, err)
	require.NoError(t, l.client.ReleasePlannerLease(t.Context(), 1))
	for r := (runner{client: l.client, options: hourly(), lease: newLease(), logger: slog.New(slog.DiscardHandler)}); err == nil; {
		err = r.turn(t.Context(), number)
		require.Zero(t, len(r.last.ours)+int(r.last.Moved+r.last.Declined))
	}
	require.ErrorIs(t, err, client.ErrFenced)
}

// tenants gives a world rules that each have a thousandth of the regions, and labels of their own.
func (w *world) tenants() {
	for i, each := 0, len(w.labelled(len(w.stores)/2).regions)/1000; i < 1000; i++ {
		r := placement.Rule{Range: span(i*each, (i+1)*each), Peers: 3 + i%5/4*2, Leaders: placement.Selector{"zone": {fmt.Sprint(i % 3), fmt.Sprint("tenant", i)}}}
		if i%4 == 0 {
			r.Require = onSSD
		}
		w.rules = append(w.rules, r)
	}
}

// requireRestsWhileCapacitiesWaver is for stores that share their disks with other programs.
func (w *world) requireRestsWhileCapacitiesWaver() {
	rng := rand.New(rand.NewPCG(1, 1))
	for turn := range 40 {
		for i := range w.stores {
			w.stores[i].Capacity, w.stores[i].Available = 1<<40+rng.Uint64N(1<<33), 1<<40
		}
		plan := w.plan(usual)
		if w.carryOut(plan); turn >= 20 {
			require.Empty(w, plan.Moves, "of %d regions", len(w.regions))
		}
	}
}

func TestScatteredRegionsStayWhileCapacitiesWaver(t *testing.T) {
	for _, regions := range []int{10, 1000} {
		w := newWorld(t, 9, 3, regions).labelled(0)
		w.rules = []placement.Rule{{Scatter: true}}
		w.requireRestsWhileCapacitiesWaver()
	}
}

func TestEvenedRegionsStayWhileCapacitiesWaver(t *testing.T) {
	for _, regions := range []int{1, 2, 4, 10, 31, 100, 1000} {
		for _, bytes := range []uint64{1, 9, 1 << 20, 1 << 40} {
			w := newWorld(t, 9, 3, regions).labelled(0)
			for i := range w.regions {
				w.regions[i].Bytes = min(w.regions[i].Bytes, bytes)
			}
			w.requireRestsWhileCapacitiesWaver()
		}
	}
}

func TestAScatterAlsoMeetsTheRules(t *testing.T) {
	w, options := newWorld(t, 9, 3, 0), usual
	for range 9 {
		w.put(0, 1)
	}
	w.labelled(0).rules, options.Only = []placement.Rule{{Peers: 3, Scatter: true}}, Scatter
	w.converge(options)
	w.requirePlaced(3)
}

func TestDroppingALargeRuleGivesOtherKeysNoPeers(t *testing.T) {
	w := newWorld(t, 9, 3, 90).labelled(0)
	w.rules = []placement.Rule{{Range: span(0, 60), Peers: 5}}
	w.converge(usual)
	w.rules = nil
	w.stop(time.Hour, func(s client.Store) bool { return s.ID == 1 })
	w.converge(usual)
	for i, r := range w.regions {
		require.Len(t, r.Peers, 5-i/60*2)
		require.NotContains(t, r.Peers, uint64(1))
	}
}
