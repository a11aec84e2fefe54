package orders

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Stores is what orders need of the store table.
type Stores interface {
	Standing(id uint64) Standing
	// TakeRoom counts a copy against the room of a store, which may be unknown, until the store has measured it.
	TakeRoom(id, bytes uint64)
}

// Standing is how a store stands. It is zero for one that was never registered.
type Standing struct {
	Known, Removed, Draining, Cordoned, Down, TakesOrders, SwapsPeers, FindsTenants bool
	// Capacity is 0 if that is unknown. Available leaves out the copies that the store may not have measured yet.
	Capacity, Available uint64
}

// Recreations are version 5's rules for orders that make keys anew.
type Recreations interface {
	AddRecreation(at rules.Step, given *quarryv1.Order) (id uint64, err error)
	// AwaitedBy returns a store whose answer holds an order back, or 0.
	AwaitedBy(o *quarryv1.Order) uint64
	// StillLost says whether the map is as it was where an order replaces a gap or an unconfirmed region.
	StillLost(o *quarryv1.Order) bool
}

func (t *Table) exists(store uint64) bool {
	s := t.Stores.Standing(store)
	return s.Known && !s.Removed
}

func (t *Table) awaitedBy(o *quarryv1.Order) uint64 {
	if t.Recreations == nil {
		return 0
	}
	return t.Recreations.AwaitedBy(o)
}
