package regiontree

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/regionmodel"
	"quarry.example/quarry/region"
)

var histories = flag.Uint64("histories", 3000, "how many histories are searched for IDs that return")

// The model never forgets an ID. Here a minute passes with every report, and regions that are long
// gone go on reporting, so the tree does differ from it: but only as docs/guarantees.md says it may.
func TestForgettingDiffersFromTheModelOnlyWithinItsLimit(t *testing.T) {
	returns := 0
	for seed := range *histories {
		if searchForReturn(t, seed) {
			returns++
		}
	}
	t.Logf("an ID returned in %d of %d histories", returns, *histories)
	require.Positive(t, returns, "the histories are too mild to test the limit")
}

// shapes splits and merges regions at three keys, so that boundaries come back and IDs wander. It
// returns every region that there has been, and those that there are at the end.
func shapes(rng *rand.Rand) (all, live []region.Report) {
	all, live = []region.Report{at(1, "-", 1)}, []region.Report{at(1, "-", 1)}
	for range 12 {
		key := []byte{'a' + byte(rng.IntN(3))}
		i := slices.IndexFunc(live, func(r region.Report) bool { return r.Range.Contains(key) })
		if left, right := live[i], live[i]; slices.Equal(left.Range.Start, key) {
			left = live[i-1]
			merged := live[i-rng.IntN(2)]
			merged.Range = region.Range{Start: left.Range.Start, End: right.Range.End}
			merged.Epoch.Version = max(left.Epoch.Version, right.Epoch.Version) + 1
			all, live = append(all, merged), slices.Replace(live, i-1, i+1, merged)
		} else {
			left.Range.End, right.Range.Start = key, key
			left.Epoch.Version++
			right.Epoch.Version++
			pieces := []region.Report{left, right}
			pieces[rng.IntN(2)].ID = uint64(len(all) + 1)
			all, live = append(all, pieces...), slices.Replace(live, i, i+1, pieces...)
		}
	}
	return all, live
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
		reports, verdicts, now := []region.Report{r}, make([]region.Verdict, 1), int64(entry+1)*minRoundMillis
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
