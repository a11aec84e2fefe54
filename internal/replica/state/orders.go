package state

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// Limits on orders.
const (
	maxOrders       = 4096
	keptEndedOrders = 4096
	ordersPerCall   = 1024
	ordersPerAnswer = 256
	answerBytes     = 1 << 20
)

// orderTable holds the orders to stores. Heartbeats never look at it: orders are compared with the map
// when their store reports on itself, and at each tick. Its records are replaced, never changed.
type orderTable struct {
	lastID  uint64
	pending *btree.Map[uint64, *quarryv1.Order]
	// byRegion has the order that reserves each region, and byStore the IDs of each store's orders, rising.
	byRegion map[uint64]uint64
	byStore  map[uint64][]uint64
	// ended has the last orders that ended, encoded, oldest first. endCount is the last one's end number.
	ended    [][]byte
	endCount uint64
}

func newOrderTable() orderTable {
	return orderTable{pending: new(btree.Map[uint64, *quarryv1.Order]), byRegion: map[uint64]uint64{}, byStore: map[uint64][]uint64{}}
}

// put adds an order, or replaces the one with its ID.
func (t *orderTable) put(o *quarryv1.Order) {
	t.remove(o.GetId())
	t.pending.Set(o.GetId(), o)
	t.byRegion[o.GetRegion().GetId()] = o.GetId()
	if o.GetOther() != nil && !sparesOther(o) {
		t.byRegion[o.GetOther().GetId()] = o.GetId()
	}
	at, _ := slices.BinarySearch(t.byStore[o.GetStore()], o.GetId())
	t.byStore[o.GetStore()] = slices.Insert(t.byStore[o.GetStore()], at, o.GetId())
}

func (t *orderTable) remove(id uint64) {
	o, found := t.pending.Delete(id)
	if !found {
		return
	}
	delete(t.byRegion, o.GetRegion().GetId())
	if !sparesOther(o) {
		delete(t.byRegion, o.GetOther().GetId())
	}
	t.byStore[o.GetStore()] = slices.DeleteFunc(t.byStore[o.GetStore()], func(other uint64) bool { return other == id })
}

// sparesOther says that an order's merge will never be sent.
func sparesOther(o *quarryv1.Order) bool {
	return o.GetOther() != nil && o.GetCancelled() && presentStep(o).GetKind() != quarryv1.OrderStep_KIND_MERGE
}

// reserving returns the order that keeps others from a region. Before version 5 a merge that would never be sent did too.
func (t *orderTable) reserving(version Version, id uint64) (*quarryv1.Order, bool) {
	held, reserved := t.pending.Get(t.byRegion[id])
	if !reserved && version < Version5 {
		t.pending.Scan(func(_ uint64, o *quarryv1.Order) bool {
			held, reserved = o, sparesOther(o) && o.GetOther().GetId() == id
			return !reserved
		})
	}
	return held, reserved
}

// endOrder is the only way in which an order ends.
func (m *Machine) endOrder(o *quarryv1.Order, outcome quarryv1.Order_Outcome, detail string) {
	m.takeRoom(o)
	t := &m.orders
	t.remove(o.GetId())
	t.endCount++
	// What is kept has no keys, so that it is small.
	record := &quarryv1.Order{
		Id: o.GetId(), Region: &quarryv1.Region{Id: o.GetRegion().GetId(), Bytes: o.GetRegion().GetBytes()}, Step: o.GetStep(), Store: o.GetStore(),
		AddedMillis: o.GetAddedMillis(), Outcome: outcome, Detail: detail, EndNumber: t.endCount,
	}
	if o.GetOther() != nil {
		record.Other = &quarryv1.Region{Id: o.GetOther().GetId()}
	}
	for _, s := range o.GetSteps() {
		record.Steps = append(record.Steps, &quarryv1.OrderStep{Kind: s.GetKind(), Store: s.GetStore()})
	}
	// Only text that is not UTF-8 fails to encode, and a store's was decoded from the log.
	encoded, _ := proto.Marshal(record)
	t.ended = append(t.ended[max(len(t.ended)+1-keptEndedOrders, 0):], encoded)
}

func (m *Machine) addOrders(at step, request *quarryv1.AddOrdersRequest) (*quarryv1.AddOrdersResponse, error) {
	if len(request.GetOrders()) > ordersPerCall {
		return nil, refusal.Invalid.Because("%d orders are past the limit of %d in one call", len(request.GetOrders()), ordersPerCall)
	}
	response := &quarryv1.AddOrdersResponse{}
	for _, given := range request.GetOrders() {
		id, err := m.addOrder(at, given)
		added := &quarryv1.AddedOrder{Id: id}
		if err != nil {
			refused := refusal.From(err)
			added.Cause, added.Reason = refused.Cause, quarryv1.Refusal_Reason(refused.Reason)
		}
		response.Added = append(response.Added, added)
	}
	return response, nil
}

func (m *Machine) addOrder(at step, given *quarryv1.Order) (id uint64, err error) {
	t := &m.orders
	for _, named := range []*quarryv1.Region{given.GetRegion(), given.GetOther()} {
		// An order that the map shows to be over reserves nothing, and no new one repeats it.
		if held, reserved := t.pending.Get(t.byRegion[named.GetId()]); reserved && at.version >= Version5 {
			m.settle(held)
		}
		held, reserved := t.reserving(at.version, named.GetId())
		switch {
		case !reserved:
		case !held.GetCancelled() && held.GetRegion().GetId() == given.GetRegion().GetId() && held.GetOther().GetId() == given.GetOther().GetId() &&
			slices.EqualFunc(held.GetSteps(), given.GetSteps(), func(a, b *quarryv1.OrderStep) bool { return proto.Equal(a, b) }):
			return held.GetId(), nil
		default:
			return 0, refusal.Invalid.Because("region %d has order %d already", named.GetId(), held.GetId())
		}
	}
	if t.pending.Len() == maxOrders {
		return 0, refusal.Overloaded.Because("the cluster already has its limit of %d pending orders", maxOrders)
	}
	if at.version >= Version5 && isRecreation(given) {
		return m.addRecreation(at, given)
	}
	o := &quarryv1.Order{Steps: given.GetSteps(), AddedMillis: at.now}
	if o.Region, err = m.guarded(given.GetRegion()); err != nil {
		return 0, err
	}
	if given.GetOther() != nil {
		if o.Other, err = m.guarded(given.GetOther()); err != nil {
			return 0, err
		}
	}
	if err := m.checkOrder(at.version, o); err != nil {
		return 0, refusal.Invalid.If(err)
	}
	return m.startOrder(at, o), nil
}

func (m *Machine) startOrder(at step, o *quarryv1.Order) (id uint64) {
	m.orders.lastID = max(m.orders.lastID+1, at.position)
	o.Id = m.orders.lastID
	m.arm(o)
	return o.GetId()
}

// guarded returns what the map holds of a region, if that is at the epoch and term named.
func (m *Machine) guarded(named *quarryv1.Region) (*quarryv1.Region, error) {
	held := m.findRegion(named.GetId())
	if held == nil {
		return nil, refusal.NotFound.Because("there is no region %d", named.GetId())
	}
	if !sameEpoch(held, named) || held.GetTerm() != named.GetTerm() {
		return nil, refusal.NotFound.Because("region %d is now at version %d, conf_ver %d and term %d",
			held.GetId(), held.GetEpoch().GetVersion(), held.GetEpoch().GetConfVer(), held.GetTerm())
	}
	return held, nil
}

func (m *Machine) cancelOrder(_ step, request *quarryv1.CancelOrderRequest) (*quarryv1.CancelOrderResponse, error) {
	o, found := m.orders.pending.Get(request.GetId())
	switch {
	case !found:
		return nil, refusal.NotFound.Because("there is no pending order %d: it may have ended", request.GetId())
	case o.GetDelivered():
		o = proto.CloneOf(o)
		o.Cancelled = true
		m.orders.put(o)
	default:
		m.endOrder(o, quarryv1.Order_OUTCOME_CANCELLED, "")
	}
	return &quarryv1.CancelOrderResponse{}, nil
}

// ordersInTurn returns the orders that a store may be told of in one answer. From version 5 on, all that it knows of come
// first, so that an older order which comes to the store displaces none, and those that cannot end hide no others.
func (m *Machine) ordersInTurn(at step, store uint64) []*quarryv1.Order {
	var told, others []*quarryv1.Order
	for _, id := range m.orders.byStore[store] {
		switch o, _ := m.orders.pending.Get(id); {
		case at.version >= Version5 && o.GetDelivered():
			told = append(told, o)
		case len(others) < ordersPerAnswer:
			others = append(others, o)
		}
	}
	return append(told, others...)
}

// settleOrdersOf settles the orders that a store is about to be told of, and ends those that it has declined.
func (m *Machine) settleOrdersOf(at step, id uint64, declined []*quarryv1.Declined) {
	t := &m.orders
	for _, o := range m.ordersInTurn(at, id) {
		m.settle(o)
	}
	for _, d := range declined {
		switch o, _ := t.pending.Get(d.GetOrder()); {
		case o.GetStore() != id || o.GetSerial() != d.GetSerial():
		case o.GetCancelled():
			m.endOrder(o, quarryv1.Order_OUTCOME_CANCELLED, "")
		default:
			m.endOrder(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d: %.200s", id, d.GetCause()))
		}
	}
}

// deliverOrders returns the orders that a store is told of, and whether any that it has been told of before is left out.
func (m *Machine) deliverOrders(at step, s *store) (orders []*quarryv1.Order, cut bool) {
	t, bytes, told := &m.orders, 0, 0
	for _, o := range m.ordersInTurn(at, s.record.GetId()) {
		if !s.status.takesOrders || bytes > answerBytes {
			break
		}
		if !o.GetDelivered() {
			if at.version >= Version5 && (m.awaitedBy(o) != 0 || !m.stands(o)) {
				continue
			}
			o = proto.CloneOf(o)
			o.Delivered = true
			t.pending.Set(o.GetId(), o)
		}
		orders, bytes = append(orders, o), bytes+proto.Size(o)
	}
	for _, id := range t.byStore[s.record.GetId()] {
		o, _ := t.pending.Get(id)
		told += int(bit(o.GetDelivered()))
	}
	return orders, told > len(orders)
}

// Orders returns, in order, up to limit of the pending orders whose ID is above after, and whether there are more.
func (m *Machine) Orders(after uint64, limit int) (page []*quarryv1.Order, more bool) {
	var waits []string
	m.mu.RLock()
	m.orders.pending.Ascend(after, func(id uint64, o *quarryv1.Order) bool {
		more = len(page) == limit
		if !more && id != after {
			page, waits = append(page, o), append(waits, m.waitsFor(o))
		}
		return !more
	})
	m.mu.RUnlock()
	for i := range page {
		page[i] = proto.CloneOf(page[i])
		page[i].Detail = waits[i]
	}
	return page, more
}

func (m *Machine) waitsFor(o *quarryv1.Order) string {
	s, target := m.stores.byID[o.GetStore()], m.stores.byID[presentStep(o).GetStore()]
	switch awaited := m.awaitedBy(o); {
	case awaited != 0:
		return fmt.Sprintf("store %d to say what it holds, or to be removed", awaited)
	case m.stores.isDown(s):
		return "its store, which is down, to come back or be removed, or for another leader"
	case !s.status.takesOrders:
		return "its store to take orders"
	case !o.GetDelivered():
		return "its store's next report"
	case o.GetCancelled():
		return "its store to decline the step, or finish it"
	case target != nil && m.stores.isDown(target):
		return "the other store, which is down"
	default:
		return "its store to carry out the step, and report the region"
	}
}

// EndedOrders is Orders for the last that ended, by their end numbers.
func (m *Machine) EndedOrders(after uint64, limit int) (page []*quarryv1.Order, more bool) {
	m.mu.RLock()
	kept := m.orders.ended
	m.mu.RUnlock()
	decode := func(i int) *quarryv1.Order {
		o := new(quarryv1.Order)
		_ = proto.Unmarshal(kept[i], o) // It was encoded by endOrder.
		return o
	}
	kept = kept[sort.Search(len(kept), func(i int) bool { return decode(i).GetEndNumber() > after }):]
	for i := range min(len(kept), limit) {
		page = append(page, decode(i))
	}
	return page, len(kept) > limit
}

func saveOrders(all *tables) []byte {
	t := &all.orders
	buf := wire.AppendUints(nil, t.lastID, t.endCount, uint64(len(t.ended)))
	for _, encoded := range t.ended {
		buf = wire.AppendBytes(buf, encoded)
	}
	// Pending orders have no text.
	buf, _ = appendRecords(buf, t.pending.Values())
	return buf
}

func loadOrders(all *tables, d *wire.Decoder) {
	t := &all.orders
	t.lastID, t.endCount = d.Uint(), d.Uint()
	readEach(d, func() { t.ended = append(t.ended, slices.Clone(d.Bytes())) })
	readRecords(d, t.put)
}
