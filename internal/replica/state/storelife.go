package state

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// downAfter is how much uptime a store can be silent for and still be up.
const downAfter = 30 * tickMillis

// storeStatus is what a store last said of itself, less the room that orders have taken since.
type storeStatus struct {
	capacity, available uint64
	takesOrders         bool
	// registered is the uptime of the last registration that counted as a sign of life.
	registered int64
	// tookOrders is takesOrders as of its last report, which a new process does not clear.
	tookOrders bool
	// taken is the room that orders have taken since its last report, and takenBefore what they took between its last two,
	// which the last may have been measured without.
	taken, takenBefore uint64
}

// silence is the uptime since the store last registered or reported.
func (t *storeTable) silence(s *store) int64 {
	return t.uptime - max(s.status.registered, s.leasedUntil.Load()-storeLease)
}

func (t *storeTable) isDown(s *store) bool { return t.silence(s) >= downAfter }

// list returns a store as callers see it.
func (m *Machine) list(s *store) *quarryv1.Store {
	record := s.current().describe()
	if m.Version() >= Version4 {
		record.Unowned, record.SilentMillis, record.Down = !s.hasOwner(), m.stores.silence(s), m.stores.isDown(s)
		record.CapacityBytes, record.AvailableBytes, record.TakesOrders = s.status.capacity, s.status.available, s.status.takesOrders
		record.AvailableBytes -= min(s.status.available, s.status.takenBefore)
		// A process that died before its first report leaves a store whose silence still means that it is lost.
		missed := record.GetSilentMillis() > wire.TwoStoreReports(len(m.stores.sorted)-m.stores.removed).Milliseconds()
		record.TakesOrders = record.GetTakesOrders() || missed && s.status.tookOrders
		m.roll.describe(s, record)
	}
	return record
}

func errRemoved(id uint64) error {
	return refusal.Fenced.Because("store %d has been removed, and its ID cannot be used again", id)
}

func (m *Machine) reportStore(at step, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	id := request.GetStore()
	if s := m.stores.byID[id]; s != nil && s.record.GetRemoved() {
		return nil, errRemoved(id)
	}
	s, err := m.stores.find(id)
	if err == nil {
		err = m.stores.checkSession(s, request.GetSession())
	}
	if err != nil {
		return nil, err
	}
	most := ordersPerAnswer
	if at.version >= Version5 {
		most = maxOrders
	}
	if request.GetAvailableBytes() > request.GetCapacityBytes() || len(request.GetDeclined()) > most {
		return nil, refusal.Invalid.Because("a store's report has no more room than capacity, and declines at most %d orders", most)
	}
	if at.version >= Version5 && (len(request.GetAnswer().GetKept()) > maxKept || proto.Size(request.GetAnswer()) > maxKeptBytes) {
		return nil, refusal.Invalid.Because("an answer to a roll call names at most %d copies, in %d KiB", maxKept, maxKeptBytes>>10)
	}
	m.stores.hear(at, id)
	s.status.takesOrders = request.GetTakesOrders()
	if at.version >= Version5 {
		s.status.tookOrders, s.roll.answers = request.GetTakesOrders(), request.GetAnswersRollCalls()
		m.takeAnswer(s, request.GetAnswer())
		if slices.Contains(s.sessions, request.GetSession()) {
			m.stores.renew(request.GetSession())
		}
	}
	response := &quarryv1.ReportStoreResponse{Draining: s.record.GetDraining(), RollCall: m.roll.due(s)}
	m.settleOrdersOf(at, id, request.GetDeclined())
	s.status.capacity, s.status.available = request.GetCapacityBytes(), request.GetAvailableBytes()
	s.status.takenBefore, s.status.taken = s.status.taken, 0
	response.Orders, response.Cut = m.deliverOrders(at, s)
	response.NextMillis = wire.StoreReportPeriod(len(m.stores.sorted)-m.stores.removed, m.orders.pending.Len() > 0).Milliseconds()
	return response, nil
}

func (m *Machine) drainStore(at step, request *quarryv1.DrainStoreRequest) (*quarryv1.DrainStoreResponse, error) {
	s, err := m.stores.find(request.GetStore())
	if err != nil {
		return nil, err
	}
	if s.record.GetDraining() == request.GetCancel() {
		m.stores.amend(at, s, func(record *quarryv1.Store) { record.Draining = !request.GetCancel() })
	}
	if at.version >= Version5 && !request.GetCancel() {
		m.endArrivals(request.GetStore())
	}
	return &quarryv1.DrainStoreResponse{}, nil
}

// endArrivals ends the orders that are about to bring a region to a draining store. Later steps are checked in their turn.
func (m *Machine) endArrivals(store uint64) {
	for _, o := range m.orders.pending.Values() {
		if s := presentStep(o); !o.GetDelivered() && s.GetStore() == store && (s.GetKind() == quarryv1.OrderStep_KIND_ADD_PEER || isRecreation(o)) {
			m.endOrder(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d is draining", store))
		}
	}
}

// removeStore leaves it to the leader to check what the store holds, which takes a scan of the map.
func (m *Machine) removeStore(at step, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	id := request.GetStore()
	s, givesUp := m.stores.byID[id], request.GetGiveUpKeys() && at.version >= Version5
	var err error
	switch {
	case s == nil:
		err = m.removeUnknown(at, id, givesUp)
	case !givesUp && m.stores.isDown(s) && len(s.displaced.regions) > 0:
		err = refusal.Invalid.Because("store %d may have the last copy of keys such as %s, which a reset or another store's report took from it before it could be asked: "+
			"start it, or if it is gone for good, accept the loss of their keys with --give-up-keys", id, keytext.Range(s.displaced.regions[0].Range))
	case !s.record.GetRemoved():
		err = m.removeKnown(at, s, request.GetOnlyIfDown() && at.version >= Version5)
	}
	if err != nil {
		return nil, err
	}
	if s = m.stores.byID[id]; givesUp {
		m.giveUp(s)
	} else if !s.roll.givenUp {
		s.displaced = displacement{}
	}
	s.roll.kept = nil
	return &quarryv1.RemoveStoreResponse{}, nil
}

// giveUp may be repeated, to confirm it.
func (m *Machine) giveUp(s *store) {
	if !s.roll.givenUp {
		s.displaced.after = m.orders.lastID
	}
	// The copies that it has named are lost with it, like those that were taken from it unasked.
	for _, kept := range s.roll.kept {
		s.displaced.add(new(wire.RegionFromProto(kept)), m.orders.lastID)
	}
	s.roll.givenUp, s.roll.doubted = true, false
}

func (m *Machine) removeKnown(at step, s *store, onlyIfDown bool) error {
	// One that is down may only be cut off, with regions to write to. The process of a drained one may run other stores.
	if m.stores.isDown(s) {
		m.stores.depose(at.version, s, len(s.sessions), 0)
	} else if !s.record.GetDraining() || onlyIfDown {
		return refusal.Invalid.Because("store %d is up: drain it first, or stop it and wait %d s until it is down", s.record.GetId(), downAfter/1000)
	}
	m.stores.setOwner(s, nil, ownership{})
	m.stores.amend(at, s, func(record *quarryv1.Store) { record.Removed, record.Draining, record.Labels = true, false, nil })
	m.settleOrders()
	return nil
}

// removeUnknown records the end of a store whose registration a restore or forced recovery may have lost. Until then no
// report can name it as a peer.
func (m *Machine) removeUnknown(at step, id uint64, givesUp bool) error {
	switch from := m.roll.missingFrom; {
	case from == 0 || id == 0:
		return refusal.NotFound.If(unknownStore(id))
	case !givesUp:
		return refusal.NotFound.Because("store %d is not registered: if a restore or recovery has lost it, and it is gone for good, accept the loss of its keys with --give-up-keys", id)
	case m.stores.uptime < from:
		return refusal.Invalid.Because("store %d may yet register: it is down %d s after the restore or recovery", id, downAfter/1000)
	}
	err := m.stores.checkRoomFor(id)
	if err == nil {
		m.stores.put(&quarryv1.Store{Id: id, Position: at.position, Removed: true})
	}
	return err
}

func saveStatuses(all *tables) (buf []byte) {
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, s.status.capacity, s.status.available, bit(s.status.takesOrders), uint64(s.status.registered))
	}
	return buf
}

func loadStatuses(all *tables, d *wire.Decoder) {
	for _, s := range all.stores.sorted {
		s.status = storeStatus{capacity: d.Uint(), available: d.Uint(), takesOrders: d.Uint() != 0, registered: int64(d.Uint())}
	}
}

func saveTookOrders(all *tables) (buf []byte) {
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, bit(s.status.tookOrders))
	}
	return buf
}

func loadTookOrders(all *tables, d *wire.Decoder) {
	for _, s := range all.stores.sorted {
		s.status.tookOrders = d.Uint() != 0
	}
}
