package rebalance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestOnlyAPeerThatAMoveHasLeftBehindIsDroppedUnasked(t *testing.T) {
	t.Parallel()
	add, remove := client.Step{Kind: client.AddPeer, Store: 4}, client.Step{Kind: client.RemovePeer, Store: 3}
	order := func(outcome client.Outcome, index int, peers []uint64, steps ...client.Step) client.Order {
		return client.Order{Region: region.Region{ID: 1, Peers: peers}, Steps: steps, Index: index, Outcome: outcome}
	}
	three, four := []uint64{1, 2, 3}, []uint64{1, 2, 3, 4}
	halfDone := order(client.OrderDeclined, 1, four, add, remove)
	beforeAMerge := halfDone
	beforeAMerge.Region.Epoch.Version--
	for name, c := range map[string]struct {
		ended []client.Order
		peers int
	}{
		"its second step was declined":   {[]client.Order{halfDone}, 3},
		"it was cancelled in its first":  {[]client.Order{order(client.OrderCancelled, 0, three, add, remove)}, 3},
		"the leader has changed since":   {[]client.Order{halfDone, order(client.OrderDone, 0, nil, client.Step{Kind: client.TransferLeader, Store: 1})}, 3},
		"a later order changed nothing":  {[]client.Order{halfDone, order(client.OrderDeclined, 0, four, remove)}, 3},
		"no order is known":              {nil, 4},
		"the order was to add a peer":    {[]client.Order{order(client.OrderCancelled, 0, three, add)}, 4},
		"a removal was cancelled":        {[]client.Order{order(client.OrderCancelled, 0, four, remove)}, 4},
		"it had four before the move":    {[]client.Order{order(client.OrderDeclined, 1, []uint64{1, 2, 3, 5, 4}, add, remove)}, 4},
		"the peer is not the order's":    {[]client.Order{order(client.OrderOutdated, 0, three, client.Step{Kind: client.AddPeer, Store: 5}, remove)}, 4},
		"a later order brought the peer": {[]client.Order{halfDone, order(client.OrderDone, 0, nil, add)}, 4},
		"it has another version":         {[]client.Order{beforeAMerge}, 4},
	} {
		w := newWorld(t, 4, 0, 10)
		w.regions[0].Peers, w.regions[0].Leader, w.stores[1].Draining, w.ended = []uint64{1, 2, 3, 4}, 1, true, c.ended
		w.settle(usual)
		require.Equal(t, map[int][]uint64{3: {1, 3, 4}, 4: four}[c.peers], w.regions[0].Peers, name)
	}
}

func TestAPeerWhoseAdditionWasCancelledIsNotAdded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0, 0)
	r := w.put(0, 1, 2, 3)
	w.ended = []client.Order{{Region: r, Steps: []client.Step{{Kind: client.AddPeer, Store: 4}}, Outcome: client.OrderCancelled}}
	require.Empty(t, w.plan(usual).Moves)
}
