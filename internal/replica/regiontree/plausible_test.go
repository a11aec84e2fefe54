package regiontree

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func TestSavedMeansStoredWhenTheCounterIsUnchanged(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "-", 1))
	s.expect("saved", at(1, "-", 1, sized(0, 20), short))
	require.EqualValues(t, 20, s.region(1).Bytes, "a store that does not count has its last size stored")
	require.Contains(t, s.send(at(1, "-", 1, led(2, 1))), "must raise the term")

	s.expect("saved", at(1, "-", 1, sized(5, 50)))
	before := s.region(1)
	require.Contains(t, s.send(at(1, "-", 1, sized(5, 60))), "must raise the counter")
	require.Contains(t, s.send(at(1, "-", 1, sized(5, 50), func(r *region.Report) { r.Keys++ })), "must raise the counter")
	require.Contains(t, s.send(at(1, "-", 1, sized(5, 50), led(2, 1), short)), "must raise the term")
	s.expect("saved", at(1, "-", 1, sized(5, 0), unmeasured))
	s.expect("outdated by #1 - v1", at(1, "-", 1, sized(0, 20)))
	require.Equal(t, before, s.region(1))
}

func TestEpochFarAheadIsInvalid(t *testing.T) {
	s := newScene(t)
	s.send(at(1, "-m", 5), at(2, "m-", 9))
	s.restart()
	for _, r := range []region.Report{
		at(3, "-", 1<<40), at(1, "-m", 1<<31),
		at(1, "-m", 5, func(r *region.Report) { r.Epoch.ConfVer = 1 << 31 }),
		at(1, "-k", 6, func(r *region.Report) { r.Epoch.ConfVer = 1 << 31 }),
	} {
		require.Regexp(t, "^invalid: .* too far ahead", s.send(r))
	}
	s.expectMap("#1 -m v5, #2 m- v9")
}

func TestVersionCannotCreepAhead(t *testing.T) {
	for _, step := range []uint64{1 << 22, region.MaxEpochJump} {
		s, version := newScene(t), uint64(1)
		for range 1000 {
			if s.send(at(1, "-", version+step)) == "saved" {
				version += step
			}
		}
		require.LessOrEqual(t, version, 1+step+region.MaxEpochJump+1000*versionStep)
		s.expect("saved", at(1, "-m", version+1))
	}
}

func TestFirstLoadsAndLongAbsencesAreSaved(t *testing.T) {
	for _, s := range []*scene{newScene(t), newLegacyScene(t)} {
		s.expect("saved, saved", at(1, "-m", 1), at(2, "m-", 1<<50))
		s.restart()
		s.tree.Upgrade(NewestRules)
		// The map is a backup's, and the stores have gone on without it.
		s.expect("saved", at(3, "m-", 1<<50+500_000_000))
		s.expect("saved", at(3, "-", 1<<50+500_000_001))
	}
}

func TestOneStoresSizesLeaveRoomForTheOthers(t *testing.T) {
	s, grid := newScene(t), regionmodel.Grid{Regions: 20_000}
	var refused int
	for i := range grid.Regions - 1 {
		r := grid.Report(i)
		r.Leader, r.Peers, r.Bytes, r.Keys = 7, []uint64{7}, region.MaxRegionSize, region.MaxRegionSize
		if strings.Contains(s.send(r), "store 7 already leads") {
			refused++
		}
		if i == 100 {
			s.restart()
		}
	}
	require.Equal(t, grid.Regions-1-17, refused)
	s.expect("saved", at(grid.Report(grid.Regions).ID, "z-", 1, sized(1, region.MaxRegionSize)))

	shrunk := grid.Report(0)
	shrunk.Leader, shrunk.Peers, shrunk.Counter = 7, []uint64{7}, 2
	s.expect("saved", shrunk)
	shrunk.Counter, shrunk.Bytes = 3, region.MaxRegionSize
	s.expect("saved", shrunk)
}

func TestResetLetsTheOwnersIntoAWreckedMap(t *testing.T) {
	owners := []region.Report{at(1, "-e", 5), at(2, "e-k", 3), at(3, "k-p", 8), at(4, "p-", 2)}
	s := newLegacyScene(t)
	s.send(owners...)
	// The first wrong report leaves region 2 an absurd tombstone, and the second cuts through 1 and 3.
	s.expect("saved", at(2, "e-k", math.MaxUint64-1))
	s.expect("saved", at(66, "c-m", math.MaxUint64))
	s.tree.Upgrade(NewestRules)
	s.restart()
	require.NotContains(t, s.send(owners[:3]...), "saved")

	done := s.tree.Reset(at(0, "d-f", 0).Range)
	require.Equal(t, Reset{Range: region.Range{Start: done.Range.Start[:0], End: []byte("p")}, Regions: 1}, done)
	s.restart()
	s.expectMap("gap -p v0, #4 p- v2")
	s.expect("saved, saved, saved, saved", owners...)
	require.Contains(t, s.send(at(66, "c-m", 1<<40)), "too far ahead")
}

func TestResetWaivesTombstonesOnlyInItsOwnRange(t *testing.T) {
	s := refilledAfterAReset(t, Rules6)
	s.expect("outdated by gap m-p v6", at(1, "m-p", 6))

	// Now only a tombstone from after the reset stands on its keys.
	s = refilledAfterAReset(t, NewestRules)
	s.expect("outdated by gap -c v6", at(1, "-c", 6))
	s.expect("saved", at(5, "c-m", 8))
	s.expect("outdated by gap m-p v7", at(2, "m-p", 7))
}

func refilledAfterAReset(t *testing.T, rules Rules) *scene {
	s := newLegacyScene(t)
	s.tree.Upgrade(rules)
	// Region 1 once had the keys before c, at a version that the map has not caught up with.
	s.send(at(9, "-c", 1), at(1, "c-m", 6), at(3, "m-p", 5), at(4, "p-", 5))
	s.expect("saved", at(2, "c-m", 7))
	s.expect("saved", at(66, "m-", 900))
	s.tree.Reset(at(0, "n-o", 0).Range)
	s.restart()
	s.expect("outdated by gap -c v6", at(1, "-c", 4))

	// A late report does not shut the owner out again.
	s.expect("saved", at(8, "m-", 3))
	s.restart()
	s.expect("saved, saved", at(3, "m-p", 5), at(4, "p-", 5))
	s.expect("saved", at(3, "m-p", 5, sized(1, 1)))
	return s
}

func TestARegionThatAResetTookReplacesAnOlderCopy(t *testing.T) {
	for rules, answer := range map[Rules]string{Rules5: "outdated by gap m- v5", Rules6: "saved"} {
		s := newLegacyScene(t)
		s.tree.Upgrade(rules)
		s.send(at(9, "-m", 1), at(3, "m-", 5))
		s.tree.Reset(at(0, "n-o", 0).Range)
		s.expect("saved", at(8, "m-", 3))
		s.expect("saved", at(8, "m-", 3, sized(1, 1)))
		s.restart()
		require.Contains(t, s.send(at(3, "m-", 4)), "outdated")
		require.Contains(t, s.send(at(3, "-m", 4)), "outdated")
		s.expect(answer, at(3, "m-", 5))
	}
}

func TestASweepDoesNotRaiseTheTombstoneOfAReset(t *testing.T) {
	require.EqualValues(t, 4, tombstoneAfterResets(t, Rules6))
	require.EqualValues(t, 5, tombstoneAfterResets(t, NewestRules))
}

func tombstoneAfterResets(t *testing.T, rules Rules) uint64 {
	s := newLegacyScene(t)
	s.tree.Upgrade(rules)
	s.tree.sweeper.debt = 1 << 20
	for i := range uint64(900) {
		s.expect("saved", at(i+1, fmt.Sprintf("%03d-%03d", i, i+1), 5))
	}
	s.expect("saved", at(1000, "-", 9))
	for range 2 {
		s.tree.Reset(at(0, "a-b", 0).Range)
		s.expect("saved", at(801, "800-801", 5))
	}
	s.tree.Reset(at(0, "800-801", 0).Range)
	s.tree.sweepDownTo(0)
	return s.tree.tombstones.lastVersion(801)
}

func TestAWaivedTombstoneDoesNotComeBack(t *testing.T) {
	for _, kept := range []int{0, 3, 100} {
		s := newScene(t)
		s.tree.limits.tombstones = kept
		s.send(at(3, "-m", 900), at(1, "x-", 1))
		s.expect("saved", at(66, "-m", 901))
		s.churn(100, 2, 1)
		s.tree.Reset(at(0, "a-b", 0).Range)
		s.expect("saved", at(3, "-m", 5))
		s.expect("saved", at(3, "-m", 5, sized(1, 1)))
		s.expect("saved", at(4, "-c", 6))
		s.churn(200, 2, 1)
		s.expect("saved", at(3, "c-m", 6))
	}
}

func TestResetGoesInSteps(t *testing.T) {
	grid := regionmodel.Grid{Regions: 3 * resetSpans}
	s := &scene{T: t, tree: gridTree(grid)}
	defer s.tree.Free()
	want, snapshotter := finish(s.tree.NewSnapshotter()), s.tree.NewSnapshotter()
	done := Reset{Range: region.Range{End: grid.Key(1)}, More: true}
	for done.More {
		done = s.tree.Reset(region.Range{Start: done.Range.End, End: grid.Key(grid.Regions - 1)})
		require.LessOrEqual(t, done.Regions, uint64(resetSpans))
	}
	require.Equal(t, want, finish(snapshotter))
	require.Len(t, s.spans(), 3)
	require.EqualValues(t, 2, s.tree.Total().Regions)
	require.NoError(t, check(t, s.tree, func() {}))
}
