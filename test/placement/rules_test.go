package placement

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// obeyAtOnce carries out steps for stores that have no data.
func obeyAtOnce(c *harness.Rig, reporter *client.Reporter) func(context.Context, client.Order) error {
	return func(_ context.Context, o client.Order) error {
		pieces, step := []region.Report{{Region: o.Region.Clone()}}, o.Step()
		switch r := &pieces[0]; step.Kind {
		case client.AddPeer:
			r.Peers, r.Epoch.ConfVer = append(r.Peers, step.Store), r.Epoch.ConfVer+1
		case client.RemovePeer:
			r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == step.Store }), r.Epoch.ConfVer+1
		case client.TransferLeader:
			r.Leader, r.Term = step.Store, r.Term+1
		case client.Split:
			r.Epoch.Version, r.Bytes = r.Epoch.Version+1, r.Bytes/uint64(len(step.Keys)+1)
		default:
			c.T.Errorf("region %d is told to %v", r.ID, step.Kind)
		}
		for i, key := range step.Keys {
			pieces = append(pieces, pieces[i])
			pieces[i].Range.End, pieces[i+1].Range.Start, pieces[i+1].ID = key, key, o.ID*1000+uint64(i)
		}
		return reporter.Announce(pieces, 0)
	}
}

// startZones has nine stores in three zones, of which the last six have SSDs. One region of all keys is on the first three.
func startZones(t *testing.T, config localcluster.Config) *harness.Rig {
	c := harness.StartCluster(t, config)
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	t.Cleanup(reporter.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range uint64(9) {
		labels := map[string]string{"zone": "abc"[i%3:][:1], "disk": []string{"hdd", "ssd", "ssd"}[i/3]}
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: i + 1, Address: "127.0.0.1:1", Labels: labels}))
		running.Go(func() {
			_ = c.Client.RunStore(t.Context(), client.StoreConfig{ID: i + 1, Obey: obeyAtOnce(c, reporter)})
		})
	}
	whole := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}, Bytes: 900 << 20}
	require.NoError(t, reporter.Announce([]region.Report{{Region: whole}}, 0))
	require.Eventually(t, func() bool {
		_, lookupErr := c.Client.RegionByID(t.Context(), 1)
		stores, err := c.Client.Stores(t.Context())
		return lookupErr == nil && err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return !s.TakesOrders })
	}, harness.Patience, 10*time.Millisecond)
	return c
}

// startHeartbeats has the leaders repeat what the map says of their regions.
func startHeartbeats(c *harness.Rig) {
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	c.T.Cleanup(reporter.Close)
	harness.InBackground(c.T, 200*time.Millisecond, func(ctx context.Context) {
		for span, err := range c.Client.Scan(ctx, region.Range{}, region.Filter{}) {
			if err == nil {
				_ = reporter.Heartbeat(&region.Report{Region: span.Clone()}, 0)
			}
		}
	})
}

func awaitRulesMet(c *harness.Rig) {
	c.T.Helper()
	c.RepeatUntil("rule list", func(printed string) bool { return !strings.Contains(printed, "unmet") })
}

func TestAStandbyMeetsTheRulesThatAFrozenPlannerNeverSaw(t *testing.T) {
	t.Parallel()
	c := startZones(t, localcluster.Config{Replicas: 1, TLS: true})
	start := func() *localcluster.Process {
		p, err := c.StartPlanner()
		require.NoError(t, err)
		c.RepeatUntil("planner", func(printed string) bool { return strings.Contains(printed, fmt.Sprintln("process", p.PID())) })
		return p
	}
	peersOf := func(key string) []uint64 {
		span, err := c.Client.Locate(t.Context(), []byte(key))
		require.NoError(t, err)
		return span.Peers
	}
	c.Typed("planner set --merge-below 0")
	c.Typed("rule set default --all --peers 3 --spread zone")
	harness.Fails(t, "only 6 may hold one", c.Aimed("rule", "set", "acme", "--prefix=acme/", "--peers=7", "--require=disk=ssd")...)
	harness.Fails(t, "or else --all", c.Aimed("rule", "set", "acme", "--peers=1")...)
	first, second := start(), start()

	first.Pause()
	c.Typed("rule set acme --prefix acme/ --peers 5 --require disk=ssd --leaders zone=b")
	awaitRulesMet(c)
	require.Subset(t, []uint64{4, 5, 6, 7, 8, 9}, peersOf("acme/1"))

	first.Resume()
	second.Stop()
	c.Typed("rule set cold --prefix cold/ --require disk=hdd --leaders zone=c")
	awaitRulesMet(c)
	require.ElementsMatch(t, []uint64{1, 2, 3}, peersOf("cold/1"))
	require.GreaterOrEqual(t, len(peersOf("acme/1")), 5)
}

func TestARangeIsScatteredAndAStoreCordonedWithNoPlanner(t *testing.T) {
	t.Parallel()
	c := startZones(t, localcluster.Config{Replicas: 1})
	// A store that has missed a report is given nothing, so a stall can call for another run.
	c.RepeatUntil("scatter --prefix import/ --pieces 18 --alphabet 0123456789", func(printed string) bool {
		require.Contains(t, printed, "in 18 regions")
		var held [9]int
		for span, err := range c.Client.Scan(t.Context(), region.Range{Start: []byte("import/"), End: []byte("import0")}, region.Filter{}) {
			require.NoError(t, err)
			for _, peer := range span.Peers {
				held[peer-1]++
			}
		}
		return slices.Min(held[:]) == 6
	})
	require.Contains(t, c.Typed("scan"), "import/055")

	startHeartbeats(c)
	harness.Fails(t, "--trust-map", c.Aimed("store", "cordon", "1")...)
	c.Typed("store cordon 1 --trust-map")
	totals, _, err := c.Client.StoreTotals(t.Context())
	require.NoError(t, err)
	require.Zero(t, totals[0].LeaderRegions)
	require.EqualValues(t, 6+2, totals[0].PeerRegions)
	harness.Fails(t, "store 1 is cordoned", c.Aimed("order", "transfer", "1", "1")...)
	harness.Fails(t, "not ready to be stopped", c.Aimed("store", "cordon", "2", "--wait=6s", "--trust-map")...)
	c.Typed("store uncordon 1")
	c.Typed("store cordon 2 --trust-map")

	c.Typed("planner set --rate 7 --silence 1d")
	c.Typed("planner set --split-above 2GiB")
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.Quarry("backup", backup)
	c.Lose()
	harness.Succeeds(t, "restore", backup, harness.Vouched(), "--data", harness.FirstReplica(dir))
	restored := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1})
	require.Regexp(t, `--silence 24h0m0s .* "2.0 GiB" .* --rate 7 `, restored.Typed("planner"))
	require.Contains(t, restored.Typed("rule list"), "scattered; for 23h")
	require.Regexp(t, `\n2 +\w+,cordoned`, restored.Typed("stores"))
	require.Contains(t, restored.Typed("planner set --reset"), "--rate 200 ")
}

func TestAScatterEndsBesideAPlannerThatSpreadsOtherwise(t *testing.T) {
	t.Parallel()
	c := startZones(t, localcluster.Config{Replicas: 1})
	// By racks, every region needs stores 1 and 2.
	for store := 1; store <= 9; store++ {
		require.NoError(t, c.Client.SetStoreLabels(t.Context(), uint64(store), map[string]string{"rack": strconv.Itoa(min(store, 3))}))
	}
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running", "--spread=rack")...)...)
	c.RepeatUntil("planner", func(printed string) bool { return strings.Contains(printed, "Active:") })
	require.Contains(t, c.Typed("scatter --prefix import/ --pieces 9 --wait "+harness.Patience.String()), "in 9 regions")
}
