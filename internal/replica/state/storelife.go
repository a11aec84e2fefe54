package state

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// downAfter is how much uptime a store can be silent for and still be up.
const downAfter = 30 * tickMillis

// storeStatus is what a store last said of itself.
type storeStatus struct {
	capacity, available uint64
	takesOrders         bool
	// registered is the uptime of its last registration.
	registered int64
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
	if request.GetAvailableBytes() > request.GetCapacityBytes() || len(request.GetDeclined()) > ordersPerAnswer {
		return nil, refusal.Invalid.Because("a store's report has no more room than capacity, and declines at most %d orders", ordersPerAnswer)
	}
	m.stores.hear(at, id)
	s.status.capacity, s.status.available, s.status.takesOrders = request.GetCapacityBytes(), request.GetAvailableBytes(), request.GetTakesOrders()
	response := &quarryv1.ReportStoreResponse{Orders: m.deliverOrders(s, request.GetDeclined()), Draining: s.record.GetDraining()}
	response.NextMillis = wire.StoreReportPeriod(len(m.stores.sorted), m.orders.pending.Len() > 0).Milliseconds()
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
	return &quarryv1.DrainStoreResponse{}, nil
}

// removeStore leaves it to the leader to check what the store holds, which takes a scan of the map.
func (m *Machine) removeStore(at step, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	id := request.GetStore()
	if s := m.stores.byID[id]; s != nil && s.record.GetRemoved() {
		return &quarryv1.RemoveStoreResponse{}, nil
	}
	s, err := m.stores.find(id)
	if err != nil {
		return nil, err
	}
	// One that is down may only be cut off, with regions to write to. The process of a drained one may run other stores.
	if m.stores.isDown(s) {
		m.stores.depose(s, len(s.sessions), 0)
	} else if !s.record.GetDraining() {
		return nil, refusal.Invalid.Because("store %d is up: drain it first, or stop it and wait %d s until it is down", id, downAfter/1000)
	}
	m.stores.setOwner(s, nil, ownership{})
	m.stores.amend(at, s, func(record *quarryv1.Store) { record.Removed, record.Draining, record.Labels = true, false, nil })
	m.settleOrders()
	return &quarryv1.RemoveStoreResponse{}, nil
}

func saveStatuses(all *tables) (buf []byte) {
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, s.status.capacity, s.status.available, bit(s.status.takesOrders), uint64(s.status.registered))
	}
	return buf
}

func loadStatuses(all *tables, d *wire.Decoder) {
	for _, s := range all.stores.sorted {
		s.status = storeStatus{d.Uint(), d.Uint(), d.Uint() != 0, int64(d.Uint())}
	}
}
