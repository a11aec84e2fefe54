// Package orders holds the orders to stores, and follows each through its steps as the map changes.
//
// A region is reserved by at most one pending order. A step names the epoch and term at which it may be carried out. Once its
// store has been told of it, cancelling only marks the order: the step may still happen, so it stays until the store declines
// it or the map shows what became of it.
package orders

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Limits on orders.
const (
	MaxPending      = 4096
	keptEndedOrders = 4096
	ordersPerCall   = 1024
	PerAnswer       = 256
	answerBytes     = 1 << 20
)

// Table holds the orders to stores. Heartbeats never look at it: orders are compared with the map
// when their store reports on itself, and at each tick. Its records are replaced, never changed.
type Table struct {
	LastID  uint64
	pending *btree.Map[uint64, *quarryv1.Order]
	// byRegion has the order that reserves each region, and byStore the IDs of each store's orders, rising.
	byRegion map[uint64]uint64
	byStore  map[uint64][]uint64
	// ended has the last orders that ended, encoded, oldest first. EndCount is the last one's end number.
	ended    [][]byte
	EndCount uint64

	// Stores is the store table in force.
	Stores   Stores
	Planners Planners
	// Recreations is nil unless the store table of version 5 is in force.
	Recreations Recreations
	regions     *regionmap.Map
	version     rules.Version
	// guardSpan is working space.
	guardSpan region.Span
}

// New returns an empty table, whose Stores and Planners the caller sets.
func New(version rules.Version, regions *regionmap.Map) *Table {
	return &Table{version: version, regions: regions, pending: new(btree.Map[uint64, *quarryv1.Order]), byRegion: map[uint64]uint64{}, byStore: map[uint64][]uint64{}}
}

// Enter puts a newer version in force.
func (t *Table) Enter(version rules.Version) { t.version = version }

// copyOf returns an order whose own fields may be set. It shares the regions, steps and reservations, whose keys can be long.
func copyOf(o *quarryv1.Order) *quarryv1.Order {
	copied := new(quarryv1.Order)
	o.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	return copied
}

// put adds an order, or replaces the one with its ID.
func (t *Table) put(o *quarryv1.Order) {
	t.remove(o.GetId())
	t.pending.Set(o.GetId(), o)
	t.byRegion[o.GetRegion().GetId()] = o.GetId()
	if o.GetOther() != nil && !sparesOther(o) {
		t.byRegion[o.GetOther().GetId()] = o.GetId()
	}
	at, _ := slices.BinarySearch(t.byStore[o.GetStore()], o.GetId())
	t.byStore[o.GetStore()] = slices.Insert(t.byStore[o.GetStore()], at, o.GetId())
}

func (t *Table) remove(id uint64) {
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
	return o.GetOther() != nil && o.GetCancelled() && PresentStep(o).GetKind() != quarryv1.OrderStep_KIND_MERGE
}

// reserving returns the order that keeps others from a region. Before version 5 a merge that would never be sent did too.
func (t *Table) reserving(version rules.Version, id uint64) (*quarryv1.Order, bool) {
	held, reserved := t.pending.Get(t.byRegion[id])
	if !reserved && version < rules.Version5 {
		t.pending.Scan(func(_ uint64, o *quarryv1.Order) bool {
			held, reserved = o, sparesOther(o) && o.GetOther().GetId() == id
			return !reserved
		})
	}
	return held, reserved
}

// End is the only way in which an order ends.
func (t *Table) End(o *quarryv1.Order, outcome quarryv1.Order_Outcome, detail string) {
	t.takeRoom(o)
	t.remove(o.GetId())
	t.EndCount++
	// What is kept has no keys, so that it is small.
	record := &quarryv1.Order{
		Id: o.GetId(), Region: &quarryv1.Region{Id: o.GetRegion().GetId(), Bytes: o.GetRegion().GetBytes()}, Step: o.GetStep(), Store: o.GetStore(),
		AddedMillis: o.GetAddedMillis(), Outcome: outcome, Detail: detail, EndNumber: t.EndCount, Purpose: o.GetPurpose(),
	}
	if o.GetOther() != nil {
		record.Other = &quarryv1.Region{Id: o.GetOther().GetId()}
	}
	for _, s := range o.GetSteps() {
		kept := &quarryv1.OrderStep{Kind: s.GetKind(), Store: s.GetStore()}
		if Brings(s) {
			kept.Leaving = dropped(s)
		}
		record.Steps = append(record.Steps, kept)
	}
	// Only text that is not UTF-8 fails to encode, and a store's was decoded from the log.
	encoded, _ := proto.Marshal(record)
	t.ended = append(t.ended[max(len(t.ended)+1-keptEndedOrders, 0):], encoded)
}

// Add takes or refuses each of a request's orders.
func (t *Table) Add(at rules.Step, request *quarryv1.AddOrdersRequest) (*quarryv1.AddOrdersResponse, error) {
	if err := cmp.Or(ValidateCount(len(request.GetOrders())), t.checkLease(request.GetPlan())); err != nil {
		return nil, err
	}
	response := &quarryv1.AddOrdersResponse{}
	for _, given := range request.GetOrders() {
		if at.Version < rules.Version8 {
			for _, s := range given.GetSteps() {
				s.Tenants = nil
			}
		}
		id, err := t.addOrder(at, request.GetPlan(), given)
		added := &quarryv1.AddedOrder{Id: id}
		if err != nil {
			refused := refusal.From(err)
			added.Cause, added.Reason = refused.Cause, quarryv1.Refusal_Reason(refused.Reason)
		}
		response.Added = append(response.Added, added)
	}
	return response, nil
}

func (t *Table) addOrder(at rules.Step, plan *quarryv1.PlanBasis, given *quarryv1.Order) (id uint64, err error) {
	if err := t.checkPlanned(plan, given); err != nil {
		return 0, err
	}
	for _, named := range []*quarryv1.Region{given.GetRegion(), given.GetOther()} {
		// An order that the map shows to be over reserves nothing, and no new one repeats it.
		if held, reserved := t.pending.Get(t.byRegion[named.GetId()]); reserved && at.Version >= rules.Version5 {
			t.settle(held)
		}
		held, reserved := t.reserving(at.Version, named.GetId())
		switch {
		case !reserved:
		case !held.GetCancelled() && held.GetRegion().GetId() == given.GetRegion().GetId() && held.GetOther().GetId() == given.GetOther().GetId() &&
			slices.EqualFunc(held.GetSteps(), given.GetSteps(), func(a, b *quarryv1.OrderStep) bool { return proto.Equal(a, b) }):
			return held.GetId(), nil
		default:
			return 0, refusal.Invalid.Because("region %d has order %d already", named.GetId(), held.GetId())
		}
	}
	if t.pending.Len() == MaxPending {
		return 0, refusal.Overloaded.Because("the cluster already has its limit of %d pending orders", MaxPending)
	}
	if at.Version >= rules.Version5 && t.Recreations != nil && IsRecreation(given) {
		return t.Recreations.AddRecreation(at, given)
	}
	o := &quarryv1.Order{Steps: given.GetSteps(), AddedMillis: at.Now}
	if at.Version >= rules.Version6 {
		if o.Purpose = given.GetPurpose(); len(o.GetPurpose()) > maxPurposeBytes {
			return 0, refusal.Invalid.Because("an order's purpose has at most %d bytes", maxPurposeBytes)
		}
	}
	if o.Region, err = t.Guarded(given.GetRegion()); err != nil {
		return 0, err
	}
	if given.GetOther() != nil {
		if o.Other, err = t.Guarded(given.GetOther()); err != nil {
			return 0, err
		}
	}
	if err := t.Check(at.Version, o); err != nil {
		return 0, refusal.Invalid.If(err)
	}
	return t.Start(at, o), nil
}

// Start gives an order that has been checked its ID, and readies its first step.
func (t *Table) Start(at rules.Step, o *quarryv1.Order) (id uint64) {
	t.LastID = max(t.LastID+1, at.Position)
	o.Id = t.LastID
	t.arm(o)
	return o.GetId()
}

// Guarded returns what the map holds of a region, if that is at the epoch and term named.
func (t *Table) Guarded(named *quarryv1.Region) (*quarryv1.Region, error) {
	held := t.findRegion(named.GetId())
	if held == nil {
		return nil, refusal.NotFound.Because("there is no region %d", named.GetId())
	}
	if !sameEpoch(held, named) || held.GetTerm() != named.GetTerm() {
		return nil, refusal.NotFound.Because("region %d is now at version %d, conf_ver %d and term %d",
			held.GetId(), held.GetEpoch().GetVersion(), held.GetEpoch().GetConfVer(), held.GetTerm())
	}
	return held, nil
}

// Cancel ends an order at once, unless its store has been told of it.
func (t *Table) Cancel(_ rules.Step, request *quarryv1.CancelOrderRequest) (*quarryv1.CancelOrderResponse, error) {
	if err := t.checkLease(request.GetPlan()); err != nil {
		return nil, err
	}
	o, found := t.pending.Get(request.GetId())
	if !found {
		return nil, refusal.NotFound.Because("there is no pending order %d: it may have ended", request.GetId())
	}
	t.cancel(o)
	return &quarryv1.CancelOrderResponse{}, nil
}

func (t *Table) cancel(o *quarryv1.Order) {
	if o.GetDelivered() {
		o = copyOf(o)
		o.Cancelled = true
		t.put(o)
	} else {
		t.End(o, quarryv1.Order_OUTCOME_CANCELLED, "")
	}
}

// ordersInTurn returns the orders that a store may be told of in one answer. From version 5 on, all that it knows of come first,
// so that an older order which comes to the store displaces none, and those that cannot end, or are held, hide no others.
func (t *Table) ordersInTurn(at rules.Step, store uint64) []*quarryv1.Order {
	var told, others, held []*quarryv1.Order
	for _, id := range t.byStore[store] {
		switch o, _ := t.pending.Get(id); {
		case at.Version >= rules.Version5 && o.GetDelivered():
			told = append(told, o)
		case len(others) == PerAnswer:
		case t.heldFor(o) != "":
			held = append(held, o)
		default:
			others = append(others, o)
		}
	}
	return slices.Concat(told, others, held)
}

// SettleOf settles the orders that a store is about to be told of, and ends those that it has declined.
func (t *Table) SettleOf(at rules.Step, id uint64, declined []*quarryv1.Declined) {
	for _, o := range t.ordersInTurn(at, id) {
		t.settle(o)
	}
	for _, d := range declined {
		switch o, _ := t.pending.Get(d.GetOrder()); {
		case o.GetStore() != id || o.GetSerial() != d.GetSerial():
		case o.GetCancelled():
			t.End(o, quarryv1.Order_OUTCOME_CANCELLED, "")
		default:
			t.End(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d: %.200s", id, d.GetCause()))
		}
	}
}

// Deliver returns the orders that a store is told of, and whether any that it has been told of before is left out.
func (t *Table) Deliver(at rules.Step, store uint64) (orders []*quarryv1.Order, cut bool) {
	bytes, told, takesOrders := 0, 0, t.Stores.Standing(store).TakesOrders
	for _, o := range t.ordersInTurn(at, store) {
		if !takesOrders || bytes > answerBytes {
			break
		}
		if t.withheld(o) {
			continue
		}
		if !o.GetDelivered() {
			if at.Version >= rules.Version5 && (t.awaitedBy(o) != 0 || !t.stands(o)) {
				continue
			}
			// SettleOf has not seen those that came into turn as it held others.
			if o = t.withPresentRoles(o); at.Version >= rules.Version5 && t.heldFor(o) != "" {
				continue
			}
			o = copyOf(o)
			o.Delivered = true
			t.pending.Set(o.GetId(), o)
		}
		orders, bytes = append(orders, o), bytes+proto.Size(o)
	}
	for _, id := range t.byStore[store] {
		o, _ := t.pending.Get(id)
		told += int(rules.Bit(o.GetDelivered()))
	}
	return orders, told > len(orders)
}

// Page finds, in order, up to limit of the pending orders whose ID is above after, and whether there are more.
// The function that it returns adds what each waits for, and needs no lock. Their regions and steps are the table's, and must not be changed.
func (t *Table) Page(after uint64, limit int) func() (page []*quarryv1.Order, more bool) {
	var page []*quarryv1.Order
	var waits []string
	more := false
	t.pending.Ascend(after, func(id uint64, o *quarryv1.Order) bool {
		more = len(page) == limit
		if !more && id != after {
			page, waits = append(page, o), append(waits, t.waitsFor(o))
		}
		return !more
	})
	return func() ([]*quarryv1.Order, bool) {
		for i, o := range page {
			page[i] = copyOf(o)
			page[i].Detail = waits[i]
		}
		return page, more
	}
}

func (t *Table) waitsFor(o *quarryv1.Order) string {
	s, target := t.Stores.Standing(o.GetStore()), t.Stores.Standing(PresentStep(o).GetStore())
	switch awaited, held := t.awaitedBy(o), t.heldFor(o); {
	case awaited != 0:
		return fmt.Sprintf("store %d to say what it holds, or to be removed", awaited)
	case s.Down:
		return "its store, which is down, to come back or be removed, or for another leader"
	case !s.TakesOrders:
		return "its store to take orders"
	case !o.GetDelivered() || t.withheld(o):
		return cmp.Or(held, "its store's next report")
	case o.GetCancelled():
		return "its store to decline the step, or finish it"
	case target.Down:
		return "the other store, which is down"
	case Brings(PresentStep(o)) && slices.Contains(o.GetRegion().GetLearners(), PresentStep(o).GetStore()):
		return "the learner to catch up, and be made a peer"
	default:
		return "its store to carry out the step, and report the region"
	}
}

// Ended is Page for the last orders that ended, by their end numbers.
func (t *Table) Ended(after uint64, limit int) func() (page []*quarryv1.Order, more bool) {
	kept := t.ended
	return func() ([]*quarryv1.Order, bool) { return pageOfEnded(kept, after, limit) }
}

func pageOfEnded(kept [][]byte, after uint64, limit int) (page []*quarryv1.Order, more bool) {
	decode := func(i int) *quarryv1.Order {
		o := new(quarryv1.Order)
		_ = proto.Unmarshal(kept[i], o) // It was encoded by End.
		return o
	}
	kept = kept[sort.Search(len(kept), func(i int) bool { return decode(i).GetEndNumber() > after }):]
	for i := range min(len(kept), limit) {
		page = append(page, decode(i))
	}
	return page, len(kept) > limit
}

// Pending returns the pending orders, by ID. They must not be changed.
func (t *Table) Pending() []*quarryv1.Order { return t.pending.Values() }

// Count returns how many orders are pending.
func (t *Table) Count() int { return t.pending.Len() }

// OfRegion returns the order that reserves a region.
func (t *Table) OfRegion(id uint64) (o *quarryv1.Order, found bool) {
	return t.pending.Get(t.byRegion[id])
}

// Sections are the table's part of a snapshot.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{{Number: 42, Stream: t.captureOrders, Load: t.loadOrders}}
}

func (t *Table) captureOrders() rules.Content {
	lastID, endCount, ended, pending := t.LastID, t.EndCount, t.ended, t.pending.Values()
	return func(e *rules.Encoder) {
		e.Uints(lastID, endCount, uint64(len(ended)))
		for _, encoded := range ended {
			e.Bytes(encoded)
		}
		rules.WriteRecords(e, pending)
	}
}

func (t *Table) loadOrders(d *wire.Decoder) {
	t.LastID, t.EndCount = d.Uint(), d.Uint()
	rules.ReadEach(d, func() { t.ended = append(t.ended, slices.Clone(d.Bytes())) })
	rules.ReadRecords(d, t.put)
}

// EndArrivals ends the orders that are about to bring a region to a draining store. Later steps are checked in their turn.
func (t *Table) EndArrivals(store uint64) {
	for _, o := range t.pending.Values() {
		if s := PresentStep(o); !o.GetDelivered() && s.GetStore() == store && (Brings(s) || IsRecreation(o)) {
			t.End(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d is draining", store))
		}
	}
}

// ValidateCount refuses more orders than one call may add.
func ValidateCount(orders int) error {
	if orders > ordersPerCall {
		return refusal.Invalid.Because("%d orders are past the limit of %d in one call", orders, ordersPerCall)
	}
	return nil
}
