package planner

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/monitor"
)

const keysPerRegion = 64

// busyWorld has a load on each key. Its stores report that every 6 s, out of step and with some noise, and it plans every 2 s.
type busyWorld struct {
	*world
	options Options
	rates   []float64
	slow    []uint64
	rng     *rand.Rand
	loads   *monitor.Loads
	last    *applier
	turn    int
	lastID  uint64
}

func numbered(key int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(key)) }

func newBusyWorld(t *testing.T, stores, regions int) *busyWorld {
	w := &busyWorld{
		world: newWorld(t, stores, 3, regions), options: usual, rates: make([]float64, regions*keysPerRegion),
		rng: rand.New(rand.NewPCG(3, 4)), loads: new(monitor.Loads), lastID: uint64(regions),
	}
	w.settle(usual)
	w.options.HotAbove = 100
	for i := range w.regions {
		w.regions[i].Range = region.Range{Start: numbered(i * keysPerRegion), End: numbered((i + 1) * keysPerRegion)}
	}
	return w
}

// zipf gives the stores a mean of 1,000, on the first keys of each region.
func (w *busyWorld) zipf(skew float64, keys int) {
	regions, sum := len(w.rates)/keysPerRegion, 0.0
	for rank := range regions {
		sum += math.Pow(float64(rank+1), -skew)
	}
	for i, rank := range w.rng.Perm(regions) {
		for key := range keys {
			w.rates[i*keysPerRegion+key] = math.Pow(float64(rank+1), -skew) / sum * 1000 * float64(len(w.stores)) / float64(keys)
		}
	}
}

func (w *busyWorld) measure(r *region.Region) *quarryv1.HotRegion {
	first := int(binary.BigEndian.Uint32(r.Range.Start))
	rates, load, passed := w.rates[first:binary.BigEndian.Uint32(r.Range.End)], 0.0, 0.0
	for _, rate := range rates {
		load += rate
	}
	hot := &quarryv1.HotRegion{Id: r.ID, Rates: &quarryv1.Rates{Load: load}, HotKeyLoad: slices.Max(rates)}
	for i := 0; i < len(rates) && load > 30; i, passed = i+1, passed+rates[i] {
		if rates[i] > 0 && passed >= float64(len(hot.GetSplitKeys())+1)*load/8 {
			hot.SplitKeys = append(hot.SplitKeys, numbered(first+i))
		}
	}
	return hot
}

// report has a third of the stores report.
func (w *busyWorld) report() {
	w.turn++
	led := make([][]*quarryv1.HotRegion, len(w.stores)+1)
	for i := range w.regions {
		if r := &w.regions[i]; int(r.Leader-1)%3 == w.turn%3 {
			led[r.Leader] = append(led[r.Leader], w.measure(r))
		}
	}
	for store := w.turn%3 + 1; store < len(led); store += 3 {
		rates, noise := new(quarryv1.Rates), 1+0.03*w.rng.NormFloat64()
		for _, r := range led[store] {
			r.Rates.Load, r.HotKeyLoad = noise*r.GetRates().GetLoad(), noise*r.GetHotKeyLoad()
			rates.Load += r.GetRates().GetLoad()
		}
		slices.SortFunc(led[store], wire.HottestFirst)
		hot, warm := min(len(led[store]), wire.MaxLoadItems), new(quarryv1.WarmRegions)
		for _, r := range led[store][hot:] {
			warm.Ids, warm.Loads = append(warm.Ids, r.GetId()), append(warm.Loads, float32(r.GetRates().GetLoad()))
		}
		w.loads.Add(uint64(store), &quarryv1.LoadReport{Rates: rates, Regions: led[store][:hot], Warm: warm, Slow: slices.Contains(w.slow, uint64(store))})
	}
}

// run returns the moves made.
func (w *busyWorld) run(period time.Duration) (moves []Move) {
	for range period / shortestPlanLife {
		time.Sleep(shortestPlanLife)
		w.report()
		l := w.layout()
		l.heat = newHeat(w.loads.Get(&quarryv1.GetLoadRequest{Regions: region.MaxBatch, Warm: true}))
		plan, err := l.planAfter(w.options, w.last, time.Now())
		require.NoError(w, err)
		w.last, moves = w.applier(plan), append(moves, plan.Moves...)
		l.heat.touch(w.last.queue, nil)
		w.last.queue = nil
		for i := range plan.Moves {
			w.obey(&plan.Moves[i])
		}
	}
	return moves
}

func (w *busyWorld) obey(m *Move) {
	require.NotEqual(w, Merge, m.Purpose)
	at := slices.IndexFunc(w.regions, func(r region.Region) bool { return r.ID == m.Region })
	w.regions[at].Peers, w.regions[at].Leader, w.regions[at].Bytes = m.Peers, m.Leader, m.Bytes/uint64(len(m.keys)+1)
	for _, key := range slices.Backward(m.keys) {
		piece := w.regions[at]
		w.lastID++
		piece.ID, piece.Range.Start, w.regions[at].Range.End = w.lastID, key, key
		w.regions = slices.Insert(w.regions, at+1, piece)
	}
}

// requireCools allows two minutes for every store to come within 1.3 times the mean given, or its hottest key. Then nothing may move.
func (w *busyWorld) requireCools(mean float64) []Move {
	moves := w.run(2 * time.Minute)
	loads, dues := map[uint64]float64{}, map[uint64]float64{}
	for i := range w.regions {
		hot, store := w.measure(&w.regions[i]), w.regions[i].Leader
		loads[store], dues[store] = loads[store]+hot.GetRates().GetLoad(), max(dues[store], hot.GetHotKeyLoad(), mean)
	}
	for store, load := range loads {
		require.LessOrEqual(w, load, 1.3*dues[store], "store %d", store)
	}
	require.Empty(w, w.run(time.Minute))
	w.requirePlaced(3)
	return moves
}

func TestZipfLoadIsCooledAndThenLeftAlone(t *testing.T) {
	for _, skew := range []float64{0.6, 0.8, 1.1} {
		for _, keys := range []int{1, keysPerRegion} {
			t.Run(fmt.Sprint(skew, "/", keys), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newBusyWorld(t, 30, 1500)
					for range 2 {
						w.zipf(skew, keys)
						require.NotEmpty(t, w.requireCools(1000))
					}
				})
			})
		}
	}
}

func TestAHotKeyStaysAndItsStoreShedsThinLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 9, 4500)
		w.zipf(0, 1)
		w.rates[0] = 1500
		require.Empty(t, w.run(10*time.Second), "it has not lasted")
		moves := w.requireCools(1000 + 1500/9)
		require.False(t, slices.ContainsFunc(moves, func(m Move) bool { return m.Region == 1 }))
	})
}

func TestHotPiecesAreNotMergedEvenUnderANewLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 9, 900)
		w.regions[0].Bytes, w.options.MergeBelow = 64, 100
		for key := range keysPerRegion {
			w.rates[key] = 9000.0 / keysPerRegion
		}
		w.requireCools(1000)
		w.loads = new(monitor.Loads)
		require.Empty(t, w.run(time.Minute))
	})
}

func TestCoolingKeepsToRulesCordonsAndItsFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 30, 1500)
		w.rules, w.stores[0].Cordoned = []placement.Rule{{Name: "near", Leaders: placement.Selector{"zone": {"0"}}}}, true
		w.zipf(0.9, 1)
		for _, floor := range []uint64{0, 30_000} {
			w.options.HotAbove = floor
			require.False(t, slices.ContainsFunc(w.run(time.Minute), func(m Move) bool { return m.Purpose == Cool }))
		}
		w.options.HotAbove = 100
		moves := w.requireCools(30_000 / 9)
		require.NotEmpty(t, moves)
		for _, m := range moves {
			require.True(t, w.zone(m.Leader) == "0" && m.Leader != 1 || m.Leader == m.sender, "%+v", m)
			require.NotContains(t, m.joining, uint64(1))
		}
	})
}

func TestASlowStoreLeadsNothingUnlessManyAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 9, 900)
		leads := func() bool {
			return slices.ContainsFunc(w.regions, func(r region.Region) bool { return r.Leader == 1 })
		}
		w.slow = []uint64{1}
		require.Equal(t, Slow, w.run(20 * time.Second)[0].Purpose)
		require.False(t, leads())
		w.slow = []uint64{1, 2, 3, 4}
		w.run(20 * time.Second)
		require.True(t, leads())
	})
}

func TestAStoreWithItsShareOfLoadIsGivenNoMoreToLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 9, 900)
		w.zipf(0, 1)
		w.run(time.Minute)
		for i := range w.regions {
			if r := &w.regions[i]; r.Leader == 1 {
				r.Bytes -= r.Bytes / 8
			}
		}
		require.Empty(t, slices.DeleteFunc(w.run(time.Minute), func(m Move) bool { return m.Purpose != EvenLeaders }))
		clear(w.rates)
		require.NotEmpty(t, w.run(time.Minute), "without load, bytes count again")
	})
}

func TestAScatteredRangeIsCooledAndThenLeftAlone(t *testing.T) {
	for _, regions := range []int{10, 90} {
		synctest.Test(t, func(t *testing.T) {
			w := newBusyWorld(t, 9, regions)
			w.rules = []placement.Rule{{Scatter: true}}
			w.zipf(1.5, keysPerRegion)
			w.requireCools(1000)
		})
	}
}

func TestTwoStoresThatCannotBeCooledDoNotTradeARegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBusyWorld(t, 3, 21)
		w.join(3, 3)
		w.stores[2].Cordoned = true
		for i := range w.stores {
			w.stores[i].Capacity = 1 << 40
		}
		w.zipf(0, 1)
		w.run(2 * time.Minute)
		require.Empty(t, w.run(time.Hour))
	})
}
