package rebalance

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestOnlyAConfirmedGiveUpMakesKeysAnew(t *testing.T) {
	givenUp := client.Store{ID: 2, Removed: true, GivenUp: true, Unaccounted: true}
	doubted, accounted := givenUp, givenUp
	doubted.GiveUpUnconfirmed, accounted.Unaccounted = true, false
	gap := func(floor uint64) func(*layout) {
		return func(l *layout) { l.gaps = []region.Span{{Region: region.Region{Epoch: region.Epoch{Version: floor}}}} }
	}
	ledBy := func(unconfirmed bool, peers ...uint64) func(*layout) {
		return func(l *layout) {
			l.add(&region.Region{ID: 1, Leader: peers[0], Peers: peers}, true)
			l.regions[0].unconfirmed = unconfirmed
		}
	}
	for name, row := range map[string]struct {
		lost      client.Store
		otherDown bool
		has       func(*layout)
		moves     int
		obstacle  Obstacle
	}{
		"a gap":                            {lost: givenUp, has: gap(0), moves: 1},
		"what is left of a region":         {lost: accounted, has: gap(3), moves: 1},
		"keys that were never used":        {lost: accounted, has: gap(0)},
		"a gap, after an old give-up":      {lost: doubted, has: gap(0), obstacle: unreported},
		"a gap, while a store is down":     {lost: givenUp, otherDown: true, has: gap(0), obstacle: keeperDown},
		"a restored region":                {lost: doubted, has: ledBy(true, 2), obstacle: unreported},
		"one that its store no longer has": {lost: givenUp, has: ledBy(true, 1), moves: 1},
		"one that was moving":              {lost: accounted, has: ledBy(false, 2, 1), moves: 1},
		"one whose other peer is down":     {lost: accounted, otherDown: true, has: ledBy(false, 2, 3), obstacle: leaderDown},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLayout([]client.Store{{ID: 1, TakesOrders: true}, row.lost, {ID: 3, TakesOrders: true, Down: row.otherDown}}, nil)
			row.has(l)
			plan, err := l.plan(usual)
			require.NoError(t, err)
			require.Len(t, plan.Moves, row.moves)
			for _, m := range plan.Moves {
				require.Equal(t, Recreate, m.Purpose)
			}
			require.Equal(t, row.obstacle, append(plan.Blocked, Blocked{})[0].Obstacle)
		})
	}
}

func TestAGapThatWasGivenUpIsFilled(t *testing.T) {
	t.Parallel()
	l := &live{Cluster: replicatest.Start(t, 1)}
	ctx, c := t.Context(), l.Client()
	l.client = c
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id, kept := range map[uint64][]region.Region{1: nil, 2: {{}}} {
		require.NoError(t, c.RegisterStore(ctx, client.Store{ID: id, Address: "127.0.0.1:1"}))
		running.Go(func() {
			_ = c.RunStore(ctx, client.StoreConfig{
				ID:       id,
				RollCall: func(context.Context, uint64) ([]region.Region, error) { return kept, nil },
				Obey: func(_ context.Context, o client.Order) error {
					o.Region.Epoch.Version, o.Region.Leader, o.Region.Peers = o.Region.Epoch.Version+1, id, []uint64{id}
					return l.announce(o.Region)
				},
			})
		})
	}
	_, _, err := c.ResetRange(ctx, region.Range{})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stores, err := c.AllStores(ctx)
		return err == nil && client.MapIsWhole(stores)
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, c.DrainStore(ctx, 2))
	require.ErrorContains(t, c.RemoveStore(ctx, 2), "--give-up-keys")
	require.NoError(t, c.GiveUpStore(ctx, 2))

	plan, err := Make(ctx, c, usual)
	require.NoError(t, err)
	outcome, err := Apply(ctx, c, plan, Limits{PerSecond: 100}, func(Outcome) {})
	require.NoError(t, err)
	require.Equal(t, Outcome{Moved: 1}, outcome)
	span, err := c.Locate(ctx, []byte("k"))
	require.NoError(t, err)
	require.EqualValues(t, 1, span.Leader)
}
