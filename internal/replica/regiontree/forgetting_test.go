package regiontree

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

// Until it is upgraded a tree forgets departed IDs, and must do so exactly as cluster version 1 did.

// The model never forgets an ID. Here a minute passes with every report, and regions that are long
// gone go on reporting, so a tree of version 1 does differ from it, but only within a limit.
func TestForgettingDiffersFromTheModelOnlyWithinItsLimit(t *testing.T) {
	t.Parallel()
	returns := 0
	for seed := range *histories {
		if searchForReturn(t, seed) {
			returns++
		}
	}
	t.Logf("an ID returned in %d of %d histories", returns, *histories)
	require.Positive(t, returns, "the histories are too mild to test the limit")
}

// searchForReturn plays one history until the tree and the model first differ.
func searchForReturn(t *testing.T, seed uint64) (found bool) {
	rng, model, tree := rand.New(rand.NewPCG(seed, 2)), regionmodel.New(), New()
	defer tree.Free()
	all, live := shapes(rng)
	var saved []region.Report
	// departedAt is how many reports had been saved when an ID last left the map.
	departedAt := map[uint64]int{}
	for entry := range uint64(100) {
		r := all[rng.IntN(len(all))]
		if held := model.Spans(region.Range{}); rng.IntN(4) != 0 && len(saved) > 0 {
			held = slices.DeleteFunc(held, func(span region.Span) bool { return span.IsGap() })
			r.Region = held[rng.IntN(len(held))].Region
		}
		r.Counter = entry
		reports, verdicts, now := []region.Report{r}, make([]region.Verdict, 1), int64(entry+1)*legacyCycleMillis
		replaced := model.Spans(r.Range)
		want := model.Apply(regionmodel.Message{Reports: reports}, now)
		tree.Begin(entry+1, now)
		tree.Heartbeats(reports, verdicts)
		tree.End()
		if verdicts[0] != want[0] {
			require.Equal(t, []region.Verdict{region.Outdated, region.Saved}, append(want, verdicts...), "seed %d", seed)
			requireWithinLimit(t, &r, live, saved, saved[departedAt[r.ID]:])
			return true
		}
		if want[0] == region.Saved {
			saved = append(saved, r)
			for _, span := range replaced {
				departedAt[span.ID] = len(saved)
			}
		}
	}
	return false
}

// requireWithinLimit checks the conditions under which r may bring its ID back at an older version.
// since is the part of saved that came after the ID left.
func requireWithinLimit(t *testing.T, r *region.Report, live, saved, since []region.Report) {
	for _, earlier := range saved {
		if earlier.Range.Overlaps(r.Range) {
			require.Less(t, earlier.Epoch.Version, r.Epoch.Version, "the version of a key fell")
			require.False(t, slices.ContainsFunc(live, func(l region.Report) bool { return l.ID == earlier.ID && l.Epoch == earlier.Epoch }),
				"a region that has the keys now was heard from")
		}
	}
	for _, key := range []string{"", "a", "b", "c"} {
		require.True(t, slices.ContainsFunc(since, func(s region.Report) bool { return s.Range.Contains([]byte(key)) }),
			"region %d was forgotten before key %q had been reported again", r.ID, key)
	}
}

func TestDepartedIDIsRememberedUntilEveryKeyIsReportedAfresh(t *testing.T) {
	s := newLegacyScene(t)
	// Region 1 once had the keys before c, at a version that the map has not caught up with.
	s.send(at(9, "-c", 1), at(1, "c-", 6))
	s.expect("saved", at(2, "c-", 7))
	for counter := range uint64(5) {
		s.now += legacyCycleMillis
		s.expect("saved", at(2, "c-", 7, sized(counter+1, 1)))
		s.restart()
		s.expect("outdated by gap -c v6", at(1, "-c", 4))
	}
	s.expect("saved", at(8, "-c", 5))
	require.Equal(t, 1, s.tree.Departed(), "only region 9 has left since the last cycle began")
	s.expect("outdated by #8 -c v5", at(1, "-c", 4))
}

// The one limit of P2 at version 1. Once region 1 is forgotten, the map is the same as one that never heard of
// it, where the same report may come from a live region and has to be saved.
func TestForgottenIDIsLikeANewOneUntilItsKeysAreUpToDate(t *testing.T) {
	var snapshots [][]byte
	for _, departed := range []uint64{1, 3} {
		s := newLegacyScene(t)
		// Region 9's reports are all late. Region 1 has had its keys since, and region 8 has them now.
		s.send(at(9, "-c", 1), at(departed, "c-", 6))
		s.expect("saved", at(2, "c-", 7))
		for counter := range uint64(2) {
			s.expect("outdated by gap -c v6", at(departed, "-c", 4))
			s.now += legacyCycleMillis
			s.expect("saved, saved", at(9, "-c", 1, sized(counter+1, 1)), at(2, "c-", 7, sized(counter+1, 1)))
		}
		snapshots = append(snapshots, finish(s.tree.NewSnapshotter()))
		s.expect("saved", at(1, "-c", 4))
		s.expect("saved", at(8, "-c", 6))
		s.expect("outdated by #8 -c v6", at(1, "-c", 4))
		s.expectMap("#8 -c v6, #2 c- v7")
	}
	require.Equal(t, snapshots[0], snapshots[1])
}
