package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThePipelineGrowsWithDistanceAndNotWithQueues(t *testing.T) {
	after := func(w window) uint64 {
		return (&proposals{slowness: &slowness{windows: slices.Repeat([]window{w}, judgedWindows)}}).pipelineBytes()
	}
	const wait = 30 * time.Millisecond
	require.EqualValues(t, leastPipelineBytes, after(window{wait: wait, excess: wait}))
	require.Greater(t, after(window{wait: wait}), uint64(2<<20))
	require.Greater(t, after(window{disk: wait}), uint64(2<<20))
	require.EqualValues(t, maxPipelineBytes, after(window{wait: time.Hour}))
}
