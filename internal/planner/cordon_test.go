package planner

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// trio is one region on three stores, of which the first leads. They never get round to an order.
type trio struct {
	*testing.T
	live
	stores [4]*client.Client
	stop   [4]func()
	// These are what the stores say of themselves.
	held    atomic.Pointer[[]region.Region]
	refused [4]atomic.Bool
	// mute has the stores that are next started list no regions.
	mute bool
}

// respondent is a store that no survey asks.
type respondent struct {
	client.Holder
	refused *atomic.Bool
}

func (r respondent) Standing() client.Standing { return client.Standing{Refused: r.refused.Load()} }

func newTrio(t *testing.T) *trio {
	t.Parallel()
	k := &trio{T: t, live: live{Cluster: StartReplica(t)}}
	k.client, k.regions = k.Client(), []region.Region{{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}}}
	k.hold(k.regions...)
	for _, id := range k.regions[0].Peers {
		k.stores[id] = k.Client()
		require.NoError(t, k.stores[id].RegisterStore(t.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
		k.start(id)
	}
	require.NoError(t, k.announce(k.regions...))
	return k
}

func (k *trio) hold(regions ...region.Region) { k.held.Store(new(slices.Clone(regions))) }

func (k *trio) start(id uint64) {
	list := func() ([]region.Region, error) { return *k.held.Load(), nil }
	if k.mute {
		list = nil
	}
	ctx, cancel := context.WithCancel(k.Context())
	starting, started := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer started()
		_ = k.stores[id].RunStore(ctx, client.StoreConfig{
			ID: id, OnDraining: func(bool) { started() }, Holder: respondent{refused: &k.refused[id]},
			Regions: list,
			Obey: func(ctx context.Context, _ client.Order) error {
				<-ctx.Done()
				return ctx.Err()
			},
		})
	})
	k.stop[id] = func() { cancel(); running.Wait() }
	k.Cleanup(k.stop[id])
	<-starting.Done()
}

// beat sends the region's heartbeats until the test ends.
func (k *trio) beat() {
	var running sync.WaitGroup
	k.Cleanup(running.Wait)
	running.Go(func() {
		for ; k.Context().Err() == nil; pause(k.Context(), round) {
			_ = k.announce(k.regions...)
		}
	})
}

// requireCordonWaits requires that store 3 cannot be stopped until mend has been called.
func (k *trio) requireCordonWaits(reason string, mend func()) {
	require.NoError(k, k.client.CordonStore(k.Context(), 3))
	mended := false
	require.NoError(k, AwaitCordon(k.Context(), k.client, 3, false, func(what string) {
		if !mended && strings.Contains(what, reason) {
			mended = true
			mend()
		}
	}))
	require.True(k, mended, "it did not wait")
}

func TestACordonWaitsForAPeerThatHasJustGoneSilent(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.stop[2]()
	k.requireCordonWaits("peer", func() { k.start(2) })
}

// Store 2 reaches the replicas throughout.
// The leader has lost a peer, and the heartbeats that arrive are from before that, until it says that none is left.
func TestACordonTakesNoLateHeartbeatForANewOne(t *testing.T) {
	k := newTrio(t)
	k.regions[0].Leader, k.regions[0].Peers, k.regions[0].Term, k.regions[0].Epoch.ConfVer = 4, []uint64{2, 3, 4}, 1, 1
	k.hold(k.regions...)
	var behind atomic.Bool
	behind.Store(true)
	k.speakFor(4, func() uint64 {
		now, _ := k.client.Size(t.Context(), region.Range{})
		return map[bool]uint64{true: 1, false: now.Position}[behind.Load()]
	})
	k.beat()
	k.requireCordonWaits("store 4's earlier heartbeats", func() { behind.Store(false) })
}

// The leader says nothing of what it has on its way, and its link delivers heartbeats that were sent before the wait.
func TestACordonCountsNoHeartbeatThatHadSeenOnlyEarlierPositions(t *testing.T) {
	k := newTrio(t)
	k.regions[0].Leader, k.regions[0].Peers, k.regions[0].Term, k.regions[0].Epoch.ConfVer = 4, []uint64{2, 3, 4}, 1, 1
	k.hold(k.regions...)
	k.speakFor(4, func() uint64 { return 0 })
	before := k.position()
	k.announceHavingSeen(before)
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	w := newCordonWait(3, true)
	lookAfter := func(seen uint64) string {
		pause(t.Context(), round)
		k.announceHavingSeen(seen)
		awaited, err := w.look(t.Context(), k.client)
		require.NoError(t, err)
		return awaited
	}
	k.awaitNotice()
	for !w.hasSpoken(2) || !w.hasSpoken(4) {
		require.NotEmpty(t, lookAfter(before))
	}
	for range 3 {
		require.NotEmpty(t, lookAfter(before))
	}
	// A second link is prompt, and has always spoken last.
	for range 6 {
		k.announceHavingSeen(before)
		require.NotEmpty(t, lookAfter(k.position()))
	}
	for lookAfter(k.position()) != "" {
		require.NoError(t, t.Context().Err())
	}
}

// awaitNotice returns once the leader's new heartbeats are no longer late for a cordon.
func (k *trio) awaitNotice() {
	late := func() uint64 {
		stores, err := k.client.Stores(k.Context())
		require.NoError(k, err)
		return stores[k.regions[0].Leader-1].LateReports
	}
	for before := uint64(math.MaxUint64); before != late(); pause(k.Context(), round) {
		before = late()
		k.announceHavingSeen(k.position())
	}
}

func (k *trio) position() uint64 {
	now, err := k.client.Size(k.Context(), region.Range{})
	require.NoError(k, err)
	return now.Position
}

// announceHavingSeen reports the region over plain gRPC.
func (k *trio) announceHavingSeen(seen uint64) {
	conn, err := dial.GRPC(k.Address(), nil, security.Replica)
	require.NoError(k, err)
	defer conn.Close()
	stream, err := quarryv1.NewMapServiceClient(conn).Report(k.Context())
	require.NoError(k, err)
	piece := &quarryv1.RegionReport{Region: wire.RegionToProto(&region.Span{Region: k.regions[0]}), Seen: seen}
	require.NoError(k, stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{piece}}}}))
	response, err := stream.Recv()
	require.NoError(k, err)
	require.Equal(k, quarryv1.Verdict_VERDICT_SAVED, response.GetAnswers()[0].GetVerdict())
}

// speakFor reports for a store over plain gRPC, until the test ends.
func (k *trio) speakFor(id uint64, reportsAfter func() uint64) {
	conn, err := dial.GRPC(k.Address(), nil, security.Replica)
	require.NoError(k, err)
	registration := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "127.0.0.1:1"}, Session: id}
	_, err = quarryv1.NewMapServiceClient(conn).RegisterStore(k.Context(), registration)
	require.NoError(k, err)
	var running sync.WaitGroup
	k.Cleanup(running.Wait)
	running.Go(func() {
		defer conn.Close()
		for ; k.Context().Err() == nil; pause(k.Context(), round) {
			request := &quarryv1.ReportStoreRequest{Store: id, Session: id, TakesOrders: true, ReportsAfter: reportsAfter()}
			_, _ = quarryv1.NewStoreServiceClient(conn).ReportStore(k.Context(), request)
		}
	})
}

// Store 4 was last heard before the replicas' clocks were set back.
func TestACordonDoesNotWaitForTheTimeOfADeadStore(t *testing.T) {
	w, now := newCordonWait(3, true), time.UnixMilli(1_000_000)
	w.note([]client.Store{{ID: 1, Heard: now}, {ID: 2, Heard: now}, {ID: 3, Heard: now, Cordoned: true}, {ID: 4, Heard: now.Add(time.Hour), Down: true}}, nil)
	w.counting = true
	span := region.Span{Region: region.Region{ID: 1, Leader: 1, Peers: []uint64{1, 2, 3}}, HeardMillis: now.UnixMilli()}
	require.Contains(t, w.awaitedBy(&span), "next heartbeats")
	span.HeardMillis++
	require.Empty(t, w.awaitedBy(&span))
}

func TestACordonWaitsForALeadersWordOnAPeerThatHasJustLostIt(t *testing.T) {
	k := newTrio(t)
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorContains(t, AwaitCordon(ctx, k.client, 3, false, func(what string) {
		if strings.Contains(what, "next heartbeats") {
			k.regions[0].Roles = &region.Roles{Lagging: []uint64{2}}
			require.NoError(t, k.announce(k.regions...))
		} else if strings.Contains(what, "lagging") && k.regions[0].Roles != nil {
			cancel()
		}
	}), "another peer is silent or lagging")
}

// The leader does not say what it has on its way. Its first heartbeat in the wait was made before it lost a peer.
func TestACordonNeedsTwoHeartbeatsOfALeaderThatMayHaveABacklog(t *testing.T) {
	k := newTrio(t)
	k.regions[0].Leader, k.regions[0].Peers, k.regions[0].Term, k.regions[0].Epoch.ConfVer = 4, []uint64{2, 3, 4}, 1, 1
	k.hold(k.regions...)
	k.speakFor(4, func() uint64 { return 0 })
	require.NoError(t, k.announce(k.regions...))
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	w := newCordonWait(3, true)
	awaits := func(what string) {
		for awaited := ""; !w.counting || !w.hasSpoken(2) || !w.hasSpoken(4) || !strings.Contains(awaited, what); pause(t.Context(), round) {
			var err error
			awaited, err = w.look(t.Context(), k.client)
			require.True(t, err != nil || awaited != "", "the store is said to be ready")
		}
	}
	k.awaitNotice()
	awaits("next heartbeats")
	k.announceHavingSeen(k.position())
	awaits("next heartbeats")
	k.regions[0].Roles = &region.Roles{Lagging: []uint64{2}}
	require.NoError(t, k.announce(k.regions...))
	awaits("lagging")
}

func TestACordonGivesLeadersTimeToNoticeALostPeer(t *testing.T) {
	k := newTrio(t)
	k.beat()
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	began := time.Now()
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, false, func(string) {}))
	require.GreaterOrEqual(t, time.Since(began), 2*time.Second, "examples/raftstore notices after one")
}

// In each case the map names store 3 in one region, and as a follower.
func TestACordonWaitsWhileTheMapDiffersFromTheStore(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*region.Region){
		"ID":        func(r *region.Region) { r.ID = 2 },
		"version":   func(r *region.Region) { r.Epoch.Version++ },
		"conf_ver":  func(r *region.Region) { r.Epoch.ConfVer++ },
		"peers":     func(r *region.Region) { r.Peers[1] = 4 },
		"leader":    func(r *region.Region) { r.Leader = 2 },
		"no leader": func(r *region.Region) { r.Leader = 0 },
		"leads":     func(r *region.Region) { r.Leader = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			k := newTrio(t)
			k.beat()
			own := k.regions[0].Clone()
			change(&own)
			k.hold(own)
			k.requireCordonWaits("as the store has it", func() { k.hold(k.regions...) })
		})
	}
}

func TestAStoreThatIsCutOffFromItsPeersCanBeCordonedOnceItsLeaderSaysSo(t *testing.T) {
	k := newTrio(t)
	own := k.regions[0].Clone()
	own.Leader = 0
	k.hold(own)
	k.regions[0].Roles, k.regions[0].Epoch.Version = &region.Roles{Lagging: []uint64{3}}, 2
	k.beat()
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, false, func(string) {}))
}

func TestACordonWaitsWhileTheStoreHasMoreThanTheMapShows(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.hold(k.regions[0], region.Region{ID: 2, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}})
	k.requireCordonWaits("region 2 as the store has it", func() { k.hold(k.regions...) })
}

func TestAStoreChecksTheMapHoweverLongItsKeys(t *testing.T) {
	k := newTrio(t)
	long := func(id uint64, start, end string) region.Region {
		keys := region.Range{Start: bytes.Repeat([]byte(start), region.MaxKeyBytes), End: bytes.Repeat([]byte(end), region.MaxKeyBytes)}
		return region.Region{ID: id, Range: keys, Epoch: region.Epoch{Version: 2}, Leader: 1, Peers: []uint64{1, 2, 3}}
	}
	k.regions = []region.Region{long(1, "", "a"), long(2, "a", "b"), long(3, "b", "")}
	require.NoError(t, k.announce(k.regions...))
	k.beat()
	// One region stands for many, whose keys together are longer than a message.
	k.hold(slices.Repeat(k.regions[1:2], 600)...)
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, false, func(string) {}))
}

// The store has found the map right for as long as that kept it from stopping.
func TestACordonTakesNoCheckFromBeforeTheMapAllowedIt(t *testing.T) {
	k := newTrio(t)
	k.regions[0].Roles, k.regions[0].Term = &region.Roles{Lagging: []uint64{2}}, 1
	require.NoError(t, k.announce(k.regions...))
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	began, waits := time.Now(), 0
	require.ErrorContains(t, AwaitCordon(ctx, k.client, 3, false, func(what string) {
		if waits++; waits == 1 {
			for checked := false; !checked || time.Since(began) < noticeTime; pause(ctx, round) {
				stores, err := k.client.Stores(ctx)
				require.NoError(t, err)
				checked = stores[2].MapCheck.After > 0
			}
			k.regions[0].Roles, k.regions[0].ID, k.regions[0].Epoch.Version = nil, 2, 2
			k.beat()
		} else if strings.Contains(what, "as the store has it") {
			cancel()
		}
	}), "region 1 as the store has it")
}

func TestACordonRefusesAStoreThatCannotCheckTheMap(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.stop[3]()
	k.mute = true
	k.start(3)
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	require.ErrorContains(t, AwaitCordon(t.Context(), k.client, 3, false, func(string) {}), "--trust-map")
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, true, func(string) {}))
}

func TestACordonWaitsWhileTheMapRefusesAnotherStore(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.refused[2].Store(true)
	k.requireCordonWaits("keeps refusing", func() { k.refused[2].Store(false) })
}

func TestACordonDoesWithoutTheWordOfAStoppedStoreOnlyIfToldTo(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.stop[3]()
	k.requireCordonWaits("to check the map", func() { k.start(3) })
	k.stop[3]()
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, true, func(string) {}))
}

func TestACordonDoesNotTakeAGapForAStoreThatHoldsNothing(t *testing.T) {
	k := newTrio(t)
	_, _, err := k.client.ResetRange(t.Context(), region.Range{})
	require.NoError(t, err)
	k.requireCordonWaits("to report the keys", k.beat)
}

func TestACordonWaitsForADropThatHasBeenSent(t *testing.T) {
	k := newTrio(t)
	k.beat()
	id, err := k.client.AddOrder(t.Context(), client.Order{Region: k.regions[0], Steps: []client.Step{{Kind: client.RemovePeer, Store: 2}}})
	for delivered := false; !delivered; pause(t.Context(), round) {
		require.NoError(t, err)
		var orders []client.Order
		orders, err = k.client.Orders(t.Context())
		delivered = err == nil && orders[0].Delivered
	}
	k.requireCordonWaits("drops a peer", func() { require.NoError(t, k.client.CancelOrder(t.Context(), id)) })
}

func TestFewerPeersStillHaveAMajorityOffCordonedStores(t *testing.T) {
	for peers := 1; peers < 5; peers++ {
		w := newWorld(t, 5, 0, 0)
		w.put(0, 1, 2, 3, 4, 5)
		w.stores[3].Cordoned, w.stores[4].Cordoned, w.rules = true, true, []placement.Rule{{Peers: peers}}
		w.settle(usual)
		require.Len(t, w.regions[0].Peers, peers)
		require.Greater(t, 2*len(slices.DeleteFunc(w.regions[0].Peers, func(peer uint64) bool { return peer > 3 })), peers)
	}
}

func TestAnOrderThatACordonHasMadeDangerousIsCancelled(t *testing.T) {
	w := newWorld(t, 3, 0, 0)
	w.put(0, 1, 2, 3)
	w.orders = []client.Order{{ID: 7, Region: w.regions[0], Store: 1, Steps: []client.Step{{Kind: client.RemovePeer, Store: 2}}}}
	require.Empty(t, w.plan(usual).Stuck)
	w.stores[2].Cordoned = true
	require.Equal(t, []uint64{7}, w.plan(usual).Stuck)
}
