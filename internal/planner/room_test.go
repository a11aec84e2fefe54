package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreThatIsFullOfHistoryIsRelieved(t *testing.T) {
	w := newWorld(t, 3, 0, 0)
	for i := range uint64(30) {
		w.put(1<<20, 1+i%3)
	}
	for i := range w.stores {
		w.stores[i].Capacity, w.stores[i].Available = 1<<30, 1<<29
	}
	w.stores[1].Available = 1 << 27
	require.Empty(t, w.plan(usual).Moves, "it has an eighth left")
	w.stores[1].Available = 1 << 25
	moves := w.plan(usual).Moves
	require.NotEmpty(t, moves)
	for _, m := range moves {
		require.EqualValues(t, 2, m.From)
	}
}

func TestEmptyRegionsMergeThoughAllAreEmpty(t *testing.T) {
	w, options := newWorld(t, 3, 0, 0), usual
	w.put(0, 1)
	w.put(0, 2)
	require.Empty(t, w.plan(options).Moves)
	options.MergeBelow = 16 << 20
	require.Equal(t, Merge, w.plan(options).Moves[0].Purpose)
}

func TestNoMergeIsPlannedThatAFullStoreWouldDecline(t *testing.T) {
	w, options := newWorld(t, 3, 0, 0), usual
	options.MergeBelow = 16 << 20
	w.put(0, 1)
	w.put(0, 2)
	for i := range w.stores {
		w.stores[i].Capacity, w.stores[i].Available = 1<<30, 1<<20
	}
	require.Empty(t, w.plan(options).Moves)
	w.put(0, 2)
	moves := w.plan(options).Moves
	require.Len(t, moves, 1, "neighbours on one store need no room")
	require.Empty(t, moves[0].joining)
}
