package legacy

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// Retire ends the orders that only this table can follow, and returns what is to be kept. The table must not be used again.
func (old *Table) Retire() stores.Export {
	for _, o := range old.orders.Pending() {
		if orders.IsRecreation(o) {
			old.orders.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the cluster was upgraded: the step may have happened")
		}
	}
	all := stores.Export{Changed: old.stores.changed, Leases: old.stores.leases}
	for _, session := range old.stores.fencedOrder {
		all.Fenced = append(all.Fenced, stores.FencedSession{Session: session, Store: old.stores.fenced[session]})
	}
	restored := old.roll.missingFrom != 0 && (old.version < rules.Version7 || !old.allKeysAreLed())
	for _, s := range old.stores.sorted {
		all.Unaccounted = all.Unaccounted || old.roll.unaccounted(s) && !s.record.GetRemoved() ||
			s.roll.givenUp && (len(s.displaced.regions) > 0 && old.lastReset != 0 || restored)
		all.Stores = append(all.Stores, stores.ExportedStore{
			Record: s.current().describe(), Sessions: s.sessions, Owned: s.hasOwner(),
			LeasedUntil: s.leasedUntil.Load(), Registered: s.status.registered, BoundsKnown: s.boundsKnown,
			Capacity: s.status.capacity, Available: s.status.available, Taken: s.status.taken, TakenBefore: s.status.takenBefore,
			TakesOrders: s.status.takesOrders, TookOrders: s.status.tookOrders, AnswersRollCalls: s.roll.answers, GivenUp: s.roll.givenUp,
		})
	}
	return all
}

// allKeysAreLed says that every key has been reported since the last restore, by a store that is up. The map then keeps older copies out by itself.
func (old *Table) allKeysAreLed() (led bool) {
	old.regions.Read(func(r *regionmap.Reader) {
		r.Scan(region.Range{}, func(span *region.Span) bool {
			leader := old.Standing(span.Leader)
			led = leader.Known && !leader.Removed && !leader.Down && !span.Unconfirmed()
			return led
		})
	})
	return led
}
