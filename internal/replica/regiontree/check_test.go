package regiontree

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// stepSpans is about what one step of a snapshotter writes.
const stepSpans = stepLeaves * 28

// catchUp has a snapshotter follow its tree, which then frees every earlier state.
func catchUp(c *Snapshotter) {
	state := c.tree.Freeze()
	c.Follow(&state)
	c.tree.Reclaim(&state)
}

// check takes a snapshot and checks it. It calls between before each step.
func check(t *testing.T, tree *Tree, between func()) error {
	snapshotter := tree.NewSnapshotter()
	checker := snapshotter.Checker()
	defer snapshotter.Free()
	defer snapshotter.Detach()
	var part []byte
	for steps, more := 0, true; more; steps++ {
		require.Less(t, steps, 1000, "the snapshotter does not end")
		between()
		tree.sweepDownTo(0)
		catchUp(snapshotter)
		part, more = snapshotter.Step(part[:0])
		if err := checker.Check(part, more); err != nil {
			return err
		}
	}
	return nil
}

func TestCheckerPassesASoundTreeThatGoesOnChanging(t *testing.T) {
	world, tree := regionmodel.NewWorld(1, 600).WithRoles(1), New()
	defer tree.Free()
	advance := func() {
		for range 40 {
			play(tree, world.Next())
		}
		play(tree, world.Lie())
	}
	var most uint64
	for range 40 {
		most = max(most, tree.Total().Regions)
		require.NoError(t, check(t, tree, advance))
		play(tree, world.Settle())
	}
	require.Greater(t, most, uint64(2*stepSpans), "the snapshotters took too few steps")
}

func TestCheckerFindsDamage(t *testing.T) {
	const miscounted = "its spans add up to"
	grid := regionmodel.Grid{Regions: 5 * stepSpans}
	for name, c := range map[string]struct {
		damage func(t *Tree, slot uint32, r *record)
		found  string
	}{
		"a size":              {func(_ *Tree, _ uint32, r *record) { r.bytes ^= 1 << 40 }, miscounted},
		"a key count":         {func(_ *Tree, _ uint32, r *record) { r.keys++ }, miscounted},
		"another region's ID": {func(_ *Tree, _ uint32, r *record) { r.id = 2 }, miscounted},
		"a cycle":             {func(_ *Tree, _ uint32, r *record) { r.heard[0] ^= 1 }, miscounted},
		"a lost span":         {func(t *Tree, slot uint32, r *record) { t.order.Remove(r.leaf, slot) }, miscounted},
		"too low a count":     {func(t *Tree, _ uint32, _ *record) { t.total.Regions -= 2 * stepSpans }, miscounted},
		"a leader":            {func(_ *Tree, _ uint32, r *record) { r.leader = 3 }, "is led by peer 3 of 3"},
		"a wiped record":      {func(_ *Tree, _ uint32, r *record) { *r = record{} }, "do not match its length"},
		"a lost first span": {func(t *Tree, _ uint32, _ *record) {
			first := t.ids.find(1)
			t.order.Remove(t.records.At(first).leaf, first)
		}, "span 0: its key is out of order"},
	} {
		t.Run(name, func(t *testing.T) {
			tree := gridTree(grid)
			defer tree.Free()
			slot := tree.ids.find(300)
			c.damage(tree, slot, tree.records.At(slot))
			require.ErrorContains(t, check(t, tree, func() {}), c.found)
		})
	}
}

// Where a step ends at the wrong key, the next one starts from it and the walk could go cycle for ever.
func TestCheckerFindsAKeyOutOfOrder(t *testing.T) {
	grid := regionmodel.Grid{Regions: 5 * stepSpans}
	for at := 2*stepSpans - 2; at < 2*stepSpans+2; at++ {
		tree := gridTree(grid)
		tree.order = keytree.New(&tree.pool, &tree.records)
		order := keytree.NewBuilder(tree.order)
		for i := range grid.Regions {
			key := grid.Key(i)
			if i == at {
				key = grid.Key(stepSpans)
			}
			order.Add(key, tree.ids.find(uint64(i+1)))
		}
		order.Flush()
		require.Regexp(t, fmt.Sprintf("span %d: its key is out of order|its spans add up to", at), check(t, tree, func() {}))
		tree.Free()
	}
}

func gridTree(grid regionmodel.Grid) *Tree {
	tree := New()
	for i := range grid.Regions {
		play(tree, regionmodel.Message{Reports: []region.Report{grid.Report(i)}})
	}
	return tree
}
