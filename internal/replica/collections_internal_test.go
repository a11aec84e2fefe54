package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeMapSpacesCollectionsOut(t *testing.T) {
	const mib = 1 << 20
	require.Equal(t, usualGCPercent, gcPercentFor(0, 0))
	require.Equal(t, usualGCPercent, gcPercentFor(320*mib, 120*mib), "the rated load")
	require.Equal(t, 250, gcPercentFor(3200*mib, 240*mib), "ten times that")
	require.Equal(t, crowdedGCPercent, gcPercentFor(3200*mib, 1000*mib), "a heap that an overload has filled")
	require.Equal(t, crowdedGCPercent, gcPercentFor(500*mib, 500*mib), "a crowd")
	require.Equal(t, 150, gcPercentFor(3200*mib, 400*mib), "a crowd beside a large map")
}

func TestOnlyACrowdedLeaderStartsItsCollectionsAndLongBeforeTheGoal(t *testing.T) {
	const mib = 1 << 20
	for name, test := range map[string]struct {
		heap
		leads   bool
		percent int
		due     bool
	}{
		"the rated load":         {heap{120 * mib, 30 * mib, 119 * mib, 1500}, true, usualGCPercent, false},
		"tombstones":             {heap{500 * mib, 40 * mib, 120 * mib, 1500}, true, bulkGCPercent, false},
		"a crowded follower":     {heap{500 * mib, 150 * mib, 290 * mib, 29_000}, false, crowdedGCPercent, false},
		"a crowded leader":       {heap{500 * mib, 150 * mib, 230 * mib, 29_000}, true, 180, false},
		"with most of its share": {heap{500 * mib, 150 * mib, 250 * mib, 29_000}, true, 180, true},
	} {
		percent, due := test.plan(320*mib, test.leads)
		require.Equal(t, test.percent, percent, name)
		require.Equal(t, test.due, due, name)
	}
}
