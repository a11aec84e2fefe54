package legacy

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// downAfter is how much uptime a store can be silent for and still be up.
const downAfter = 30 * rules.TickMillis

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
func (old *Table) list(s *store) *quarryv1.Store {
	record := s.current().describe()
	record.Unowned, record.SilentMillis, record.Down = !s.hasOwner(), old.stores.silence(s), old.stores.isDown(s)
	record.CapacityBytes, record.AvailableBytes, record.TakesOrders = s.status.capacity, s.status.available, s.status.takesOrders
	record.AvailableBytes -= min(s.status.available, s.status.takenBefore)
	// A process that died before its first report leaves a store whose silence still means that it is lost.
	missed := record.GetSilentMillis() > wire.TwoStoreReports(len(old.stores.sorted)-old.stores.removed).Milliseconds()
	record.TakesOrders = record.GetTakesOrders() || missed && s.status.tookOrders
	old.roll.describe(s, record)
	return record
}

func errRemoved(id uint64) error {
	return refusal.Fenced.Because("store %d has been removed, and its ID cannot be used again", id)
}

// Report takes a store's report on itself, and gives it its orders.
func (old *Table) Report(at rules.Step, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	id := request.GetStore()
	if s := old.stores.byID[id]; s != nil && s.record.GetRemoved() {
		return nil, errRemoved(id)
	}
	s, err := old.stores.find(id)
	if err == nil {
		err = old.stores.checkSession(s, request.GetSession())
	}
	if err != nil {
		return nil, err
	}
	most := orders.PerAnswer
	if at.Version >= rules.Version5 {
		most = orders.MaxPending
	}
	if request.GetAvailableBytes() > request.GetCapacityBytes() || len(request.GetDeclined()) > most {
		return nil, refusal.Invalid.Because("a store's report has no more room than capacity, and declines at most %d orders", most)
	}
	if at.Version >= rules.Version5 && (len(request.GetAnswer().GetKept()) > maxKept || proto.Size(request.GetAnswer()) > maxKeptBytes) {
		return nil, refusal.Invalid.Because("an answer to a roll call names at most %d copies, in %d KiB", maxKept, maxKeptBytes>>10)
	}
	old.stores.hear(at, id)
	s.status.takesOrders = request.GetTakesOrders()
	if at.Version >= rules.Version5 {
		s.status.tookOrders, s.roll.answers = request.GetTakesOrders(), request.GetAnswersRollCalls()
		old.takeAnswer(s, request.GetAnswer())
		if slices.Contains(s.sessions, request.GetSession()) {
			old.stores.renew(request.GetSession())
		}
	}
	response := &quarryv1.ReportStoreResponse{Draining: s.record.GetDraining(), RollCall: old.roll.due(s)}
	old.orders.SettleOf(at, id, request.GetDeclined())
	s.status.capacity, s.status.available = request.GetCapacityBytes(), request.GetAvailableBytes()
	s.status.takenBefore, s.status.taken = s.status.taken, 0
	response.Orders, response.Cut = old.orders.Deliver(at, id)
	response.NextMillis = wire.StoreReportPeriod(len(old.stores.sorted)-old.stores.removed, old.orders.Count() > 0).Milliseconds()
	return response, nil
}

// Drain starts or cancels a drain.
func (old *Table) Drain(at rules.Step, request *quarryv1.DrainStoreRequest) (*quarryv1.DrainStoreResponse, error) {
	s, err := old.stores.find(request.GetStore())
	if err != nil {
		return nil, err
	}
	if s.record.GetDraining() == request.GetCancel() {
		old.stores.amend(at, s, func(record *quarryv1.Store) { record.Draining = !request.GetCancel() })
	}
	if at.Version >= rules.Version5 && !request.GetCancel() {
		old.orders.EndArrivals(request.GetStore())
	}
	return &quarryv1.DrainStoreResponse{}, nil
}

// Remove leaves it to the leader to check what the store holds, which takes a scan of the map.
func (old *Table) Remove(at rules.Step, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	id := request.GetStore()
	s, givesUp := old.stores.byID[id], request.GetGiveUpKeys() && at.Version >= rules.Version5
	var err error
	switch {
	case s == nil:
		err = old.removeUnknown(at, id, givesUp)
	case !givesUp && old.stores.isDown(s) && len(s.displaced.regions) > 0:
		err = refusal.Invalid.Because("store %d may have the last copy of keys such as %s, which a reset or another store's report took from it before it could be asked: "+
			"start it, or if it is gone for good, accept the loss of their keys with --give-up-keys", id, keytext.Range(s.displaced.regions[0].Range))
	case !s.record.GetRemoved():
		err = old.removeKnown(at, s, request.GetOnlyIfDown() && at.Version >= rules.Version5)
	}
	if err != nil {
		return nil, err
	}
	if s = old.stores.byID[id]; givesUp {
		old.giveUp(s)
	} else if !s.roll.givenUp {
		s.displaced = displacement{}
	}
	s.roll.kept = nil
	return &quarryv1.RemoveStoreResponse{}, nil
}

// giveUp may be repeated, to confirm it.
func (old *Table) giveUp(s *store) {
	if !s.roll.givenUp {
		s.displaced.after = old.orders.LastID
	}
	// The copies that it has named are lost with it, like those that were taken from it unasked.
	for _, kept := range s.roll.kept {
		s.displaced.add(new(wire.RegionFromProto(kept)), old.orders.LastID)
	}
	s.roll.givenUp, s.roll.doubted = true, false
}

func (old *Table) removeKnown(at rules.Step, s *store, onlyIfDown bool) error {
	// One that is down may only be cut off, with regions to write to. The process of a drained one may run other stores.
	if old.stores.isDown(s) {
		old.stores.depose(at.Version, s, len(s.sessions), 0)
	} else if !s.record.GetDraining() || onlyIfDown {
		return refusal.Invalid.Because("store %d is up: drain it first, or stop it and wait %d s until it is down", s.record.GetId(), downAfter/1000)
	}
	old.stores.setOwner(s, nil, ownership{})
	old.stores.amend(at, s, func(record *quarryv1.Store) { record.Removed, record.Draining, record.Labels = true, false, nil })
	old.orders.SettleAll()
	return nil
}

// removeUnknown records the end of a store whose registration a restore or forced recovery may have lost. Until then no
// report can name it as a peer.
func (old *Table) removeUnknown(at rules.Step, id uint64, givesUp bool) error {
	switch from := old.roll.missingFrom; {
	case from == 0 || id == 0:
		return refusal.NotFound.If(rules.UnknownStore(id))
	case !givesUp:
		return refusal.NotFound.Because("store %d is not registered: if a restore or recovery has lost it, and it is gone for good, accept the loss of its keys with --give-up-keys", id)
	case old.stores.uptime < from:
		return refusal.Invalid.Because("store %d may yet register: it is down %d s after the restore or recovery", id, downAfter/1000)
	}
	err := old.stores.checkRoomFor(id)
	if err == nil {
		old.stores.put(&quarryv1.Store{Id: id, Position: at.Position, Removed: true})
	}
	return err
}

func (old *Table) saveStatuses() (buf []byte) {
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, s.status.capacity, s.status.available, rules.Bit(s.status.takesOrders), uint64(s.status.registered))
	}
	return buf
}

func (old *Table) loadStatuses(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		s.status = storeStatus{capacity: d.Uint(), available: d.Uint(), takesOrders: d.Uint() != 0, registered: int64(d.Uint())}
	}
}

func (old *Table) saveTookOrders() (buf []byte) {
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, rules.Bit(s.status.tookOrders))
	}
	return buf
}

func (old *Table) loadTookOrders(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		s.status.tookOrders = d.Uint() != 0
	}
}
