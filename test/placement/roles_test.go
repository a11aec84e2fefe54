package placement

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func leadOverGRPC(c *harness.Rig) *harness.GroupLeader {
	const session = 7
	t, g := c.T, &harness.GroupLeader{Rig: c}
	conn, err := dial.GRPC(c.AwaitLeader().Addr, nil, security.Replica)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	maps := quarryv1.NewMapServiceClient(conn)
	_, err = maps.RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Session: session, Store: &quarryv1.Store{Id: 1, Address: "127.0.0.1:1", Labels: map[string]string{"zone": "1"}}})
	require.NoError(t, err)
	reports, err := maps.Report(t.Context())
	require.NoError(t, err)
	g.Send = func(short bool) {
		piece := &quarryv1.RegionReport{Seen: 1, Region: wire.RegionToProto(&region.Span{Region: g.R.Region}), Counter: g.R.Counter, Short: short}
		require.NoError(t, reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{piece}}}}))
		response, err := reports.Recv()
		require.NoError(t, err)
		require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, response.GetAnswers()[0].GetVerdict())
	}
	g.Read = func() []region.Region {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		found, lookupErr := maps.Lookup(ctx, &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Id{Id: 1}}}})
		page, scanErr := maps.Scan(ctx, &quarryv1.ScanRequest{})
		watch, err := maps.Watch(ctx, &quarryv1.WatchRequest{})
		require.NoError(t, errors.Join(lookupErr, scanErr, err))
		update, err := watch.Recv()
		require.NoError(t, err)
		return []region.Region{
			wire.RegionFromProto(found.GetSpans()[0].GetRegion()), wire.RegionFromProto(page.GetSpans()[0].GetRegion()), wire.RegionFromProto(update.GetRegions()[0]),
		}
	}
	var last *quarryv1.Order
	poll := func() []*quarryv1.Order {
		response, _ := quarryv1.NewStoreServiceClient(conn).ReportStore(t.Context(), &quarryv1.ReportStoreRequest{Store: 1, Session: session, TakesOrders: true, SwapsPeers: true})
		return response.GetOrders()
	}
	poll()
	g.Told = func() client.Step {
		require.Eventually(t, func() bool {
			orders := poll()
			if len(orders) == 0 || orders[0].GetId() == last.GetId() && orders[0].GetSerial() == last.GetSerial() {
				return false
			}
			last = orders[0]
			return true
		}, harness.Patience, 10*time.Millisecond)
		s := last.GetSteps()[last.GetStep()]
		return client.Step{Kind: client.StepKind(s.GetKind()), Store: s.GetStore(), Leaving: s.GetLeaving()}
	}
	return g
}

// start gives the region the peers 1 to 3, once the stores up to 6 take orders.
func start(g *harness.GroupLeader) {
	g.RunStores(2, 6)
	require.Eventually(g.T, func() bool {
		stores, err := g.Client.Stores(g.T.Context())
		return err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return !s.TakesOrders })
	}, harness.Patience, 10*time.Millisecond)
	g.R.Region = region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Bytes: 1 << 20}
	g.Become([]uint64{1, 2, 3}, nil, nil)
}

// awaitOrders waits until the list of pending orders says something, or with "" until it is empty.
func awaitOrders(g *harness.GroupLeader, detail string) {
	require.Eventually(g.T, func() bool {
		orders, err := g.Client.Orders(g.T.Context())
		return err == nil && (detail == "" && len(orders) == 0 || len(orders) == 1 && orders[0].Detail == detail)
	}, harness.Patience, 10*time.Millisecond, detail)
}

func overGoAndGRPC(t *testing.T, test func(*testing.T, *harness.GroupLeader)) {
	t.Parallel()
	for name, lead := range map[string]func(*harness.Rig) *harness.GroupLeader{"Go": (*harness.Rig).LeadInGo, "gRPC": leadOverGRPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := lead(harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}))
			start(g)
			test(t, g)
		})
	}
}

func TestAPeerIsAddedOnlyOnceItVotesAndHasCaughtUp(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *harness.GroupLeader) {
		add := client.Step{Kind: client.AddPeer, Store: 6}
		_, err := g.Client.AddOrder(t.Context(), client.Order{Region: g.R.Region, Steps: client.MoveSteps(&g.R.Region, []uint64{1, 2, 6}, 1)})
		require.NoError(t, err)
		require.Equal(t, add, g.Told())
		g.Become([]uint64{1, 2, 3}, []uint64{6}, []uint64{6})
		g.RequireShown("1,2,3,6(learner)")
		require.Equal(t, add, g.Told())

		g.Become([]uint64{1, 2, 3, 6}, nil, []uint64{6})
		g.RequireShown("1,2,3,6(lagging)")
		awaitOrders(g, "store 6 to catch up")
		g.Become([]uint64{1, 2, 3, 6}, nil, nil)
		g.RequireShown("1,2,3,6")
		require.Equal(t, client.Step{Kind: client.RemovePeer, Store: 3}, g.Told())
	})
}

func TestAHealthyPeerIsNotRemovedBesideOneThatIsWedged(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *harness.GroupLeader) {
		g.Become([]uint64{1, 2, 3}, nil, []uint64{3})
		harness.Fails(t, "store 3 is lagging, so only 1 of the peers [1 3]", g.Aimed("order", "remove-peer", "1", "2")...)
		harness.Fails(t, "store 3 is lagging, so it cannot lead", g.Aimed("order", "transfer", "1", "3")...)
		g.Become([]uint64{1, 2, 3}, nil, nil)
		g.Quarry("order", "remove-peer", "1", "2", "--no-wait")
		require.Equal(t, client.Step{Kind: client.RemovePeer, Store: 2}, g.Told())
	})
}

func TestAMoveIsOneSwapForStoresThatCan(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *harness.GroupLeader) {
		g.Quarry("order", "move", "1", "3", "6", "--no-wait")
		swap := client.Step{Kind: client.SwapPeer, Store: 6, Leaving: 3}
		require.Equal(t, swap, g.Told())
		g.Become([]uint64{1, 2, 3}, []uint64{6}, nil)
		require.Equal(t, swap, g.Told())
		require.Contains(t, g.Quarry("order", "list"), "swap-peer 6 for 3")
		g.Become([]uint64{1, 2, 6}, nil, nil)
		awaitOrders(g, "")
		require.Contains(t, g.Quarry("order", "list", "--ended"), "done")
	})
}

func TestADrainKeepsZonesApartOrIsRefused(t *testing.T) {
	t.Parallel()
	g := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}).LeadInGo()
	start(g)
	harness.Fails(t, `no store has the label "rack"`, g.Aimed("rebalance", "--spread", "zone,rack", "--drain", "3", "--apply")...)
	g.Quarry("store", "label", "4", "rack=1")
	// A store that has missed a report on a busy machine is given nothing.
	for spread, want := range map[string]string{"zone, rack": "6,1,2", "": "4,1,2"} {
		require.Eventually(t, func() bool {
			_, plan, _ := harness.Run(t, g.Aimed("rebalance", "--spread", spread, "--drain", "3", "--why", "1")...)
			return plan == "Region 1 is in the plan (drain), to end on the stores "+want+", led by 1.\n"
		}, harness.Patience, 100*time.Millisecond, "over %q", spread)
	}
}
