package state

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
)

// A copy counts against its store's room from when it is ordered until the store has measured it. While the order is
// pending the planner counts it, and from its end the replicas do, until the store's second report.

// takeRoom counts the copies of an order that ends. That of its present step is among them, since it may have been made.
func (m *Machine) takeRoom(o *quarryv1.Order) {
	if m.version < Version5 {
		return
	}
	for _, s := range o.GetSteps()[:o.GetStep()+1] {
		if taker := m.stores.byID[s.GetStore()]; taker != nil && s.GetKind() == quarryv1.OrderStep_KIND_ADD_PEER {
			taker.status.available -= min(taker.status.available, o.GetRegion().GetBytes())
			taker.status.taken += o.GetRegion().GetBytes()
		}
	}
}

func saveRoomTaken(all *tables) (buf []byte) {
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, s.status.taken, s.status.takenBefore)
	}
	return buf
}

func loadRoomTaken(all *tables, d *wire.Decoder) {
	for _, s := range all.stores.sorted {
		s.status.taken, s.status.takenBefore = d.Uint(), d.Uint()
	}
}
