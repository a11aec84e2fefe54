package sizeindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// cutAt gives the tree a region between each two borders, and one before and after them.
func (r *rig) cutAt(borders []string, bytesOf func(i int) uint64) (reports []region.Report) {
	var start []byte
	for i, end := range append(borders, "") {
		held := region.Region{ID: uint64(i + 1), Range: region.Range{Start: start, End: []byte(end)}, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}
		held.Bytes = bytesOf(i)
		held.Keys = held.Bytes
		reports, start = append(reports, region.Report{Region: held}), []byte(end)
	}
	r.apply(reports...)
	r.build()
	return reports
}

func (r *rig) tenants(rules []placement.Rule, overQuota bool) (all []placement.Usage, unassigned uint64, pages int) {
	for keys := everything; pages == 0 || keys.Start != nil; pages++ {
		page, err := r.Tenants(r.Context(), keys, rules, overQuota)
		require.NoError(r, err)
		all, unassigned, keys.Start = append(all, page.Tenants...), unassigned+page.Unassigned, page.Next
	}
	return all, unassigned, pages
}

func prefix(text string) region.Range { return keymap.Prefix([]byte(text)) }

func naiveUsage(reports []region.Report, keys region.Range, rule placement.Rule) placement.Usage {
	u := placement.Usage{Range: keys, Rule: rule.Name, MaxBytes: rule.MaxBytes, Exact: true, Position: 1}
	for _, r := range reports {
		if keys.Covers(r.Range) {
			u.Bytes, u.Keys, u.Regions = u.Bytes+r.Bytes, u.Keys+r.Keys, u.Regions+1
		} else if keys.Overlaps(r.Range) && r.Bytes > 0 {
			u.Exact = false
		}
	}
	return u
}

func TestTenantsAreListedAsAWalkOverAllRegionsFindsThem(t *testing.T) {
	for seed := range uint64(60) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 1))
		borders := []string{"t/", "t0"}
		for name := 'a'; name <= 'z'; name++ {
			for _, rest := range []string{"", "/", "/", "/k", "/m/x", "0", "0"} {
				if rng.IntN(2) == 0 {
					borders = append(borders, fmt.Sprintf("t/%c%s", name, rest))
				}
			}
		}
		reports := r.cutAt(slices.Compact(slices.Sorted(slices.Values(borders))), func(int) uint64 { return rng.Uint64N(2) * rng.Uint64N(10) })
		wide := placement.Rule{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/"), MaxBytes: 1 + rng.Uint64N(12)}
		own := placement.Rule{Name: "m", Range: prefix("t/m/"), MaxBytes: 1 + rng.Uint64N(12)}

		var want []placement.Usage
		rest := naiveUsage(reports, wide.Range, wide).Bytes
		for name := 'a'; name <= 'z'; name++ {
			rule := map[bool]placement.Rule{false: wide, true: own}[name == 'm']
			if u := naiveUsage(reports, prefix(fmt.Sprintf("t/%c/", name)), rule); u.Bytes > 0 || name == 'm' {
				want, rest = append(want, u), rest-u.Bytes
			}
		}
		got, unassigned, _ := r.tenants([]placement.Rule{wide, own}, false)
		require.Equal(t, want, got, "seed %d", seed)
		require.Equal(t, rest, unassigned, "seed %d", seed)

		got, _, _ = r.tenants([]placement.Rule{wide, own}, true)
		require.ElementsMatch(t, slices.DeleteFunc(want, func(u placement.Usage) bool { return u.Bytes <= u.MaxBytes }), got, "seed %d", seed)
	}
}

func manyTenants(r *rig, count int) []placement.Rule {
	var borders []string
	for i := range count {
		borders = append(borders, fmt.Sprintf("t/%05d/", i), fmt.Sprintf("t/%05d0", i))
	}
	r.cutAt(borders, func(i int) uint64 { return uint64(i % 2 * i) })
	return []placement.Rule{{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/"), MaxBytes: uint64(2*count - 4)}}
}

func TestALongListOfTenantsComesInPages(t *testing.T) {
	r := newRig(t)
	rules := manyTenants(r, pageTenants+10)
	all, unassigned, pages := r.tenants(rules, false)
	require.Equal(t, []int{pageTenants + 10, 2}, []int{len(all), pages})
	require.Zero(t, unassigned)
	for i, u := range all {
		require.True(t, u.Exact && u.Bytes == uint64(2*i+1) && bytes.Equal(u.Range.Start, fmt.Appendf(nil, "t/%05d/", i)), u)
	}
	over, _, _ := r.tenants(rules, true)
	require.Equal(t, all[len(all)-2:], over)
}

func TestAPieceThatKeepsTheSizeOfTheWholePutsNoTenantOverItsQuota(t *testing.T) {
	r := newRig(t)
	r.tree.Upgrade(regiontree.NewestRules)
	whole := r.cutAt([]string{"t/", "t/b0"}, func(int) uint64 { return 100 })[1]
	whole.Epoch.Version, whole.Unmeasured = 2, true
	pieces := []region.Report{whole, whole}
	pieces[0].ID, pieces[0].Range.End, pieces[1].Range.Start = 9, []byte("t/b/"), []byte("t/b/")
	r.apply(pieces[1], pieces[0])
	r.build()
	rules := []placement.Rule{{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/"), MaxBytes: 50}}
	size, err := r.Size(t.Context(), 0, prefix("t/b/"))
	require.NoError(t, err)
	require.EqualValues(t, 100, size.InsideBytes)
	over, _, _ := r.tenants(rules, true)
	require.Empty(t, over)

	pieces[1].Unmeasured, pieces[1].Bytes, pieces[1].Counter = false, 60, 1
	r.apply(pieces[1])
	r.build()
	over, _, _ = r.tenants(rules, true)
	require.Len(t, over, 1)
}

func TestAnUnmeasuredRegionAnywhereInATenantLeavesALowerBound(t *testing.T) {
	for unmeasured, want := range map[[2]int]uint64{{1, 2}: 400, {3, 4}: 400, {2, 5}: 200, {1, 6}: 0} {
		r := newRig(t)
		r.tree.Upgrade(regiontree.NewestRules)
		reports := r.cutAt([]string{"t/a/", "t/a/1", "t/a/2", "t/a/3", "t/a/4", "t/a0"}, func(i int) uint64 { return uint64(min(i%6, 1) * 100) })
		for _, report := range reports[unmeasured[0]:unmeasured[1]] {
			report.Epoch.Version, report.Unmeasured = 2, true
			r.apply(report)
		}
		r.build()
		r.Audit()
		all, _, _ := r.tenants([]placement.Rule{{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/")}}, false)
		require.Len(t, all, 1)
		require.Equal(t, []any{want, false}, []any{all[0].Bytes, all[0].Exact})
		size, err := r.Size(t.Context(), 0, everything)
		require.NoError(t, err)
		require.False(t, size.HasGaps)
	}
}

func TestATenantIsOverItsQuotaHoweverManyOfItsRegionsAreUnmeasured(t *testing.T) {
	const count = pageTenants + 10
	r := newRig(t)
	r.tree.Upgrade(regiontree.NewestRules)
	borders := []string{"t/a/"}
	for i := range count {
		borders = append(borders, fmt.Sprintf("t/a/%05d", i))
	}
	reports := r.cutAt(append(borders, "t/a0"), func(int) uint64 { return 100 })
	// Those on either side of the tenant are unmeasured too.
	unmeasured := slices.Delete(reports, 1000, 1002)
	for i := range unmeasured {
		unmeasured[i].Epoch.Version, unmeasured[i].Unmeasured = 2, true
	}
	r.apply(unmeasured...)
	r.build()
	r.auditPass()
	over, unassigned, _ := r.tenants([]placement.Rule{{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/"), MaxBytes: 150}}, true)
	require.Len(t, over, 1)
	require.Equal(t, []any{uint64(200), uint64(2), false, uint64(0)}, []any{over[0].Bytes, over[0].Regions, over[0].Exact, unassigned})
}

func TestARegionThatOnlyABackupTellsOfIsAGapUntilItIsReported(t *testing.T) {
	r := newRig(t)
	r.tree.Upgrade(regiontree.NewestRules)
	reports := r.cutAt([]string{"t/a/", "t/a/1", "t/a0"}, func(int) uint64 { return 100 })
	require.Zero(t, r.tree.Unconfirm(0))
	r.apply()
	r.build()
	keys := prefix("t/a/")
	for confirmed := range 3 {
		r.auditPass()
		size, err := r.Size(t.Context(), 0, keys)
		require.NoError(t, err)
		require.Equal(t, []any{uint64(200), confirmed < 2}, []any{size.Bytes, size.HasGaps})
		parts, _, err := r.Cut(t.Context(), 0, keys, 2)
		require.NoError(t, err)
		require.Equal(t, []bool{confirmed < 1, confirmed < 2}, []bool{parts[0].HasGaps, parts[1].HasGaps})
		totals, _, err := r.StoreTotals(t.Context(), 0)
		require.NoError(t, err)
		require.EqualValues(t, len(reports)-confirmed, totals[0].UnconfirmedRegions)
		tenants, _, _ := r.tenants([]placement.Rule{{Name: "all", Range: prefix("t/"), SplitAfter: []byte("/")}}, false)
		require.Equal(t, []any{uint64(100 * confirmed), confirmed == 2}, []any{tenants[0].Bytes, tenants[0].Exact})

		next := reports[1+confirmed]
		next.Counter++
		r.apply(next)
		r.Step()
	}
}
