package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// amongTenants has a region of so many bytes between each two borders.
func amongTenants(t *testing.T, bytes []uint64, borders ...string) *world {
	w := newWorld(t, 1, 0, 0)
	w.stores[0].FindsTenants = true
	w.rules = []placement.Rule{{Range: keymap.Prefix([]byte("t/")), SplitAfter: []byte("/")}}
	for i, size := range bytes {
		w.put(size, 1)
		w.regions[i].Range = region.Range{Start: []byte(borders[i]), End: []byte(borders[i+1])}
	}
	return w
}

func TestARegionIsSplitOnceItHasKeysAndIsNotOneTenants(t *testing.T) {
	w := amongTenants(t, []uint64{0, 5, 5, 0}, "t/", "t/a/", "t/a0", "t/c/", "t0")
	moves := w.plan(usual).Moves
	require.Len(t, moves, 1)
	step := moves[0].order(&w.regions[2], nil, newRoster(w.stores)).Steps[0]
	require.EqualValues(t, 3, moves[0].Region)
	require.Equal(t, placement.Tenants{Prefix: []byte("t/"), Separator: []byte("/")}, step.Tenants)

	w.stores[0].FindsTenants = false
	l := w.layout()
	l.saved.Rules = w.rules
	plan, err := l.plan(usual)
	require.NoError(t, err)
	require.Empty(t, plan.Moves)
	require.Equal(t, []Blocked{{keysUnknown, 1, 3}}, plan.Blocked)
}

func TestARegionOfKeysThatNameNoTenantIsStillSplitBySize(t *testing.T) {
	w, options := amongTenants(t, []uint64{100}, "t/", "t0"), usual
	options.SplitAbove = 10
	l := w.layout()
	l.pauses = pauses{}
	for range 10 {
		l.pauses.begin(&w.plan(options).Moves[0])
	}
	plan, err := l.plan(options)
	require.NoError(t, err)
	require.Equal(t, Split, plan.Moves[0].Purpose)
}

func TestNoMergeJoinsATenantsKeysWithOthers(t *testing.T) {
	for _, c := range []struct {
		bytes   []uint64
		borders []string
		merges  bool
	}{
		{[]uint64{1, 1}, []string{"t/a/", "t/a/m", "t/a0"}, true},
		{[]uint64{0, 0}, []string{"t/a/", "t/a0", "t/b/"}, true},
		{[]uint64{1, 0}, []string{"t/a/", "t/a0", "t/b/"}, false},
		{[]uint64{0, 1}, []string{"t/a0", "t/b/", "t/b0"}, false},
		{[]uint64{0, 1}, []string{"t/a0", "t/b/m", "t/b0"}, false},
	} {
		w, options := amongTenants(t, c.bytes, c.borders...), usual
		w.put(1<<40, 1)
		w.regions[2].Range = region.Range{Start: []byte("u")}
		options.MergeBelow = 16 << 20
		require.Equal(t, c.merges, len(w.plan(options).Moves) > 0, c)
	}
}
