package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestAStoreThatDiesBeforeItsFirstReportIsStillExpectedToReport(t *testing.T) {
	l, _, _ := newOrderedLog(t)
	require.NoError(t, l.registerAt("s:1", 10))
	require.False(t, l.listed(1).GetTakesOrders())
	l.serve(30 * time.Second)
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
