package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// lastOutcome reloads the state, which forgets that a second report is due.
func TestACopyCountsAgainstAStoresRoomUntilItsNextReport(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	status := &quarryv1.ReportStoreRequest{Store: 3, TakesOrders: true, CapacityBytes: 1000, AvailableBytes: 900}
	available := func() uint64 {
		stores, _ := l.Stores(0, 0, 3)
		return stores[2].GetAvailableBytes()
	}
	require.NoError(t, l.message(ReportStore, status))
	left.Bytes, left.Counter = 100, left.Counter+1
	l.announce(left)
	l.orderSteps(left, stepOf(addPeer, 3))
	left.Peers, left.Epoch.ConfVer = []uint64{1, 2, 3}, left.Epoch.ConfVer+1
	l.announce(left)
	require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
	require.EqualValues(t, 800, available())
	require.NoError(t, l.message(ReportStore, status))
	require.EqualValues(t, 900, available())
}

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
	require.Equal(t, next, l.orders.byRegion[right.ID])
}

func TestACopyCountsHoweverItsOrderEnds(t *testing.T) {
	for name, end := range map[string]func(l *log, o *quarryv1.Order) error{
		"cancelled": func(l *log, o *quarryv1.Order) error {
			return l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: o.GetId()})
		},
		"declined": func(l *log, o *quarryv1.Order) error {
			return l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Declined: []*quarryv1.Declined{{Order: o.GetId(), Serial: o.GetSerial()}}})
		},
		"its store is removed": func(l *log, _ *quarryv1.Order) error {
			l.serve(30 * time.Second)
			return l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, left, _ := newOrderedLog(t)
			require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 3, TakesOrders: true, CapacityBytes: 1000, AvailableBytes: 900}))
			l.orderSteps(left, stepOf(addPeer, 3), stepOf(dropPeer, 2))
			left.Peers, left.Epoch.ConfVer, left.Bytes = []uint64{1, 2, 3}, left.Epoch.ConfVer+1, 100
			l.announce(left)
			l.serve(time.Second)
			pending, _ := l.Orders(0, 1)
			require.NoError(t, end(l, pending[0]))
			require.EqualValues(t, 800, l.listed(3).GetAvailableBytes())
		})
	}
}
