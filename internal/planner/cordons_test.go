package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestTheDropOfACordonedPeerThatAnotherCordonNeedsIsCancelled(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	w.put(0, 1, 2, 3)
	w.orders = []client.Order{{ID: 7, Region: w.regions[0], Store: 1, Steps: []client.Step{{Kind: client.RemovePeer, Store: 3}}}}
	w.stores[2].Cordoned = true
	require.Empty(t, w.plan(usual).Stuck)
	w.stores[1].Cordoned = true
	require.Equal(t, []uint64{7}, w.plan(usual).Stuck)

	w.orders[0].Region.Peers, w.orders[0].Steps = []uint64{2, 3}, []client.Step{{Kind: client.SwapPeer, Store: 4, Leaving: 3}}
	require.Empty(t, w.plan(usual).Stuck, "a swap is one change, as it is for the replicas")
}
