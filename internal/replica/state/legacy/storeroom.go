package legacy

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A copy counts against its store's room from when it is ordered until the store has measured it. While the order is
// pending the planner counts it, and from its end the replicas do, until the store's second report.

// TakeRoom counts a copy whose order has ended.
func (old *Table) TakeRoom(id, bytes uint64) {
	if taker := old.stores.byID[id]; taker != nil && old.version >= rules.Version5 {
		taker.status.available -= min(taker.status.available, bytes)
		taker.status.taken += bytes
	}
}

func (old *Table) saveRoomTaken() (buf []byte) {
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, s.status.taken, s.status.takenBefore)
	}
	return buf
}

func (old *Table) loadRoomTaken(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		s.status.taken, s.status.takenBefore = d.Uint(), d.Uint()
	}
}
