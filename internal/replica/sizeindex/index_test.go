package sizeindex

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regionmodel"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

var everything region.Range

// rig is a tree, its lock and its index. Nothing is reclaimed.
type rig struct {
	*testing.T
	*Index
	lock sync.Mutex
	tree *regiontree.Tree
	// beforeHold runs whenever the index is about to read the tree, and afterHold when it has.
	beforeHold, afterHold func()
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, tree: regiontree.New(), beforeHold: func() {}, afterHold: func() {}}
	r.Index = New(func() Pinned {
		r.beforeHold()
		defer r.afterHold()
		r.lock.Lock()
		defer r.lock.Unlock()
		return Pinned{State: new(r.tree.Freeze()), Position: r.tree.Position(), Pin: r}
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { r.Rebuild(r.tree.Free) })
	return r
}

func (*rig) Unpin() {}

func (r *rig) apply(reports ...region.Report) {
	r.lock.Lock()
	r.tree.Begin(r.tree.Position()+1, 1)
	r.tree.Heartbeats(reports, make([]region.Verdict, len(reports)))
	r.tree.End()
	state := r.tree.Freeze()
	r.lock.Unlock()
	r.Applied(state.Edits())
}

func (r *rig) load(regions int) regionmodel.Grid {
	grid, reports := regionmodel.Grid{Regions: regions}, make([]region.Report, regions)
	for i := range reports {
		reports[i] = grid.Report(i)
	}
	r.apply(reports...)
	return grid
}

func (r *rig) build() {
	for building := true; building; {
		building = r.Step()
	}
}

func (r *rig) startWorker() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { r.Index.Run(ctx) })
	return func() {
		cancel()
		worker.Wait()
	}
}

// requireExact compares the index with the tree, which must be at rest.
func (r *rig) requireExact() {
	size, err := r.Size(r.Context(), r.tree.Position(), everything)
	require.NoError(r, err)
	total := r.tree.Total()
	require.Equal(r, region.Size{
		Position: r.tree.Position(), Bytes: total.Bytes, InsideBytes: total.Bytes, Keys: total.Keys, Regions: total.Regions, HasGaps: total.Gaps > 0,
	}, size)
}

func (r *rig) requireRefusal() {
	_, err := r.Size(r.Context(), 0, everything)
	require.ErrorIs(r, err, ErrNotReady)
	_, _, err = r.Cut(r.Context(), 0, everything, 2)
	require.ErrorIs(r, err, ErrNotReady)
	_, _, err = r.StoreTotals(r.Context(), 0)
	require.ErrorIs(r, err, ErrNotReady)
	require.False(r, r.Stats().Ready)
}

// auditPass audits until the pass ends or the index is discarded.
func (r *rig) auditPass() {
	for r.Audit(); r.sums != nil && r.sums.audited != 0; {
		r.Audit()
	}
}

func TestQueriesAreRefusedBeforeAndDuringEveryBuild(t *testing.T) {
	r := newRig(t)
	r.load(5 * buildSlots)
	for range 2 {
		steps := 0
		for r.requireRefusal(); r.Step(); steps++ {
			r.requireRefusal()
		}
		require.GreaterOrEqual(t, steps, 4)
		r.requireExact()
		r.Rebuild(r.requireRefusal)
	}
}

// If applying needed the index's lock, this test would never end.
func TestQueryThatHoldsTheLockDelaysNoReport(t *testing.T) {
	r := newRig(t)
	grid := r.load(2000)
	r.build()
	reloads := r.sums.reloads
	stop := r.startWorker()
	defer stop()
	_, err := r.read(t.Context(), progress{}, func(s *sums) {
		before := s.size(everything)
		for i := range 50 * grid.Regions {
			r.apply(grid.Heartbeat(i%grid.Regions, uint64(i+2)))
		}
		require.Equal(t, before, s.size(everything))
	})
	require.NoError(t, err)
	r.requireExact()
	stop()
	require.LessOrEqual(t, r.sums.reloads-reloads, grid.Regions, "changes of one region are not coalesced")
}

func TestQueryWaitsForItsPositionAndNotForATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := newRig(t), time.Now()
		defer r.startWorker()()
		synctest.Wait()
		answers := make(chan region.Size, 1)
		go func() {
			size, _ := r.Size(t.Context(), 2, everything)
			answers <- size
		}()
		for range 2 {
			synctest.Wait()
			require.Empty(t, answers)
			r.apply()
		}
		require.EqualValues(t, 2, (<-answers).Position, "the position must advance with nothing dirty")
		require.Zero(t, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := r.Size(ctx, 3, everything)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		refused := make(chan struct{})
		defer close(refused)
		time.AfterFunc(time.Second, func() { r.Rebuild(func() { <-refused }) })
		_, err = r.Size(t.Context(), 3, everything)
		require.ErrorIs(t, err, ErrNotReady)
	})
}

// The tree changes between any two holds, of a build and of a long catch-up alike.
func TestOnlyWholeStatesArePublished(t *testing.T) {
	for seed := range uint64(3) {
		r, rng, world := newRig(t), rand.New(rand.NewPCG(seed, 0)), regionmodel.NewWorld(seed+1, 2500)
		storm := func(messages int) {
			for range messages {
				r.apply(world.Next().Reports...)
			}
		}
		storm(4000)
		holds := 0
		r.beforeHold = func() {
			holds++
			storm(rng.IntN(60))
		}
		for round := range 6 {
			storm(600)
			if round%2 == 0 {
				r.Rebuild(func() {})
			}
			holds = 0
			r.build()
			require.Greater(t, holds, 1-round%2)
			r.requireExact()
			r.auditPass()
			require.Zero(t, r.Stats().Mismatches)
		}
	}
}

// The tree changes after each hold, before the worker has read the sizes of what it took. Regions
// change again, leave the map and lose their slots to others.
func TestSizesAreThoseOfThePositionTaken(t *testing.T) {
	for seed := range uint64(6) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 0))
		world, model := regionmodel.NewWorld(seed, 60), regionmodel.New()
		r.tree.Upgrade(regiontree.NewestRules)
		r.build()
		var want, taken []region.StoreTotal
		storm := func() {
			for range rng.IntN(12) {
				message := regionmodel.Message{Reports: world.Next().Reports}
				if rng.IntN(200) == 0 {
					message = world.Lie()
				}
				model.Apply(message, 1)
				r.apply(message.Reports...)
			}
			for r.tree.Sweeping() {
				r.tree.Sweep()
			}
			want = model.StoreTotals()
		}
		storm()
		r.afterHold = func() {
			taken = want
			storm()
		}
		for range 300 {
			r.Audit()
			totals, _, err := r.StoreTotals(t.Context(), 0)
			require.NoError(t, err)
			require.ElementsMatch(t, taken, totals)
		}
	}
}

// A slot's new size is still to be taken when a wide report detaches it.
func TestSizeOfADetachedRegionCountsForNothing(t *testing.T) {
	r := newRig(t)
	r.tree.Upgrade(regiontree.NewestRules)
	grid := r.load(5000)
	r.build()
	for i := range grid.Regions {
		r.apply(grid.Heartbeat(i, 2))
	}
	wide := grid.Report(0)
	wide.Range.End, wide.Epoch.Version = grid.Key(4000), 2
	r.apply(wide)
	r.Step()
	require.True(t, r.tree.Sweeping())
	size, err := r.Size(t.Context(), r.tree.Position(), everything)
	require.NoError(t, err)
	for r.tree.Sweeping() {
		r.tree.Sweep()
	}
	require.Equal(t, r.tree.Total().Bytes, size.Bytes)
	r.auditPass()
	require.Zero(t, r.Stats().Mismatches)
}

func TestWorkerCatchesUpWithATreeThatNeverRests(t *testing.T) {
	r := newRig(t)
	grid, next := r.load(20*buildSlots), 0
	r.build()
	r.beforeHold = func() {
		for range 3 * buildSlots {
			next++
			r.apply(grid.Heartbeat(next%grid.Regions, uint64(next+1)))
		}
	}
	r.Step()
	r.requireExact()
}

func TestManySizesAtOnce(t *testing.T) {
	r := newRig(t)
	grid := r.load(6144)
	r.build()
	for round := range uint64(3) {
		for i := range grid.Regions {
			r.apply(grid.Heartbeat(i, round+2))
		}
		// All but the first of these land in the middle of an audit's pass.
		r.Audit()
		r.requireExact()
	}
	r.auditPass()
	require.Zero(t, r.Stats().Mismatches)
}

func TestAuditFindsAPlantedMismatchAndRebuilds(t *testing.T) {
	const slot = 700
	leafOf := func(r *rig, slot uint32) keytree.Leaf {
		place, _, _ := r.sums.from.Load(slot)
		return place.Leaf
	}
	for name, plant := range map[string]func(*rig){
		"lost change": func(r *rig) {
			r.apply(regionmodel.Grid{}.Heartbeat(5, 2))
			r.sums.from = r.source()
		},
		"size":       func(r *rig) { r.sums.sizes.At(slot).Bytes++ },
		"leader":     func(r *rig) { r.sums.ahead.rest[7].leaderRegions++ },
		"lost span":  func(r *rig) { *r.sums.sizes.kinds.At(slot) = regiontree.Unused },
		"store sums": func(r *rig) { r.sums.ahead.peerBytes[7]++ },
		"subtree sums that cancel out": func(r *rig) {
			r.sums.order.Add(leafOf(r, slot), keytree.Weight{Bytes: 1})
			r.sums.order.Add(leafOf(r, 1), keytree.Weight{}.Minus(keytree.Weight{Bytes: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.load(1000)
			r.build()
			r.auditPass()
			require.Zero(t, r.Stats().Mismatches)

			plant(r)
			r.auditPass()
			r.requireRefusal()
			r.build()
			r.requireExact()
			r.auditPass()
			require.EqualValues(t, 1, r.Stats().Mismatches)
		})
	}
}

func TestRunAuditsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.load(1000)
		r.build()
		r.sums.sizes.At(900).Keys++
		defer r.startWorker()()
		time.Sleep(time.Second)
		synctest.Wait()
		require.EqualValues(t, 1, r.Stats().Mismatches)
		r.requireExact()
	})
}

func TestCutNamesItsLimit(t *testing.T) {
	for _, n := range []int{0, region.MaxParts + 1} {
		_, _, err := newRig(t).Cut(t.Context(), 0, everything, n)
		require.ErrorContains(t, err, "1 to 4096 parts")
	}
}

func TestAPostponedBuildStartsWithTheNextEntry(t *testing.T) {
	r, busy := newRig(t), true
	r.Postponed = func() bool { return busy }
	r.load(2 * wakeSlots)
	r.build()
	r.requireRefusal()
	require.Empty(t, r.wake)
	busy = false
	r.apply()
	require.NotEmpty(t, r.wake)
	r.build()
	r.requireExact()
}
