package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestAFirstPlanActsOnlyOnSizesThatHaveBeenMeasured(t *testing.T) {
	t.Parallel()
	l, answers := lopsided(t), make(chan region.Verdict, 2)
	reporter := l.client.NewReporter(client.ReporterConfig{OnAnswers: func(all []client.Answer) {
		for _, a := range all {
			answers <- a.Verdict
		}
	}})
	defer reporter.Close()
	send := func(reports ...region.Report) {
		require.NoError(t, reporter.Announce(reports, 0))
		for range reports {
			require.Equal(t, region.Saved, <-answers)
		}
	}
	whole := region.Report{Region: l.regions[1]}
	whole.Bytes = 1100 << 20
	send(whole)
	whole.Epoch.Version, whole.Unmeasured = 2, true
	left, right, middle := whole, whole, append(key(1), 'm')
	left.Range.End, right.Range.Start, right.ID = middle, middle, liveRegions+1
	plan := func() *Plan {
		read, err := readLayout(t.Context(), l.client, whole.Range)
		require.NoError(t, err)
		for i := range read.stores {
			// A store's report may be late on a busy machine.
			read.stores[i].Silent, read.stores[i].Down = 0, false
		}
		options := usual
		options.SplitAbove, options.MergeBelow, options.Tolerance = 1<<30, 16<<20, 10
		plan, err := read.plan(options)
		require.NoError(t, err)
		return plan
	}
	requireHeld := func(regions uint64) {
		t.Helper()
		p := plan()
		require.Equal(t, []Blocked{{unmeasured, regions, right.ID}}, p.Blocked)
		require.Empty(t, p.Moves)
	}
	send(left, right)
	requireHeld(2)
	left.Counter++
	send(left)
	requireHeld(2)

	left.Counter, left.Unmeasured, left.Bytes = 2, false, 1
	send(left)
	requireHeld(1)
	right.Counter, right.Unmeasured = 2, false
	send(right)
	move, _, _ := plan().Why(right.ID)
	require.Equal(t, Split, move.Purpose)
}

func TestAnUnmeasuredPieceIsDrainedToAStoreWithRoomForTheWhole(t *testing.T) {
	t.Parallel()
	for available, moves := range map[uint64]int{1000: 0, 1300: 1, 2300: 2} {
		w := newWorld(t, 2, 0, 0)
		w.put(0, 1)
		w.put(1000, 1)
		w.stores[0].Draining, w.stores[1].Capacity, w.stores[1].Available = true, 3000, available
		l := w.layout()
		l.regions[0].unmeasured, l.regions[1].unmeasured = true, true
		plan, err := l.plan(usual)
		require.NoError(t, err)
		require.Len(t, plan.Moves, moves)
		if moves < 2 {
			require.Equal(t, []Blocked{{unmeasured, uint64(2 - moves), 2}}, plan.DrainBlocked)
		}
	}
}

// Store 1 has merged two regions of 600 bytes, and the map has kept the size of one.
func TestAnUnmeasuredRegionGoesWhereAllThatItsStoreMayHoldOfItFits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*world)
		to     uint64
	}{
		"a drain waits":               {func(w *world) { w.stores[0].Draining = true }, 0},
		"a drain passes a store over": {func(w *world) { w.stores[0].Draining, w.stores[2].Available = true, 1700 }, 3},
		"the store gives no sizes":    {func(w *world) { w.stores[0].Draining, w.regions[0].Bytes, w.regions[1].Bytes = true, 0, 0 }, 2},
		"a repair passes one over":    {func(w *world) { w.regions[0].Peers, w.stores[2].Available = []uint64{1, 9}, 1700 }, 3},
		"a repair does not wait":      {func(w *world) { w.regions[0].Peers = []uint64{1, 9} }, 2},
	} {
		w := newWorld(t, 3, 0, 0)
		w.put(600, 1)
		w.put(100, 1)
		w.put(200, 3)
		for i, available := range []uint64{1700, 1200, 1200} {
			w.stores[i].Capacity, w.stores[i].Available = 3000, available
		}
		c.change(w)
		l := w.layout()
		l.regions[0].unmeasured = true
		plan, err := l.plan(usual)
		require.NoError(t, err)
		if move, obstacle, _ := plan.Why(1); c.to == 0 {
			require.Nil(t, move, name)
			require.Equal(t, unmeasured, obstacle, name)
		} else {
			require.Equal(t, []uint64{c.to}, move.joining, name)
		}
	}
}
