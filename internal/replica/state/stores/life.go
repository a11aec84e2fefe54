package stores

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// status is what a store last said of itself, less the room that orders have taken since.
type status struct {
	capacity, available uint64
	// taken is the room that orders have taken since its last report, and takenBefore what they took between its last two,
	// which the last may have been measured without.
	taken, takenBefore uint64
	// tookOrders is takesOrders as of its last report, which a new process does not clear.
	takesOrders, tookOrders  bool
	swapsPeers, findsTenants bool
}

// room leaves out the copies that the last report may have been measured without.
func (s *status) room() uint64 { return s.available - min(s.available, s.takenBefore) }

func errRemoved(id uint64) error {
	return refusal.Fenced.Because("store %d has been removed, and its ID cannot be used again", id)
}

// CheckProcess refuses a caller that is not the store's process.
func (t *Table) CheckProcess(id, session uint64) error {
	s := t.byID[id]
	if s != nil && s.removed {
		return errRemoved(id)
	}
	if _, err := t.process(session); err != nil {
		return err
	}
	if s == nil {
		return refusal.NotFound.If(rules.UnknownStore(id))
	}
	if s.session != 0 && s.session != session || s.session == 0 && s.keepsClaims {
		return refusal.Invalid.Because("only the session that registered store %d can speak for it", id)
	}
	return nil
}

// ValidateReport refuses a report that no store can make.
func ValidateReport(request *quarryv1.ReportStoreRequest) error {
	if request.GetAvailableBytes() > request.GetCapacityBytes() || len(request.GetDeclined()) > orders.MaxPending {
		return refusal.Invalid.Because("a store's report has no more room than capacity, and declines at most %d orders", orders.MaxPending)
	}
	return nil
}

// Report takes a store's word on itself, and answers with its orders.
func (t *Table) Report(at rules.Step, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	if err := t.CheckProcess(request.GetStore(), request.GetSession()); err != nil {
		return nil, err
	}
	if err := ValidateReport(request); err != nil {
		return nil, err
	}
	s := t.byID[request.GetStore()]
	t.Hear(at, s.id)
	own := t.running[s.session]
	t.renew(own)
	s.vacant = request.GetVacantAt() != nil
	// A process that has yet to save has only its predecessor's mark, which says nothing new.
	if mark := wire.MarkFromProto(request.GetVacantAt()); s.keepsClaims {
		s.vacant = mark.Registration == s.registration && own.takeMark(mark) == nil && mark == s.mark
	}
	s.takesOrders, s.tookOrders, s.swapsPeers = request.GetTakesOrders(), request.GetTakesOrders(), request.GetSwapsPeers()
	t.orders.SettleOf(at, s.id, request.GetDeclined())
	s.capacity, s.available = request.GetCapacityBytes(), request.GetAvailableBytes()
	s.takenBefore, s.taken = s.taken, 0
	response := &quarryv1.ReportStoreResponse{Draining: s.draining}
	if at.Version >= rules.Version7 {
		s.awaited = s.awaited && (!s.replicated || s.session == 0)
		s.spares = request.GetSurveys().GetSpares()
		if s.keepsClaims || s.replicated {
			t.hearRoll(s, request.GetKeptRoll(), response)
		}
	}
	if at.Version >= rules.Version8 {
		s.findsTenants, s.mapCheck = request.GetFindsTenants(), nil
		if check := request.GetMapCheck(); check != nil {
			// A store cannot have been given a later position, except by another cluster.
			s.mapCheck = &quarryv1.MapCheck{After: check.GetAfter() * rules.Bit(check.GetAfter() < at.Position), Differing: check.GetDiffering()}
		}
		response.CheckMapAfter = at.Position * rules.Bit(s.cordoned)
	}
	if at.Version >= rules.Version9 {
		s.reportsAfter = request.GetReportsAfter()
		if s.reportsAfter >= at.Position {
			s.reportsAfter = 1 // As for a check.
		}
	}
	response.Orders, response.Cut = t.orders.Deliver(at, s.id)
	response.NextMillis = wire.StoreReportPeriod(t.Count(), t.orders.Count() > 0).Milliseconds()
	return response, nil
}

// Standing says how a store stands.
func (t *Table) Standing(id uint64) orders.Standing {
	s := t.byID[id]
	if s == nil {
		return orders.Standing{}
	}
	return orders.Standing{
		Known: true, Removed: s.removed, Draining: s.draining, Cordoned: s.cordoned, Down: t.isDown(s), TakesOrders: s.takesOrders, SwapsPeers: s.swapsPeers,
		FindsTenants: s.findsTenants, Capacity: s.capacity, Available: s.room(),
	}
}

// TakeRoom counts a copy against a store's room until its second report from now, which has measured it.
func (t *Table) TakeRoom(id, bytes uint64) {
	if s := t.byID[id]; s != nil {
		s.available -= min(s.available, bytes)
		s.taken += bytes
	}
}

// Drain starts or cancels a drain.
func (t *Table) Drain(at rules.Step, request *quarryv1.DrainStoreRequest) (*quarryv1.DrainStoreResponse, error) {
	s, err := t.find(request.GetStore())
	if err != nil {
		return nil, err
	}
	if s.draining == request.GetCancel() {
		s.draining = !request.GetCancel()
		t.announce(at, s)
	}
	if s.draining {
		t.orders.EndArrivals(s.id)
	}
	return &quarryv1.DrainStoreResponse{}, nil
}

// Cordon starts or ends a cordon. Pending orders go on, since one that ended half way would leave a peer too many.
func (t *Table) Cordon(at rules.Step, request *quarryv1.CordonStoreRequest) (*quarryv1.CordonStoreResponse, error) {
	s, err := t.find(request.GetStore())
	if err == nil && s.cordoned == request.GetCancel() {
		s.cordoned = !request.GetCancel()
		t.announce(at, s)
	}
	if err == nil && !request.GetCancel() && at.Version >= rules.Version9 {
		t.notice.ticksLeft = noticeTicks
	}
	return &quarryv1.CordonStoreResponse{}, err
}
