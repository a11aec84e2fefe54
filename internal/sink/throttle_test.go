package sink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAThrottledSinkSearchesFromTheLengthThatLastPassed(t *testing.T) {
	const full, passes = 1_000_000, 30_000
	turns := throttle{doubted: full}
	refusals := func() (count int) {
		for ; turns.limit(full) > passes; count++ {
			turns.refused(2, turns.limit(full))
		}
		require.Greater(t, turns.limit(full), passes/2)
		turns.taken(turns.limit(full))
		return count
	}
	refusals()
	for range 10 {
		require.LessOrEqual(t, refusals(), 3)
	}
}
