package planner

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// trio is one region on three stores, of which the first leads. They never get round to an order.
type trio struct {
	*testing.T
	live
	stores [4]*client.Client
	stop   [4]func()
	// These are what the stores say of themselves.
	leaderOf, peerOf [4]atomic.Int64
	refused          [4]atomic.Bool
}

// respondent is a store that no survey asks.
type respondent struct {
	client.Holder
	refused *atomic.Bool
}

func (r respondent) Standing() client.Standing { return client.Standing{Refused: r.refused.Load()} }

func newTrio(t *testing.T) *trio {
	t.Parallel()
	k := &trio{T: t, live: live{Cluster: replicatest.Start(t, 1)}}
	k.client, k.regions = k.Client(), []region.Region{{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1, 2, 3}}}
	for _, id := range k.regions[0].Peers {
		k.stores[id] = k.Client()
		require.NoError(t, k.stores[id].RegisterStore(t.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
		k.start(id)
	}
	require.NoError(t, k.announce(k.regions...))
	return k
}

func (k *trio) start(id uint64) {
	ctx, cancel := context.WithCancel(k.Context())
	starting, started := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer started()
		_ = k.stores[id].RunStore(ctx, client.StoreConfig{
			ID: id, OnDraining: func(bool) { started() }, Holder: respondent{refused: &k.refused[id]},
			Regions: func() (int, int) { return int(k.leaderOf[id].Load()), int(k.peerOf[id].Load()) },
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
	require.NoError(k, AwaitCordon(k.Context(), k.client, 3, func(what string) {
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
func TestACordonWaitsForALeadersWordOnAPeerThatHasJustLostIt(t *testing.T) {
	k := newTrio(t)
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorContains(t, AwaitCordon(ctx, k.client, 3, func(what string) {
		if strings.Contains(what, "next heartbeats") {
			k.regions[0].Roles = &region.Roles{Lagging: []uint64{2}}
			require.NoError(t, k.announce(k.regions...))
		} else if strings.Contains(what, "lagging") && k.regions[0].Roles != nil {
			cancel()
		}
	}), "another peer is silent or lagging")
}

func TestACordonGivesLeadersTimeToNoticeALostPeer(t *testing.T) {
	k := newTrio(t)
	k.beat()
	require.NoError(t, k.client.CordonStore(t.Context(), 3))
	began := time.Now()
	require.NoError(t, AwaitCordon(t.Context(), k.client, 3, func(string) {}))
	require.GreaterOrEqual(t, time.Since(began), 2*time.Second, "examples/raftstore notices after one")
}

func TestACordonWaitsWhileTheStoreSaysThatItLeads(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.leaderOf[3].Store(1)
	k.requireCordonWaits("says it has", func() { k.leaderOf[3].Store(0) })
}

func TestACordonWaitsWhileTheStoreHasMoreThanTheMapShows(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.peerOf[3].Store(2)
	k.requireCordonWaits("says it has", func() { k.peerOf[3].Store(1) })
}

func TestACordonWaitsWhileTheMapRefusesAnotherStore(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.refused[2].Store(true)
	k.requireCordonWaits("keeps refusing", func() { k.refused[2].Store(false) })
}

func TestACordonDoesNotWaitForTheWordOfAStoreThatHasStopped(t *testing.T) {
	k := newTrio(t)
	k.beat()
	k.leaderOf[3].Store(1)
	k.requireCordonWaits("says it has", k.stop[3])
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
