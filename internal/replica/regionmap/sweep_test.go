package regionmap

import (
	"bytes"
	"context"
	"math/rand/v2"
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

	ended, end := context.WithCancel(t.Context())
	end()
	r.index.Step()
	size, err := r.Size(ended, r.position, everything)
	require.NoError(t, err)
	require.EqualValues(t, 3, size.Regions)
	_, _, err = r.StoreTotals(ended, r.position)
	require.ErrorIs(t, err, context.Canceled)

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
	_, _, err := r.StoreTotals(t.Context(), r.position)
	require.NoError(t, err)
	size, err := r.Size(t.Context(), r.position, everything)
	require.NoError(t, err)
	require.EqualValues(t, 202, size.Regions)
	require.Equal(t, r.Stats().Bytes, size.Bytes)
	r.auditAll(grid.Regions)
}

// The index falls behind, and is rebuilt, at any point of the sweeping. Scans say what it must answer.
func TestSizesAreExactWhileEvictionsAreSwept(t *testing.T) {
	for seed := range uint64(4) {
		grid, r, rng := regionmodel.Grid{Regions: 6000}, newReplica(t), rand.New(rand.NewPCG(seed, 5))
		checkedWhileSweeping := 0
		for round := range uint64(300) {
			from, version := rng.IntN(grid.Regions)>>rng.IntN(3), round+1
			to := min(from+1+rng.IntN(grid.Regions), grid.Regions)
			var reports []region.Report
			switch rng.IntN(6) {
			case 0:
				for i := from; i < to; i++ {
					reports = append(reports, grid.Report(i))
				}
			case 1, 2:
				reports = append(reports, grid.Report(from))
				reports[0].Range.End = grid.Key(to)
			case 3:
				r.sweep()
			case 4:
				for range 20 {
					reports = append(reports, grid.Report(rng.IntN(grid.Regions)))
				}
			default:
				if rng.IntN(4) == 0 {
					r.index.Rebuild(func() {})
				}
				r.index.Step()
			}
			for i := range reports {
				reports[i].Epoch.Version = version
			}
			r.report(reports...)
			if rng.IntN(2) == 0 || r.index.Step() {
				continue
			}
			r.index.Audit()
			for _, keys := range []region.Range{everything, {Start: grid.Key(from), End: grid.Key(to)}} {
				var want region.Size
				for _, span := range r.spans(keys) {
					want.Bytes, want.Regions = want.Bytes+span.Bytes, want.Regions+min(span.ID, 1)
				}
				got, err := r.Size(t.Context(), r.position, keys)
				require.NoError(t, err)
				require.Equal(t, want, region.Size{Bytes: got.Bytes, Regions: got.Regions}, "seed %d, round %d", seed, round)
			}
			if r.tree.Sweeping() {
				checkedWhileSweeping++
			}
		}
		require.Greater(t, checkedWhileSweeping, 5)
		r.auditAll(2 * grid.Regions)
	}
}

// Replicas make their counters from these, and each sweeps at its own pace.
func TestDepartedIDsIncludeThoseYetToBeSwept(t *testing.T) {
	grid, r := regionmodel.Grid{Regions: 2000}, newReplica(t)
	evictAllButTheEnds(r, grid)
	require.True(t, r.tree.Sweeping())
	require.Len(t, r.DepartedAbove(0), grid.Regions-2)
}

func TestASweepDoesNotQueueBehindAnEntry(t *testing.T) {
	r := newReplica(t)
	evictAllButTheEnds(r, regionmodel.Grid{Regions: 20_000})
	r.Apply(r.position+1, 0, func(w *Writer) {
		visits := w.Visits()
		require.True(t, r.sweep(), "there is more to do")
		require.Equal(t, visits, w.Visits())
	})
}
