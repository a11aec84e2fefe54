package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestAReportThatMayPrecedeACopyGivesNoRoomBack(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	availableAfter := func(reported uint64) uint64 {
		require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 3, TakesOrders: true, CapacityBytes: 1000, AvailableBytes: reported}))
		stores, _ := l.Stores(0, 0, 3)
		return stores[2].GetAvailableBytes()
	}
	require.EqualValues(t, 900, availableAfter(900))
	left.Bytes, left.Counter = 100, left.Counter+1
	l.announce(left)
	l.orderSteps(left, stepOf(addPeer, 3))
	left.Peers, left.Epoch.ConfVer = []uint64{1, 2, 3}, left.Epoch.ConfVer+1
	l.announce(left)
	require.Empty(t, l.ordersFor(1))
	require.EqualValues(t, 800, availableAfter(900))
	require.EqualValues(t, 850, availableAfter(850))
}

func TestACancelledMoveBeforeAMergeFreesTheNeighbour(t *testing.T) {
	l, left, right := newOrderedLog(t)
	right.Peers, right.Epoch.ConfVer = []uint64{1, 2, 3}, right.Epoch.ConfVer+1
	l.announce(right)
	added := l.order(&quarryv1.Order{Region: guardOf(left), Other: guardOf(right), Steps: []*quarryv1.OrderStep{stepOf(addPeer, 3), stepOf(merge, 0)}})
	require.Len(t, l.ordersFor(1), 1)
	require.NoError(t, l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: added.GetId()}))
	require.Equal(t, right.ID, l.ordersFor(1)[0].GetOther().GetId(), "a step's guard never changes")
	next := l.orderSteps(right, stepOf(dropPeer, 3))
	require.NoError(t, l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: added.GetId()}))
	require.Equal(t, next, l.orderOf(right.ID))
}
