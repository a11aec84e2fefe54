package regionmap

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// evictAllButTheEnds loads a grid, and replaces all but its first and last region by one.
func evictAllButTheEnds(r *replica, grid regionmodel.Grid) (before uint64) {
	r.load(grid, shuffled(grid.Regions))
	r.publish()
	before = r.position
	wide := grid.Report(1)
	wide.ID, wide.Range.End, wide.Epoch.Version = 1<<30, grid.Key(grid.Regions-1), 2
	require.Equal(r.t, []region.Verdict{region.Saved}, r.report(wide))
	return before
}

func (r *replica) changesAfter(after uint64) (ids []uint64, upTo uint64, ok bool) {
	r.Read(func(reader *Reader) { ids, upTo, ok = reader.Changes(after, 1) })
	slices.Sort(ids)
	return slices.Compact(ids), upTo, ok
}

func TestMassEvictionIsSeenWholeWhileItIsSwept(t *testing.T) {
	grid, r := regionmodel.Grid{Regions: 20_000}, newReplica(t)
	before := evictAllButTheEnds(r, grid)
	require.Equal(t, []region.Verdict{region.Saved, region.SendInFull, region.Outdated},
		r.report(grid.Heartbeat(0, 2), grid.Heartbeat(15_000, 2), grid.Report(15_001)))
	require.True(t, r.tree.Sweeping())
	require.Len(t, r.spans(everything), 3)
	r.Read(func(reader *Reader) { require.False(t, reader.ByID(18_000, new(region.Span))) })

	ids, upTo, ok := r.changesAfter(before)
	require.True(t, ok)
	require.Empty(t, ids)
	require.Equal(t, before, upTo)

	changed, restored := r.Changed(), newReplica(t)
	restored.restore(r)
	require.Equal(t, r.spans(everything), restored.spans(everything))
	require.True(t, bytes.Equal(r.encode(), restored.encode()))
	require.True(t, closed(changed))
	ids, upTo, ok = r.changesAfter(before)
	require.True(t, ok)
	require.Len(t, ids, grid.Regions-1)
	require.Equal(t, r.position, upTo)
	require.EqualValues(t, 3, r.size(everything).Regions)
	r.auditAll(grid.Regions)
}

func TestWatchersScanAgainAfterAnEvictionLargerThanTheirLog(t *testing.T) {
	grid, r := regionmodel.Grid{Regions: maxChanges + 10_000}, newReplica(t)
	before := evictAllButTheEnds(r, grid)
	require.EqualValues(t, 3, r.size(everything).Regions)
	_, _, ok := r.changesAfter(before)
	require.False(t, ok)
	_, _, ok = r.changesAfter(r.position)
	require.True(t, ok)
}

func TestWorkerSweepsWhileEntriesAreApplied(t *testing.T) {
	grid, r := regionmodel.Grid{Regions: 20_000}, newReplica(t)
	evictAllButTheEnds(r, grid)
	r.run()
	for i := range 200 {
		back := grid.Report(1 + i*97)
		back.Epoch.Version = uint64(3 + i)
		require.Equal(t, []region.Verdict{region.Saved}, r.report(back))
		r.position++
		r.Pass(r.position)
	}
	size, err := r.Size(t.Context(), r.position, everything)
	require.NoError(t, err)
	require.EqualValues(t, 202, size.Regions)
	require.Equal(t, r.Stats().Bytes, size.Bytes)
	r.auditAll(grid.Regions)
}
