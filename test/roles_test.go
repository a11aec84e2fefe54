package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
)

// groupLeader is store 1, which leads region 1. The test plays its Raft group.
type groupLeader struct {
	*cluster
	r region.Report
	// send reports the region, read returns it as a lookup, a scan and a watch do, and told returns the store's next new step.
	send func(short bool)
	read func() []region.Region
	told func() client.Step
}

// runStores registers stores that can swap peers, in the zones 1, 2, 0, 1 and so on, and passes on their orders.
func (c *cluster) runStores(first, last uint64) <-chan client.Order {
	orders := make(chan client.Order, 64)
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	for id := first; id <= last; id++ {
		require.NoError(c.t, c.Client.RegisterStore(c.t.Context(), client.Store{ID: id, Address: "127.0.0.1:1", Labels: map[string]string{"zone": fmt.Sprint(id % 3)}}))
		running.Go(func() {
			_ = c.Client.RunStore(c.t.Context(), client.StoreConfig{ID: id, SwapsPeers: true, Obey: func(_ context.Context, o client.Order) error {
				orders <- o
				return nil
			}})
		})
	}
	return orders
}

// leadInGo sends through the Go client.
func (c *cluster) leadInGo() *groupLeader {
	t, g, orders := c.t, &groupLeader{cluster: c}, c.runStores(1, 1)
	verdicts := make(chan client.Answer, 1)
	reporter := c.Client.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0] }})
	t.Cleanup(reporter.Close)
	g.send = func(short bool) {
		if short {
			require.NoError(t, reporter.Heartbeat(&g.r, 0))
		} else {
			require.NoError(t, reporter.Announce([]region.Report{g.r}, 0))
		}
		require.NoError(t, (<-verdicts).Err)
	}
	g.read = func() []region.Region {
		span, err := c.Client.Locate(t.Context(), nil)
		require.NoError(t, err)
		page, err := c.Client.ScanPage(t.Context(), region.Range{}, region.Filter{}, 1)
		require.NoError(t, err)
		views := []region.Region{span.Region, page.Spans[0].Region}
		require.ErrorIs(t, c.Client.WatchMap(t.Context(), client.MapWatch{}, func(update client.MapUpdate) error {
			views = append(views, update.Regions[0])
			return errors.ErrUnsupported
		}), errors.ErrUnsupported)
		return views
	}
	g.told = func() client.Step {
		select {
		case o := <-orders:
			return o.Step()
		case <-time.After(patience):
			require.FailNow(t, "the store was told nothing")
			return client.Step{}
		}
	}
	return g
}

func (c *cluster) leadOverGRPC() *groupLeader {
	const session = 7
	t, g := c.t, &groupLeader{cluster: c}
	conn, err := dial.GRPC(c.leader().Addr, nil, security.Replica)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	maps := quarryv1.NewMapServiceClient(conn)
	_, err = maps.RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Session: session, Store: &quarryv1.Store{Id: 1, Address: "127.0.0.1:1", Labels: map[string]string{"zone": "1"}}})
	require.NoError(t, err)
	reports, err := maps.Report(t.Context())
	require.NoError(t, err)
	g.send = func(short bool) {
		piece := &quarryv1.RegionReport{Region: wire.RegionToProto(&region.Span{Region: g.r.Region}), Counter: g.r.Counter, Short: short}
		require.NoError(t, reports.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{piece}}}}))
		response, err := reports.Recv()
		require.NoError(t, err)
		require.Equal(t, quarryv1.Verdict_VERDICT_SAVED, response.GetAnswers()[0].GetVerdict())
	}
	g.read = func() []region.Region {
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
	g.told = func() client.Step {
		require.Eventually(t, func() bool {
			orders := poll()
			if len(orders) == 0 || orders[0].GetId() == last.GetId() && orders[0].GetSerial() == last.GetSerial() {
				return false
			}
			last = orders[0]
			return true
		}, patience, 10*time.Millisecond)
		s := last.GetSteps()[last.GetStep()]
		return client.Step{Kind: client.StepKind(s.GetKind()), Store: s.GetStore(), Leaving: s.GetLeaving()}
	}
	return g
}

// start gives the region the peers 1 to 3, once the stores up to 6 take orders.
func (g *groupLeader) start() {
	g.runStores(2, 6)
	require.Eventually(g.t, func() bool {
		stores, err := g.Client.Stores(g.t.Context())
		return err == nil && !slices.ContainsFunc(stores, func(s client.Store) bool { return !s.TakesOrders })
	}, patience, 10*time.Millisecond)
	g.r.Region = region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Bytes: 1 << 20}
	g.become([]uint64{1, 2, 3}, nil, nil)
}

// become raises conf_ver for a change of peers or learners, and otherwise sends a short heartbeat.
func (g *groupLeader) become(peers, learners, lagging []uint64) {
	same := slices.Equal(peers, g.r.Peers) && slices.Equal(learners, g.r.Learners())
	if g.r.Counter++; !same {
		g.r.Epoch.ConfVer++
	}
	g.r.Peers, g.r.Roles = peers, (&region.Roles{Learners: learners, Lagging: lagging}).Clone()
	g.send(same)
}

func (g *groupLeader) requireShown(words string) {
	for _, view := range g.read() {
		require.Equal(g.t, g.r.Peers, view.Peers)
		require.Equal(g.t, g.r.Roles, view.Roles)
	}
	require.Contains(g.t, g.quarry("scan"), " "+words+" ")
}

// awaitOrders waits until the list of pending orders says something, or with "" until it is empty.
func (g *groupLeader) awaitOrders(detail string) {
	require.Eventually(g.t, func() bool {
		orders, err := g.Client.Orders(g.t.Context())
		return err == nil && (detail == "" && len(orders) == 0 || len(orders) == 1 && orders[0].Detail == detail)
	}, patience, 10*time.Millisecond, detail)
}

func overGoAndGRPC(t *testing.T, test func(*testing.T, *groupLeader)) {
	t.Parallel()
	for name, lead := range map[string]func(*cluster) *groupLeader{"Go": (*cluster).leadInGo, "gRPC": (*cluster).leadOverGRPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := lead(startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}))
			g.start()
			test(t, g)
		})
	}
}

func TestAPeerIsAddedOnlyOnceItVotesAndHasCaughtUp(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *groupLeader) {
		add := client.Step{Kind: client.AddPeer, Store: 6}
		_, err := g.Client.AddOrder(t.Context(), client.Order{Region: g.r.Region, Steps: client.MoveSteps(&g.r.Region, []uint64{1, 2, 6}, 1)})
		require.NoError(t, err)
		require.Equal(t, add, g.told())
		g.become([]uint64{1, 2, 3}, []uint64{6}, []uint64{6})
		g.requireShown("1,2,3,6(learner)")
		require.Equal(t, add, g.told())

		g.become([]uint64{1, 2, 3, 6}, nil, []uint64{6})
		g.requireShown("1,2,3,6(lagging)")
		g.awaitOrders("store 6 to catch up")
		g.become([]uint64{1, 2, 3, 6}, nil, nil)
		g.requireShown("1,2,3,6")
		require.Equal(t, client.Step{Kind: client.RemovePeer, Store: 3}, g.told())
	})
}

func TestAHealthyPeerIsNotRemovedBesideOneThatIsWedged(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *groupLeader) {
		g.become([]uint64{1, 2, 3}, nil, []uint64{3})
		fails(t, "store 3 is lagging, so only 1 of the peers [1 3]", g.aimed("order", "remove-peer", "1", "2")...)
		fails(t, "store 3 is lagging, so it cannot lead", g.aimed("order", "transfer", "1", "3")...)
		g.become([]uint64{1, 2, 3}, nil, nil)
		g.quarry("order", "remove-peer", "1", "2", "--no-wait")
		require.Equal(t, client.Step{Kind: client.RemovePeer, Store: 2}, g.told())
	})
}

func TestAMoveIsOneSwapForStoresThatCan(t *testing.T) {
	overGoAndGRPC(t, func(t *testing.T, g *groupLeader) {
		g.quarry("order", "move", "1", "3", "6", "--no-wait")
		swap := client.Step{Kind: client.SwapPeer, Store: 6, Leaving: 3}
		require.Equal(t, swap, g.told())
		g.become([]uint64{1, 2, 3}, []uint64{6}, nil)
		require.Equal(t, swap, g.told())
		require.Contains(t, g.quarry("order", "list"), "swap-peer 6 for 3")
		g.become([]uint64{1, 2, 6}, nil, nil)
		g.awaitOrders("")
		require.Contains(t, g.quarry("order", "list", "--ended"), "done")
	})
}

func TestADrainKeepsZonesApartOrIsRefused(t *testing.T) {
	t.Parallel()
	g := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}).leadInGo()
	g.start()
	fails(t, `no store has the label "rack"`, g.aimed("rebalance", "--spread", "zone,rack", "--drain", "3", "--apply")...)
	g.quarry("store", "label", "4", "rack=1")
	// A store that has missed a report on a busy machine is given nothing.
	for spread, want := range map[string]string{"zone, rack": "6,1,2", "": "4,1,2"} {
		require.Eventually(t, func() bool {
			_, plan, _ := run(t, g.aimed("rebalance", "--spread", spread, "--drain", "3", "--why", "1")...)
			return plan == "Region 1 is in the plan (drain), to end on the stores "+want+", led by 1.\n"
		}, patience, 100*time.Millisecond, "over %q", spread)
	}
}
