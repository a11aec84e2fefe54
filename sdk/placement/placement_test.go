package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func keys(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

func TestAKeyTakesEachSettingFromTheNarrowestRuleThatHasIt(t *testing.T) {
	edges := []string{"", "a", "a\x00", "b", "c", "d", "e", ""}
	for seed := range uint64(500) {
		rng, widths := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
		var rules []Rule
		for i := range 12 {
			start := rng.IntN(7)
			end := start + 1 + rng.IntN(7-start)
			r := Rule{Name: fmt.Sprint(i), Range: keys(edges[start], edges[end]), Peers: rng.IntN(2) * (i + 1), NoMerge: rng.IntN(8) == 0}
			if rng.IntN(2) == 0 {
				r.Spread = []string{r.Name}[:rng.IntN(2)]
			}
			if !slices.ContainsFunc(rules, func(other Rule) bool { return r.CheckBeside(&other) != nil }) {
				rules, widths[r.Name] = append(rules, r), end-start
			}
		}
		index := NewIndex(rules)
		slices.SortStableFunc(rules, func(a, b Rule) int { return widths[b.Name] - widths[a.Name] })
		for _, key := range edges[:7] {
			var want Rule
			for _, r := range rules {
				if !r.Range.Contains([]byte(key)) {
					continue
				}
				if want.NoMerge = want.NoMerge || r.NoMerge; r.Peers != 0 {
					want.Peers = r.Peers
				}
				if r.Spread != nil {
					want.Spread = r.Spread
				}
			}
			first, end := index.Find(keys(key, key+"\x00"))
			want.Name, want.Range = index[first].Name, index[first].Range
			require.Equal(t, Index{want}, index[first:end], "seed %d, key %q", seed, key)
		}
	}
}

func TestBreaches(t *testing.T) {
	store := func(zone, disk string) map[string]string { return map[string]string{"zone": zone, "disk": disk} }
	judge := NewJudge([]Rule{
		{Name: "all", Spread: []string{"zone"}},
		{Name: "fast", Range: keys("f", "g"), Peers: 3, Require: Selector{"disk": {"ssd"}}, Leaders: Selector{"zone": {"a"}}},
	}, map[uint64]map[string]string{1: store("a", "ssd"), 2: store("a", "ssd"), 3: store("b", "ssd"), 4: store("c", "hdd"), 5: store("b", "ssd")})
	for _, c := range []struct {
		start, end string
		peers      []uint64
		want       Breach
	}{
		{"f", "g", []uint64{1, 2, 3}, 0},
		{"a", "f", []uint64{1, 2, 3}, Crowded},
		{"g", "", []uint64{4}, 0},
		{"f", "g", []uint64{1, 2}, TooFewPeers | Crowded},
		{"f", "g", []uint64{1, 3, 9}, TooFewPeers | WrongStore},
		{"f", "g", []uint64{3, 1, 2, 5}, TooManyPeers | WrongLeader},
		{"f", "g", []uint64{1, 3, 4}, WrongStore},
		{"e", "f0", []uint64{1, 3, 4}, Straddles},
	} {
		require.Equal(t, c.want, judge.Breaches(&region.Region{Range: keys(c.start, c.end), Leader: c.peers[0], Peers: c.peers}), c)
	}
}

func TestTheDefaultRuleYieldsToAnyOtherAndSortsBeforeUsualNames(t *testing.T) {
	for _, name := range []string{"-", ".", "0", "ALL", "_", "all", "!"} {
		require.Equal(t, 5, NewIndex([]Rule{{Name: name, Peers: 5}, {Name: DefaultName, Peers: 3}})[0].Peers, name)
		require.True(t, DefaultName < name || name == "!", name)
	}
}
