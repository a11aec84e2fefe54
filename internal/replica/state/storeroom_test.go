package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

func TestACopyTakesRoomForTwoReportsWhateverEndsItsOrder(t *testing.T) {
	t.Parallel()
	// Each is called once store 3 has its copy, and ends the order.
	for name, end := range map[string]func(l *log, o *quarryv1.Order, r region.Report){
		"done": func(l *log, _ *quarryv1.Order, r region.Report) {
			r.Peers, r.Epoch.ConfVer = []uint64{1, 3}, r.Epoch.ConfVer+1
			l.announce(r)
			l.ordersFor(1)
		},
		"cancelled": func(l *log, o *quarryv1.Order, _ region.Report) {
			l.call(CancelOrder, &quarryv1.CancelOrderRequest{Id: o.GetId()}, new(quarryv1.CancelOrderResponse))
		},
		"declined": func(l *log, o *quarryv1.Order, _ region.Report) {
			l.ordersFor(1, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial()})
		},
		"outdated": func(l *log, _ *quarryv1.Order, r region.Report) {
			r.Epoch.Version++
			l.announce(r)
			l.ordersFor(1)
		},
		"its store is removed": func(l *log, _ *quarryv1.Order, _ region.Report) {
			l.serve(30 * time.Second)
			l.call(RemoveStore, &quarryv1.RemoveStoreRequest{Store: 1, GiveUpKeys: true}, new(quarryv1.RemoveStoreResponse))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, left, _ := newOrderedLog(t)
			status := &quarryv1.ReportStoreRequest{Store: 3, TakesOrders: true, CapacityBytes: 1000, AvailableBytes: 900}
			require.NoError(t, l.message(ReportStore, status))
			l.orderSteps(left, stepOf(addPeer, 3), stepOf(dropPeer, 2))
			left.Peers, left.Epoch.ConfVer, left.Bytes = []uint64{1, 2, 3}, left.Epoch.ConfVer+1, 100
			l.announce(left)
			l.serve(time.Second)
			pending, _ := l.Orders(0, 1)
			end(l, pending[0], left)
			require.Zero(t, l.orders.Count())
			for _, available := range []uint64{800, 800, 900} {
				l.reload()
				require.Equal(t, available, l.listed(3).GetAvailableBytes())
				require.NoError(t, l.message(ReportStore, status))
			}
		})
	}
}

func TestACopyTakesRoomThoughTheMapNeverShowedIt(t *testing.T) {
	t.Parallel()
	l, left, _ := newOrderedLog(t)
	require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 3, TakesOrders: true, CapacityBytes: 1000, AvailableBytes: 900}))
	left.Bytes, left.Counter = 100, left.Counter+1
	l.announce(left)
	l.orderSteps(left, stepOf(addPeer, 3))
	o := l.ordersFor(1)[0]
	l.ordersFor(1, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial(), Cause: "the copy broke off"})
	require.EqualValues(t, 800, l.listed(3).GetAvailableBytes())
}

func TestRemovedStoresDoNotLengthenThePeriodOfReports(t *testing.T) {
	t.Parallel()
	l := newLog(t)
	period := func() int64 {
		response := new(quarryv1.ReportStoreResponse)
		l.call(ReportStore, &quarryv1.ReportStoreRequest{Store: 1}, response)
		return response.GetNextMillis()
	}
	usual := period()
	for id := uint64(100); id < 200; id++ {
		require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}}))
	}
	require.Greater(t, period(), usual)
	l.serve(30 * time.Second)
	for id := uint64(100); id < 200; id++ {
		require.NoError(t, l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: id, GiveUpKeys: true}))
	}
	require.Equal(t, usual, period())
	l.reload()
	require.Equal(t, usual, period())
}
