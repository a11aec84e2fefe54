package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func startPlanner(c *harness.Rig, flags ...string) {
	harness.StartProgram(c.T, append([]string{"quarry"}, c.Aimed(append([]string{"rebalance", "--apply", "--keep-running"}, flags...)...)...)...)
}

// announceWhole covers every key with one region for each list of peers. The last of each list's first three leads.
func announceWhole(c *harness.Rig, reporter *client.Reporter, peers ...[]uint64) {
	for i, stores := range peers {
		r := region.Region{ID: uint64(i + 1), Epoch: region.Epoch{Version: 1}, Leader: stores[min(len(stores), 3)-1], Peers: stores, Bytes: 1 << 26}
		if i > 0 {
			r.Range.Start = []byte{byte(i)}
		}
		if i+1 < len(peers) {
			r.Range.End = []byte{byte(i + 1)}
		}
		require.NoError(c.T, reporter.Announce([]region.Report{{Region: r}}, 0))
	}
	awaitMap(c, func(span region.Span) bool { return !span.IsGap() })
}

func awaitMap(c *harness.Rig, wanted func(region.Span) bool) {
	c.T.Helper()
	require.True(c.T, harness.Within(harness.Patience, func() bool {
		return !slices.ContainsFunc(harness.WholeMap(c.T, c.Client), func(span region.Span) bool { return !wanted(span) })
	}), "%v", harness.WholeMap(c.T, c.Client))
}

func savedRules(c *harness.Rig) []placement.Rule {
	saved, err := c.Client.Placement(c.T.Context())
	require.NoError(c.T, err)
	return saved.Rules
}

func TestADrainFinishesThoughAnOrderLeftAnExtraPeer(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	announceWhole(c, startObedientStores(c, 4), []uint64{1, 2, 3, 4}, []uint64{1, 2, 3}, []uint64{1, 2, 3})
	for id := range uint64(4) {
		c.AwaitStore(id+1, func(s client.Store) bool { return s.TakesOrders })
	}
	require.Contains(t, c.Typed("rebalance"), "Each is to have 3 peers.")
	require.Empty(t, savedRules(c), "a plan that is only shown saves nothing")
	c.Typed("store drain 1")
	startPlanner(c)
	awaitMap(c, func(span region.Span) bool {
		return slices.Equal(slices.Sorted(slices.Values(span.Peers)), []uint64{2, 3, 4})
	})
	require.Equal(t, []placement.Rule{{Name: placement.DefaultName, Peers: 3}}, savedRules(c))

	c.Typed("rule set all --all --peers 2")
	awaitMap(c, func(span region.Span) bool { return len(span.Peers) == 2 })
	c.Refuses("quarry rule set", "rebalance", "--apply", "--peers=1", "--prefix=a")
}

// The spare in store 1's rack has no room, and only the planner has been told to spread over racks.
func TestADrainThatThePlannersOwnSpreadWouldHoldUpIsRefused(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, rack := range []string{"a", "b", "a", "b"} {
		id, room := uint64(i+1), []uint64{1 << 30, 1 << 30, 4 << 20, 1 << 30}[i]
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: id, Address: fmt.Sprint("127.0.0.1:", id), Labels: map[string]string{"rack": rack}}))
		running.Go(func() {
			_ = c.Client.RunStore(t.Context(), client.StoreConfig{
				ID: id, Capacity: func() (uint64, uint64, error) { return room, room, nil },
				Obey: func(context.Context, client.Order) error { return errors.New("it moves nothing") },
			})
		})
		c.AwaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	}
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	announceWhole(c, reporter, []uint64{2, 1})
	c.Typed("rule set default --all --peers 2")
	startPlanner(c, "--spread=rack")
	require.Eventually(t, func() bool { return len(savedRules(c)) == 2 }, harness.Patience, 50*time.Millisecond)
	c.Refuses("full could keep its peers apart", "store", "drain", "1")
}

// Store 3 is back for a moment whenever it has come to count as down, and its peer never catches up.
func TestAPeerOnAStoreThatKeepsCrashingIsReplaced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	reporter, obey := startObedientStores(c, 2), func(context.Context, client.Order) error { return errors.New("it leads nothing") }
	harness.InBackground(t, 100*time.Millisecond, func(ctx context.Context) {
		_ = c.Client.RegisterStore(ctx, client.Store{ID: 4, Address: "127.0.0.1:1"})
		_ = c.Client.RunStore(ctx, client.StoreConfig{ID: 4, Obey: obey})
	})
	runBriefly := func() {
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 3, Address: "127.0.0.1:1"}))
		crash := harness.InBackground(t, time.Millisecond, func(ctx context.Context) { _ = c.Client.RunStore(ctx, client.StoreConfig{ID: 3, Obey: obey}) })
		c.AwaitStore(3, func(s client.Store) bool { return s.TakesOrders && s.Silent < time.Second })
		crash()
	}
	runBriefly()
	r := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}, Roles: &region.Roles{Lagging: []uint64{3}}, Bytes: 1 << 26}
	require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
	startPlanner(c, "--silence=36s")
	require.True(t, harness.Within(2*harness.Patience, func() bool {
		stores, _ := c.Client.Stores(t.Context())
		if slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == 3 && s.Silent > 33*time.Second }) {
			runBriefly()
		}
		orders, _ := c.Client.Orders(t.Context())
		span, err := c.Client.RegionByID(t.Context(), 1)
		return len(orders) > 0 || err == nil && span.Names(4)
	}))
}
