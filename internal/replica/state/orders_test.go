package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/orders"
)

const (
	split, merge, recreate      = quarryv1.OrderStep_KIND_SPLIT, quarryv1.OrderStep_KIND_MERGE, quarryv1.OrderStep_KIND_RECREATE
	addPeer, dropPeer, transfer = quarryv1.OrderStep_KIND_ADD_PEER, quarryv1.OrderStep_KIND_REMOVE_PEER, quarryv1.OrderStep_KIND_TRANSFER_LEADER
)

func stepOf(kind quarryv1.OrderStep_Kind, store uint64, keys ...[]byte) *quarryv1.OrderStep {
	return &quarryv1.OrderStep{Kind: kind, Store: store, Keys: keys}
}

func (l *log) call(kind Kind, request, response proto.Message) {
	payload, err := proto.Marshal(request)
	require.NoError(l, err)
	result := l.command(kind, payload)
	require.NoError(l, result.Err)
	require.NoError(l, proto.Unmarshal(result.Body, response))
}

// ordersFor is a store's report.
func (l *log) ordersFor(store uint64, declined ...*quarryv1.Declined) []*quarryv1.Order {
	var response quarryv1.ReportStoreResponse
	l.call(ReportStore, &quarryv1.ReportStoreRequest{Store: store, TakesOrders: true, Declined: declined}, &response)
	return response.GetOrders()
}

func (l *log) announce(pieces ...region.Report) {
	body, _ := encode(pieces)
	require.NoError(l, l.command(Reports, body).Err)
}

func guardOf(r region.Report) *quarryv1.Region {
	return wire.RegionToProto(&region.Span{Region: r.Region})
}

func (l *log) order(o *quarryv1.Order) *quarryv1.AddedOrder {
	var response quarryv1.AddOrdersResponse
	l.call(AddOrders, &quarryv1.AddOrdersRequest{Orders: []*quarryv1.Order{o}}, &response)
	return response.GetAdded()[0]
}

func (l *log) orderSteps(r region.Report, steps ...*quarryv1.OrderStep) uint64 {
	added := l.order(&quarryv1.Order{Region: guardOf(r), Steps: steps})
	require.Empty(l, added.GetCause())
	return added.GetId()
}

func (l *log) lastOutcome() quarryv1.Order_Outcome {
	l.serve(time.Second)
	l.reload()
	if pending, _ := l.Orders(0, 1); len(pending) > 0 {
		return pending[0].GetOutcome()
	}
	ended, _ := l.EndedOrders(l.orders.EndCount-1, 1)
	return ended[0].GetOutcome()
}

// newOrderedLog has two neighbours on stores 1 and 2, of three that take orders.
func newOrderedLog(t *testing.T) (l *log, left, right region.Report) {
	l, left, right = newLog(t), report(1, "a", "m"), report(2, "m", "z")
	l.announce(left, right)
	for store := range uint64(3) {
		l.ordersFor(store + 1)
	}
	return l, left, right
}

func TestImpossibleOrdersAreRefusedWithTheCause(t *testing.T) {
	l, left, right := newOrderedLog(t)
	require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 4, Address: "s:1"}}))
	far, stale := report(3, "zz", ""), left
	l.announce(far)
	stale.Term++
	steps := func(steps ...*quarryv1.OrderStep) *quarryv1.Order {
		return &quarryv1.Order{Region: guardOf(left), Steps: steps}
	}
	for cause, o := range map[string]*quarryv1.Order{
		"1 to 64 steps":           steps(),
		"no kind of step":         steps(stepOf(99, 1)),
		"there is no region 0":    {},
		"is now at version 1":     {Region: guardOf(stale), Steps: []*quarryv1.OrderStep{stepOf(split, 0)}},
		"inside the region":       steps(stepOf(split, 0, []byte("m"))),
		"must rise":               steps(stepOf(split, 0, []byte("c"), []byte("b"))),
		"no step can follow":      steps(stepOf(split, 0), stepOf(addPeer, 3)),
		"names another region":    steps(stepOf(merge, 0)),
		"not neighbours":          {Region: guardOf(left), Other: guardOf(far), Steps: []*quarryv1.OrderStep{stepOf(merge, 0)}},
		"same peers":              {Region: guardOf(left), Other: guardOf(right), Steps: []*quarryv1.OrderStep{stepOf(addPeer, 3), stepOf(merge, 0)}},
		"already":                 steps(stepOf(addPeer, 2)),
		"never registered":        steps(stepOf(addPeer, 9)),
		"store 4 takes no orders": steps(stepOf(addPeer, 4)),
		"not its leader":          steps(stepOf(transfer, 2), stepOf(dropPeer, 2)),
		"must be a peer":          steps(stepOf(transfer, 3)),
		"numbered 6":              steps(stepOf(recreate, 3)),
	} {
		require.Contains(t, l.order(o).GetCause(), cause)
	}
	both := &quarryv1.Order{Region: guardOf(left), Other: guardOf(right), Steps: []*quarryv1.OrderStep{stepOf(merge, 0)}}
	require.Equal(t, l.order(both).GetId(), l.order(both).GetId(), "a repeat adds nothing")
	require.Contains(t, l.order(&quarryv1.Order{Region: guardOf(right), Steps: []*quarryv1.OrderStep{stepOf(split, 0)}}).GetCause(), "has order")

	merged := report(2, "a", "z")
	merged.Epoch.Version++
	l.announce(merged)
	require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
}

func TestOnlyReportsSettleAnOrderThatWasDelivered(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	cancel := func(id uint64) { require.NoError(t, l.message(CancelOrder, &quarryv1.CancelOrderRequest{Id: id})) }
	cancel(l.orderSteps(left, stepOf(addPeer, 3)))
	require.Equal(t, quarryv1.Order_OUTCOME_CANCELLED, l.lastOutcome())

	cancel(func() uint64 { defer l.ordersFor(1); return l.orderSteps(left, stepOf(addPeer, 3)) }())
	l.serve(time.Hour)
	require.Zero(t, l.lastOutcome())
	o := l.ordersFor(1)[0]
	require.True(t, o.GetCancelled())
	l.ordersFor(2, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial()})
	require.Len(t, l.ordersFor(1, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial() + 1}), 1)
	require.Empty(t, l.ordersFor(1, &quarryv1.Declined{Order: o.GetId(), Serial: o.GetSerial()}))
	require.Equal(t, quarryv1.Order_OUTCOME_CANCELLED, l.lastOutcome())

	l.orderSteps(left, stepOf(split, 0, []byte("c")))
	next := func(r *region.Report) { r.Epoch.Version++ }
	l.announce(report(7, "a", "d", next), report(1, "d", "m", next))
	require.Equal(t, quarryv1.Order_OUTCOME_OUTDATED, l.lastOutcome())
}

// The store's side is a model: its region changes only under a step's guard, and its reports and orders are late or repeated.
func TestEachStepOfAMoveHappensOnceWhateverIsRepeatedOrRestarted(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		l, truth, _ := newOrderedLog(t)
		l.orderSteps(truth, stepOf(addPeer, 3), stepOf(dropPeer, 2), stepOf(addPeer, 2), stepOf(dropPeer, 3), stepOf(addPeer, 3), stepOf(dropPeer, 2))
		var received []*quarryv1.Order
		var done []uint32
		history := []region.Report{truth}
		for l.orders.Count() > 0 {
			switch rng.IntN(8) {
			case 0:
				l.reload()
			case 1:
				l.serve(time.Second)
			case 2:
				truth.Term += uint64(rng.IntN(4) / 3)
			case 3:
				l.announce(history[rng.IntN(len(history))])
			case 4:
				l.announce(truth)
			case 5:
				received = append(received, l.ordersFor(1)...)
			default:
				for _, o := range received {
					if sameEpoch(o.GetRegion(), guardOf(truth)) && o.GetRegion().GetTerm() == truth.Term {
						truth.Peers = slices.DeleteFunc(slices.Clone(truth.Peers), func(peer uint64) bool { return peer == orders.PresentStep(o).GetStore() })
						if orders.PresentStep(o).GetKind() == addPeer {
							truth.Peers = append(truth.Peers, orders.PresentStep(o).GetStore())
						}
						truth.Epoch.ConfVer++
						done, history = append(done, o.GetStep()), append(history, truth)
					}
				}
			}
		}
		require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, done, "seed %d", seed)
		require.Equal(t, quarryv1.Order_OUTCOME_DONE, l.lastOutcome())
	}
}

func TestAStoreIsDownWhenSilentAndRemovedForGood(t *testing.T) {
	l, left, _ := newOrderedLog(t)
	require.NoError(t, l.registerAt("s:1", 10))
	removal := func(id uint64) error {
		return l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: id, GiveUpKeys: true})
	}
	require.ErrorContains(t, removal(1), "drain it first")
	l.serve(29 * time.Second)
	l.ordersFor(3)
	l.serve(time.Second)
	l.reload()
	stores, _ := l.Stores(0, 0, 9)
	require.Equal(t, []bool{true, true, false}, []bool{stores[0].GetDown(), stores[1].GetDown(), stores[2].GetDown()})

	for _, id := range []uint64{1, 2, 2} {
		require.NoError(t, removal(id))
	}
	require.Equal(t, 1, l.StoreCount())
	require.ErrorIs(t, l.timestampFor(10), refusal.Fenced)
	require.ErrorContains(t, l.registerAt("s:1", 20), "has been removed")
	late := left
	late.Term++
	require.Equal(t, region.Invalid, l.answers(late)[0].Verdict)
}

func BenchmarkTickWithEveryOrderPending(b *testing.B) {
	l := newLog(b)
	l.ordersFor(1)
	for id := range uint64(orders.MaxPending) {
		r := report(id+1, string(wire.AppendUints(nil, id/128, id%128)), string(wire.AppendUints(nil, id/128, id%128, 0)))
		l.announce(r)
		l.orderSteps(r, stepOf(split, 0))
	}
	for b.Loop() {
		l.serve(time.Second)
	}
}
