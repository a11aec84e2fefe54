package state

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

func TestAStoreThatDiesBeforeItsFirstReportIsStillExpectedToReport(t *testing.T) {
	l, _, _ := newOrderedLog(t)
	require.NoError(t, l.registerAt("s:1", 10))
	require.False(t, l.listed(1).GetTakesOrders())
	l.serve(5 * time.Second)
	require.True(t, l.listed(1).GetTakesOrders(), "it has missed a report")
	l.serve(25 * time.Second)
	l.reload()
	require.True(t, l.listed(1).GetTakesOrders())
}

func TestADrainEndsTheOrdersThatWouldBringARegion(t *testing.T) {
	l, left, right := newOrderedLog(t)
	sent := l.orderSteps(left, stepOf(addPeer, 3))
	l.ordersFor(1)
	l.orderSteps(right, stepOf(addPeer, 3))
	require.NoError(t, l.message(DrainStore, &quarryv1.DrainStoreRequest{Store: 3}))
	orders := l.ordersFor(1)
	require.Len(t, orders, 1)
	require.Equal(t, sent, orders[0].GetId())
}

func TestAStoreThatOnlyRegistersIsDown(t *testing.T) {
	l, _, _ := newOrderedLog(t)
	l.serve(time.Second)
	for session := range uint64(8) {
		require.NoError(t, l.registerAt("s:1", 10+session))
		require.Equal(t, session >= 6, l.listed(1).GetDown())
		l.serve(5 * time.Second)
	}
	l.announce(report(1, "a", "m"))
	l.serve(time.Minute)
	require.NoError(t, l.registerAt("s:1", 99))
	require.False(t, l.listed(1).GetDown())
}

func TestAnOrderThatIsOverIsNotRepeatedByTheNext(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	first := l.orderSteps(left, stepOf(split, 0))
	next := func(r *region.Report) { r.Epoch.Version++ }
	left = report(1, "d", "m", next)
	l.announce(report(7, "a", "d", next), left)
	require.Greater(t, l.orderSteps(left, stepOf(split, 0)), first)
	require.Len(t, l.ordersFor(1), 1)
}

func TestOrdersOfALostLifeKeepTheirNumbersToThemselves(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	addAndCancel := func() *quarryv1.Order {
		before := l.orders.EndCount
		require.NoError(t, l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: l.orderSteps(left, stepOf(split, 0))}))
		ended, _ := l.EndedOrders(before, 9)
		require.Len(t, ended, 1)
		return ended[0]
	}
	kept := addAndCancel()
	saved, position := l.snapshot(), l.position
	addAndCancel()
	lost := addAndCancel()

	l.position = position
	require.NoError(t, l.Restore(position, bufio.NewReader(bytes.NewReader(saved))))
	l.Refound(Floors{Timestamp: counters.TimestampAt(l.now)}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
	next := addAndCancel()
	require.Greater(t, next.GetId(), lost.GetId())
	for _, after := range []*quarryv1.Order{kept, lost} {
		ended, _ := l.EndedOrders(after.GetEndNumber(), 9)
		require.Len(t, ended, 1)
		require.Equal(t, next.GetId(), ended[0].GetId())
	}
}

func TestAStoresNewProcessHasSaidNothingOfItsReports(t *testing.T) {
	l := newLog(t)
	register := func(session uint64) {
		require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 4, Address: "s:1"}, Session: session}))
	}
	register(1)
	require.NoError(t, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 4, Session: 1, ReportsAfter: 2}))
	l.reload()
	require.EqualValues(t, 2, l.listed(4).GetReportsAfter())
	l.serve(time.Minute)
	register(2)
	require.Zero(t, l.listed(4).GetReportsAfter())
}

func TestAReportIsLateUnlessItHadSeenTheThirdTickAfterACordon(t *testing.T) {
	l := newLog(t)
	r := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}
	isLate := func(short bool, seen uint64) bool {
		before := l.listed(1).GetLateReports()
		r.Short, r.Seen = short, seen
		l.announce(r)
		l.reload()
		return l.listed(1).GetLateReports() != before
	}
	require.False(t, isLate(false, 1))
	for range 2 {
		require.NoError(t, l.message(CordonStore, &quarryv1.CordonStoreRequest{Store: 2}))
		for range 3 {
			require.True(t, isLate(true, l.position))
			l.serve(TickPeriod)
		}
		noticed := l.position
		l.serve(TickPeriod)
		for _, short := range []bool{false, true} {
			require.True(t, isLate(short, noticed-1))
			require.False(t, isLate(short, noticed))
		}
	}
}
