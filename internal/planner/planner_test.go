package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

var usual = Options{Tolerance: 0.05, LostAfter: time.Minute, MaxLost: 0.1, MaxMoves: math.MaxInt, Limits: Limits{StoreBytes: 1 << 30}}

// world is a cluster that obeys at once.
type world struct {
	testing.TB
	stores  []client.Store
	regions []region.Region
	orders  []client.Order
	rules   []placement.Rule
}

// newWorld has three peers for each region, in different zones if there are any, and sizes of about 64 MiB.
func newWorld(tb testing.TB, stores, zones, regions int) *world {
	w, rng := &world{TB: tb}, rand.New(rand.NewPCG(1, 2))
	w.join(stores, zones)
	for id := range uint64(regions) {
		r := region.Region{ID: id + 1, Bytes: uint64(math.Exp(0.9*rng.NormFloat64()) * (64 << 20))}
		for len(r.Peers) < 3 {
			peer := 1 + rng.Uint64N(uint64(stores))
			if !slices.ContainsFunc(r.Peers, func(other uint64) bool { return other == peer || zones > 0 && w.zone(other) == w.zone(peer) }) {
				r.Peers = append(r.Peers, peer)
			}
		}
		r.Leader = r.Peers[0]
		w.regions = append(w.regions, r)
	}
	return w
}

func (w *world) join(stores, zones int) {
	for range stores {
		s := client.Store{ID: uint64(len(w.stores) + 1), TakesOrders: true}
		if zones > 0 {
			s.Labels = map[string]string{"zone": fmt.Sprint(len(w.stores) % zones)}
		}
		w.stores = append(w.stores, s)
	}
}

func (w *world) zone(store uint64) string { return w.stores[store-1].Labels["zone"] }

func (w *world) layout() *layout {
	l := newLayout(w.stores, w.orders)
	l.index = placement.NewIndex(w.rules)
	for i := range w.regions {
		l.add(&w.regions[i], true)
	}
	return l
}

func (w *world) plan(options Options) *Plan {
	plan, err := w.layout().plan(options)
	require.NoError(w, err)
	return plan
}

// applier has a limit of 1 GiB for each store, and none on its rate.
func (w *world) applier(plan *Plan) *applier {
	limits := Limits{StoreBytes: 1 << 30, PerSecond: 1e9}
	a := newApplier(nil, plan, limits, limits.newPace())
	a.roster = newRoster(w.stores)
	return a
}

// settle carries out one plan step by step, requires that no other follows, and returns the bytes copied.
func (w *world) settle(options Options) (copied uint64) {
	copied = w.carryOut(w.plan(options))
	require.Empty(w, w.plan(options).Moves, "nothing moves back")
	return copied
}

func (w *world) carryOut(plan *Plan) (copied uint64) {
	stores := newRoster(w.stores)
	for _, m := range plan.Moves {
		r := &w.regions[m.Region-1]
		least := min(len(r.Peers), len(m.Peers))
		for _, s := range m.order(r, r, stores).Steps {
			switch s.Kind {
			case client.AddPeer:
				r.Peers, copied = append(r.Peers, s.Store), copied+r.Bytes
			case client.RemovePeer:
				r.Peers = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == s.Store })
			case client.SwapPeer:
				r.Peers[slices.Index(r.Peers, s.Leaving)], copied = s.Store, copied+r.Bytes
			default:
				r.Leader = s.Store
			}
			if !slices.Contains(r.Peers, r.Leader) || len(r.Peers) < least {
				require.Failf(w, "a step leaves a region short", "%+v", r)
			}
		}
	}
	return copied
}

// stop silences stores, and has their regions elect other leaders.
func (w *world) stop(silent time.Duration, which func(client.Store) bool) {
	for i, s := range w.stores {
		if which(s) {
			w.stores[i].Down, w.stores[i].Silent = true, silent
		}
	}
	for i := range w.regions {
		r := &w.regions[i]
		if at := slices.IndexFunc(r.Peers, func(peer uint64) bool { return !w.stores[peer-1].Down }); at >= 0 && w.stores[r.Leader-1].Down {
			r.Leader = r.Peers[at]
		}
	}
}

func (w *world) requirePlaced(zones int) {
	for _, r := range w.regions {
		seen := map[string]bool{}
		for _, peer := range r.Peers {
			seen[w.zone(peer)] = true
			require.False(w, w.stores[peer-1].Down || w.stores[peer-1].Draining)
		}
		require.Len(w, r.Peers, 3)
		require.Len(w, seen, zones)
	}
}

// requireEven returns the mean that the stores which are up hold.
func (w *world) requireEven() (mean float64) {
	plan := w.plan(usual)
	up := slices.DeleteFunc(plan.Stores, func(s Store) bool { return s.Down || s.Draining })
	mean = float64(plan.Bytes) / float64(len(up))
	for _, s := range up {
		require.InEpsilon(w, 3*mean, s.Held, 0.05, "store %d holds", s.ID)
		require.InEpsilon(w, mean, s.Led, 0.05, "store %d leads", s.ID)
	}
	return 3 * mean
}

func TestEmptyStoresFillWithLittleMoreThanTheLeastBytes(t *testing.T) {
	for _, zones := range []int{0, 3, 6} {
		w := newWorld(t, 60, zones, 60_000)
		w.settle(usual)
		w.join(6, zones)
		copied := w.settle(usual)
		require.Less(t, float64(copied), 1.05*6*0.95*w.requireEven())
		w.requirePlaced(max(min(zones, 3), 1))
	}
}

func TestADrainAndLossesEndWithEveryRegionPlaced(t *testing.T) {
	w := newWorld(t, 40, 4, 20_000)
	w.stores[0].Draining = true
	w.settle(usual)
	w.requirePlaced(3)

	w.stop(40*time.Second, func(s client.Store) bool { return s.ID == 2 })
	require.Equal(t, peerDown, w.plan(usual).Blocked[0].Obstacle)
	w.stores[1].Silent = time.Hour
	require.Equal(t, Repair, w.plan(usual).Moves[0].Purpose)
	w.settle(usual)
	w.requirePlaced(3)

	w.stop(time.Hour, func(s client.Store) bool { return s.Labels["zone"] == "2" })
	held := w.plan(usual)
	require.Equal(t, repairsHeld, held.Blocked[0].Obstacle)
	require.False(t, slices.ContainsFunc(held.Moves, func(m Move) bool { return m.Purpose == Repair }))
	for i, s := range w.stores {
		w.stores[i].Removed = s.Down
	}
	w.settle(usual)
	w.requirePlaced(3)

	anyShare := usual
	anyShare.MaxLost = 1
	w.stop(time.Hour, func(s client.Store) bool { return s.Labels["zone"] == "3" })
	w.settle(anyShare)
	w.requirePlaced(2)
	w.requireEven()
}

func TestPeersAreSpreadTrimmedAndToppedUp(t *testing.T) {
	w := newWorld(t, 12, 0, 6000)
	for i := range w.stores {
		w.stores[i].Labels = map[string]string{"zone": fmt.Sprint(i % 3)}
	}
	w.regions[0].Peers, w.regions[0].Leader = []uint64{1, 2, 3, 4, 5}, 4
	w.regions[1].Peers, w.regions[1].Leader = []uint64{7}, 7
	options := usual
	options.Peers = 3
	w.settle(options)
	w.requirePlaced(3)
	w.requireEven()
}

func TestARegionIsToppedUpToAsManyPeersAsMostHave(t *testing.T) {
	w := newWorld(t, 12, 3, 600)
	w.regions[0].Peers, w.regions[0].Leader = []uint64{7}, 7
	w.regions[1].Peers, w.regions[1].Leader = []uint64{1, 2}, 1
	require.Zero(t, usual.Peers)
	w.settle(usual)
	w.requirePlaced(3)
}

func TestPeersAreSpreadBesideAStoreThatTakesNoOrders(t *testing.T) {
	// Store 3 is alone in its zone, and then store 2 shares its zone with one that is free.
	for fixed, peers := range map[int][]uint64{3: {1, 4, 3}, 2: {1, 4, 7, 2}} {
		w := newWorld(t, 7, 3, 0)
		w.stores[fixed-1].TakesOrders, w.stores[5].Removed, w.stores[2].Removed = false, true, fixed != 3
		w.put(0, peers...)
		w.settle(usual)
		require.Equal(t, len(peers)-2, countOf(w.regions[0].Peers, func(peer uint64) bool { return w.zone(peer) == "0" }), w.regions[0].Peers)
	}
}

func TestStoresOfASmallZoneAreEvenedOutAmongThemselves(t *testing.T) {
	w := newWorld(t, 6, 3, 6000)
	w.join(12, 2)
	w.stores = append(w.stores, client.Store{ID: 19, TakesOrders: true, Labels: map[string]string{"zone": "2"}})
	w.settle(usual)
	w.requirePlaced(3)
	plan := w.plan(usual)
	require.InEpsilon(t, plan.Bytes/3, plan.Stores[18].Held, 0.05)
}

func TestThePlannerSaysWhyARegionStays(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	w.regions = []region.Region{
		{ID: 1, Leader: 1, Peers: []uint64{1, 2}}, {ID: 2, Leader: 2, Peers: []uint64{2, 3}, Bytes: 10}, {ID: 3, Leader: 2, Peers: []uint64{2, 4}},
		{ID: 4, Leader: 9, Peers: []uint64{9, 2}}, {ID: 5, Leader: 9, Peers: []uint64{9, 8}},
	}
	w.stores[0].TakesOrders, w.stores[2].Draining = false, true
	w.stores[3].Capacity, w.stores[3].Available = 1000, 105
	w.orders = []client.Order{{ID: 7, Store: 2, Region: w.regions[2], Steps: []client.Step{{Kind: client.AddPeer, Store: 9}}}}
	plan := w.plan(usual)
	for id, want := range map[uint64]Obstacle{1: leaderTakesNoOrders, 2: noTaker, 3: orderWaits, 4: leaderDown, 5: unreported} {
		move, obstacle, _ := plan.Why(id)
		require.Nil(t, move)
		require.Equal(t, want, obstacle, id)
	}
	require.Equal(t, []uint64{7}, plan.Stuck)

	w.orders[0].Steps = []client.Step{{Kind: client.TransferLeader, Store: 4}}
	plan = w.plan(usual)
	move, obstacle, _ := plan.Why(3)
	require.Nil(t, move)
	require.Equal(t, hasOrder, obstacle)
	require.Empty(t, plan.Stuck)
}

func TestLargeRegionsSplitAndSmallNeighboursMerge(t *testing.T) {
	w := newWorld(t, 6, 0, 6000)
	w.settle(usual)
	options := usual
	options.SplitAbove, options.MergeBelow = 1<<30, 32<<20
	counts := map[Purpose]int{}
	for _, m := range w.plan(options).Moves {
		if counts[m.Purpose]++; m.Purpose == Merge {
			other := w.regions[m.Other-1]
			require.InDelta(t, m.Region, m.Other, 1)
			require.Less(t, m.Bytes+other.Bytes, options.MergeBelow)
			require.ElementsMatch(t, other.Peers, m.Peers)
		}
	}
	require.Positive(t, counts[Merge])
	require.Len(t, slices.DeleteFunc(w.regions, func(r region.Region) bool { return r.Bytes <= options.SplitAbove }), counts[Split])
}

func TestNoStoreHasMoreInFlightThanItsLimit(t *testing.T) {
	w := newWorld(t, 6, 0, 6000)
	w.join(2, 0)
	busy, moves := traffic{}, w.applier(w.plan(usual)).choose(nil)
	require.NotEmpty(t, moves)
	for _, m := range moves {
		for _, store := range m.joining {
			busy.add(m.sender, store, m.Bytes)
		}
	}
	for _, bytes := range busy {
		require.LessOrEqual(t, bytes, uint64(1<<30))
	}
}

// BenchmarkPlan leaves out the scan of the map.
func BenchmarkPlan(b *testing.B) {
	for name, change := range map[string]func(*world){
		"even":            func(*world) {},
		"1,000 new rules": (*world).tenants,
		"1,000 met rules": func(w *world) { w.tenants(); w.carryOut(w.plan(usual)) },
		"1,000 rules, SSDs full": func(w *world) {
			w.tenants()
			for i := range 300 {
				w.stores[i].Capacity = 1 << 40
			}
		},
		"60 join":     func(w *world) { w.join(60, 3) },
		"a zone lost": func(w *world) { w.stop(time.Hour, func(s client.Store) bool { return s.Labels["zone"] == "0" }) },
	} {
		for _, most := range []int{100_000, 2_000_000} {
			b.Run(fmt.Sprint(name, "/", most), func(b *testing.B) {
				w, options := newWorld(b, 600, 3, 2_000_000), usual
				options.MaxLost, options.MaxMoves = 1, most
				change(w)
				var plan *Plan
				for b.Loop() {
					b.StopTimer()
					l := w.layout()
					b.StartTimer()
					plan, _ = l.plan(options)
				}
				b.ReportMetric(float64(len(plan.Moves)), "moves")
			})
		}
	}
}
