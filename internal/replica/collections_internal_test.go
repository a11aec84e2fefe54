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

func TestACrowdsHeapIsNotCollectedAsOftenAsOneOfTombstones(t *testing.T) {
	const mib = 1 << 20
	require.True(t, isBulk(490*mib, 40*mib, 2*mib), "tombstones, beside 600 stores")
	require.False(t, isBulk(490*mib, 150*mib, 30*mib), "buffers, beside 29,000 goroutines")
}
