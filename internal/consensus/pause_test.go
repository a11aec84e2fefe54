package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallEntriesAreSpreadOverASlowCommit(t *testing.T) {
	for _, commit := range []time.Duration{4 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond} {
		var uncommitted []time.Duration
		for now := time.Duration(0); now < time.Second; {
			uncommitted = slices.DeleteFunc(uncommitted, func(at time.Duration) bool { return at+commit <= now })
			require.Less(t, len(uncommitted), Config{}.withDefaults().PipelineDepth)
			pause := pauseAfter(100, len(uncommitted))
			require.GreaterOrEqual(t, pause, proposeInterval)
			require.Less(t, pause, commit/2)
			uncommitted, now = append(uncommitted, now), now+pause
		}
	}
}

func TestACommitAcrossANetworkLengthensNoPause(t *testing.T) {
	const commit = 4 * time.Millisecond
	for ahead := range int(commit/proposeInterval) + 1 {
		require.Equal(t, proposeInterval, pauseAfter(100, ahead))
	}
}
