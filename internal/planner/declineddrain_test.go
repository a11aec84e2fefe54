package planner

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestTheSummaryNamesADrainThatStoresKeepDeclining(t *testing.T) {
	t.Parallel()
	l, options := lopsided(t), usual
	options.Limits, options.Range, options.Drain = Limits{StoreBytes: 1 << 30, PerSecond: 1e6}, region.Range{End: key(1)}, l.regions[0].Peers[:1]
	var last *applier
	for declines := range 5 {
		plan, err := makeAfter(t.Context(), l.client, options, last)
		require.NoError(t, err)
		named := slices.ContainsFunc(plan.summary(1).HeldUp, func(n client.RegionCount) bool { return strings.HasPrefix(n.Why, HoldsUpDrain) })
		require.Equal(t, declines >= 3, named, "after %d declines", declines)
		last = newApplier(l.client, plan, plan.Limits, plan.Limits.newPace())
		_, err = last.run(t.Context(), func(Outcome) {})
		require.NoError(t, err)
	}
}

// The draining store does not lead, so no handover comes before its move.
func TestADeclineCountsThoughItsOrderOutlastsThePlan(t *testing.T) {
	t.Parallel()
	l, options := lopsided(t), usual
	options.Limits, options.Range, options.Drain = Limits{StoreBytes: 1 << 30, PerSecond: 1e6}, region.Range{End: key(1)}, l.regions[0].Peers[1:]
	var last *applier
	followForARound := func() (named bool) {
		plan, err := makeAfter(t.Context(), l.client, options, last)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		last = newApplier(l.client, plan, plan.Limits, plan.Limits.newPace())
		_, _ = last.run(ctx, func(Outcome) { cancel() })
		return slices.ContainsFunc(plan.summary(1).HeldUp, func(n client.RegionCount) bool { return strings.HasPrefix(n.Why, HoldsUpDrain) })
	}
	for declines := range 4 {
		func() {
			l.reading.Lock()
			defer l.reading.Unlock()
			for range 3 {
				require.Equal(t, declines >= 3, followForARound(), "after %d declines", declines)
			}
		}()
		pending, err := l.client.Orders(t.Context())
		require.NoError(t, err)
		for _, o := range pending {
			_, err = l.client.AwaitOrder(t.Context(), o.ID)
			require.NoError(t, err)
		}
	}
}
