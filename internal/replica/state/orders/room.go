package orders

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Reserve holds room for the copy that an order's present step makes, or refuses if the taker has too little beside what other orders hold.
func (t *Table) Reserve(_ rules.Step, request *quarryv1.ReserveRoomRequest) (*quarryv1.ReserveRoomResponse, error) {
	o, found := t.pending.Get(request.GetOrder())
	if !found || o.GetStore() != request.GetStore() {
		return nil, refusal.NotFound.Because("store %d has no pending order %d: it may have ended", request.GetStore(), request.GetOrder())
	}
	id := PresentStep(o).GetStore()
	taker := t.Stores.Standing(id)
	if taker.Capacity == 0 {
		return &quarryv1.ReserveRoomResponse{}, nil
	}
	room := taker.Available - min(taker.Available, taker.Capacity/region.SpareShare)
	t.pending.Scan(func(_ uint64, other *quarryv1.Order) bool {
		if other != o {
			room -= min(room, reservedAt(other, id))
		}
		return true
	})
	if request.GetBytes() > room {
		return nil, refusal.Invalid.Because("the region needs %d bytes, and store %d has room for %d beside the copies that are on their way", request.GetBytes(), id, room)
	}
	o = copyOf(o)
	o.Reservations = slices.DeleteFunc(slices.Clone(o.GetReservations()), func(r *quarryv1.Reservation) bool { return r.GetTaker() == id })
	o.Reservations = append(o.Reservations, &quarryv1.Reservation{Taker: id, Bytes: request.GetBytes()})
	t.put(o)
	return &quarryv1.ReserveRoomResponse{}, nil
}

func reservedAt(o *quarryv1.Order, taker uint64) uint64 {
	for _, r := range o.GetReservations() {
		if r.GetTaker() == taker {
			return r.GetBytes()
		}
	}
	return 0
}

// takeRoom counts the copies of an order that ends. That of its present step is among them, since it may have been made.
func (t *Table) takeRoom(o *quarryv1.Order) {
	for _, s := range o.GetSteps()[:o.GetStep()+1] {
		if Brings(s) {
			t.Stores.TakeRoom(s.GetStore(), max(o.GetRegion().GetBytes(), reservedAt(o, s.GetStore())))
		}
	}
}
