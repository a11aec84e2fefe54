package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func TestAfterACopyIsDeclinedThePlannerTriesAnotherStore(t *testing.T) {
	t.Parallel()
	l, options := lopsided(t), usual
	options.Limits, options.Range, options.Drain = Limits{StoreBytes: 1 << 30, PerSecond: 1e6}, region.Range{End: key(1)}, l.regions[0].Peers[:1]
	var last *applier
	tried := map[uint64]bool{}
	for range 3 {
		plan, err := makeAfter(t.Context(), l.client, options, last)
		require.NoError(t, err)
		last, tried[plan.Moves[0].To] = newApplier(l.client, plan, plan.Limits, plan.Limits.newPace()), true
		outcome, err := last.run(t.Context(), func(Outcome) {})
		require.NoError(t, err)
		require.EqualValues(t, 1, outcome.Declined)
	}
	require.Len(t, tried, 3)
}
