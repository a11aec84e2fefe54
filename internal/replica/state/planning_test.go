package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

func (l *log) setRule(r placement.Rule) error {
	return l.message(SaveRule, &quarryv1.SaveRuleRequest{Rule: wire.RuleToProto(&r)})
}

func (l *log) plannerLease(session uint64) uint64 {
	var response quarryv1.RenewPlannerLeaseResponse
	l.call(RenewPlannerLease, &quarryv1.RenewPlannerLeaseRequest{Session: session, Name: fmt.Sprint(session), Plan: &quarryv1.MoveSummary{}}, &response)
	return response.GetLease()
}

func TestAPlannerWhoseLeaseHasEndedCanOrderNothing(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	requireFenced := func(lease uint64) {
		t.Helper()
		plan, orders := &quarryv1.PlanBasis{Lease: lease}, []*quarryv1.Order{{Region: guardOf(left), Steps: []*quarryv1.OrderStep{stepOf(addPeer, 3)}}}
		require.ErrorIs(t, l.message(AddOrders, &quarryv1.AddOrdersRequest{Orders: orders, Plan: plan}), refusal.Fenced)
		require.ErrorIs(t, l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: 1, Plan: plan}), refusal.Fenced)
		require.Zero(t, l.orders.Count())
	}
	first := l.plannerLease(1)
	l.serve(3 * time.Second)
	l.reload()
	require.Zero(t, l.plannerLease(2))
	require.NoError(t, l.message(AddOrders, &quarryv1.AddOrdersRequest{Plan: &quarryv1.PlanBasis{Lease: first}}))
	l.serve(time.Second)
	requireFenced(first)

	second := l.plannerLease(2)
	require.Greater(t, second, first)
	require.Zero(t, l.plannerLease(1))
	requireFenced(first)
	require.NoError(t, l.message(RenewPlannerLease, &quarryv1.RenewPlannerLeaseRequest{Session: 2, Release: true}))
	third := l.plannerLease(1)
	require.Greater(t, third, second)
	requireFenced(first)
	requireFenced(second)

	l.Refound(l.SafeFloors(Floors{}, time.UnixMilli(l.now)), Founding{}, time.UnixMilli(l.now))
	requireFenced(third)
}

func TestAPlanFromBeforeARuleDropsAndMergesNothing(t *testing.T) {
	l, left, right := newOrderedLog(t)
	plan := &quarryv1.PlanBasis{Revision: l.Placement().GetRevision()}
	order := func(r region.Report, other *quarryv1.Region, steps ...*quarryv1.OrderStep) string {
		var response quarryv1.AddOrdersResponse
		l.call(AddOrders, &quarryv1.AddOrdersRequest{Plan: plan, Orders: []*quarryv1.Order{{Region: guardOf(r), Other: other, Steps: steps}}}, &response)
		return response.GetAdded()[0].GetCause()
	}
	require.NoError(t, l.setRule(placement.Rule{Name: "all", Peers: 3, NoMerge: true}))
	require.Contains(t, order(left, nil, stepOf(dropPeer, 2)), "rules have changed")
	require.Contains(t, order(left, guardOf(right), stepOf(merge, 0)), "rules have changed")
	require.Empty(t, order(left, nil, stepOf(addPeer, 3), stepOf(dropPeer, 2)))
	require.Contains(t, order(left, nil, stepOf(transfer, 2)), "has been given order")
	plan.Revision = l.Placement().GetRevision()
	require.Empty(t, order(right, nil, stepOf(dropPeer, 2)))
}

func TestARuleCancelsAPlannersPendingMerge(t *testing.T) {
	for purpose, left := range map[string]int{"merge": 0, "": 1} {
		l, source, target := newOrderedLog(t)
		require.Empty(t, l.order(&quarryv1.Order{Region: guardOf(source), Other: guardOf(target), Purpose: purpose, Steps: []*quarryv1.OrderStep{stepOf(merge, 0)}}).GetCause())
		require.NoError(t, l.setRule(placement.Rule{Name: "target", Range: target.Range, NoMerge: true}))
		require.Equal(t, left, l.orders.Count())
	}
}

func TestARuleCancelsAPlannersPendingDrop(t *testing.T) {
	l, left, right := newOrderedLog(t)
	l.order(&quarryv1.Order{Region: guardOf(left), Purpose: "repair", Steps: []*quarryv1.OrderStep{stepOf(dropPeer, 2)}})
	move := l.order(&quarryv1.Order{Region: guardOf(right), Purpose: "drain", Steps: []*quarryv1.OrderStep{stepOf(addPeer, 3), stepOf(dropPeer, 2)}})
	require.NoError(t, l.setRule(placement.Rule{Name: "right", Range: right.Range, Peers: 3}))
	require.Equal(t, 2, l.orders.Count())
	require.NoError(t, l.setRule(placement.Rule{Name: "all", Peers: 3}))
	told := l.ordersFor(1)
	require.Len(t, told, 1)
	require.Equal(t, move.GetId(), told[0].GetId())
}

func TestACordonRefusesNewOrdersAndLetsPendingOnesEnd(t *testing.T) {
	l, left, right := newOrderedLog(t)
	l.orderSteps(left, stepOf(addPeer, 3), stepOf(transfer, 3))
	for _, store := range []uint64{2, 3} {
		require.NoError(t, l.message(CordonStore, &quarryv1.CordonStoreRequest{Store: store}))
	}
	l.reload()
	for _, step := range []*quarryv1.OrderStep{stepOf(transfer, 2), stepOf(addPeer, 3)} {
		require.Contains(t, l.order(&quarryv1.Order{Region: guardOf(right), Steps: []*quarryv1.OrderStep{step}}).GetCause(), "is cordoned")
	}
	left.Peers, left.Epoch.ConfVer = []uint64{1, 2, 3}, 1
	l.announce(left)
	require.EqualValues(t, 1, l.ordersFor(1)[0].GetStep())
	l.orderSteps(right, stepOf(dropPeer, 2))
}

func TestRulesAreCheckedAndEndInTime(t *testing.T) {
	l := newLog(t)
	between := func(start, end string) region.Range { return region.Range{Start: []byte(start), End: []byte(end)} }
	require.NoError(t, l.setRule(placement.Rule{Name: "brief", Range: between("b", "d"), Peers: 3, TTL: 3 * time.Second}))
	for cause, r := range map[string]placement.Rule{
		"only 3 may hold":         {Name: "r", Peers: 4},
		"no store has the labels": {Name: "r", Require: placement.Selector{"disk": {"ssd"}}},
		"the leaders' labels":     {Name: "r", Leaders: placement.Selector{"zone": {"a"}}},
		"cannot be spread":        {Name: "r", Spread: []string{"zone"}},
		`"brief" also sets`:       {Name: "r", Range: between("c", "e"), Peers: 2},
		"a rule's name":           {},
		"is after":                {Name: "r", Range: between("b", "a")},
	} {
		require.ErrorContains(t, l.setRule(r), cause)
	}
	l.serve(2 * time.Second)
	l.reload()
	before := l.Placement()
	require.EqualValues(t, 1000, before.GetRules()[0].GetTtlMillis())
	l.serve(time.Second)
	require.Empty(t, l.Placement().GetRules())
	require.Greater(t, l.Placement().GetRevision(), before.GetRevision())

	long := between(strings.Repeat("k", region.MaxKeyBytes), "")
	for i := range 63 {
		require.NoError(t, l.setRule(placement.Rule{Name: fmt.Sprint(i), Range: long}))
	}
	require.ErrorContains(t, l.setRule(placement.Rule{Name: "more", Range: long}), "1 MiB in all")
	require.NoError(t, l.setRule(placement.Rule{Name: "0", Range: long, NoMerge: true}))
}

func TestAResetIsRecentForThirtySeconds(t *testing.T) {
	l := newLog(t)
	require.False(t, l.Placement().GetLatelyReset())
	require.NoError(t, l.message(ResetRange, &quarryv1.ResetRangeRequest{Range: &quarryv1.KeyRange{}}))
	l.serve(29 * time.Second)
	l.reload()
	require.True(t, l.Placement().GetLatelyReset())
	l.serve(time.Second)
	require.False(t, l.Placement().GetLatelyReset())
}

func TestARestoredClusterRepeatsNoRevisionOrLeaseOfTheLostOne(t *testing.T) {
	lost, restored := newLog(t), newLog(t)
	now := time.UnixMilli(restored.now)
	restored.Refound(restored.SafeFloors(Floors{}, now), Founding{}, now)
	restored.reload()
	require.Zero(t, restored.Planners().GetLeases(), "no planner has run")
	require.NoError(t, lost.setRule(placement.Rule{Name: "one"}))
	require.NoError(t, restored.setRule(placement.Rule{Name: "another", NoMerge: true}))
	assert.Greater(t, restored.Placement().GetRevision(), lost.Placement().GetRevision())
	assert.Greater(t, restored.plannerLease(2), lost.plannerLease(1))
}
