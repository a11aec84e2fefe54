package oldstores

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Export is what version 6 takes over from the table. Nothing else outlasts it.
type Export struct {
	// Stores is in order of ID, and includes those that were removed.
	Stores []ExportedStore
	// Changed is the last position at which any store's record changed.
	Changed uint64
	// Unaccounted says that some store has yet to say that the map shows all that it holds, since a reset or restore.
	// Or one was given up, and only this table would keep an older copy of its keys from being served as if nothing were lost.
	Unaccounted bool
	// Leases has the uptime until which each session is live.
	Leases map[uint64]int64
	// Fenced has the sessions that were deposed, oldest first.
	Fenced []FencedSession
}

// ExportedStore is one store. Its times are uptimes.
type ExportedStore struct {
	Record *quarryv1.Store
	// Sessions have registered it at its present address, oldest first. Owned says that the first has taken a timestamp.
	// No other has, and some may be fenced, or tools.
	Sessions []uint64
	Owned    bool
	// LeasedUntil is how long its last report shows it to be live, and Registered its last registration that was a sign of life.
	LeasedUntil, Registered int64
	// BoundsKnown says that the counters are past all that it has used.
	BoundsKnown bool
	// Taken is the room that orders have taken since its last report, and TakenBefore what they took between its last two.
	Capacity, Available, Taken, TakenBefore uint64
	// TookOrders is TakesOrders as of its last report, which a new process does not clear.
	TakesOrders, TookOrders   bool
	AnswersRollCalls, GivenUp bool
}

// FencedSession is a session and the store that it lost, which is 0 if it never owned one.
type FencedSession struct{ Session, Store uint64 }

// Retire ends the orders that only this table can follow, and returns what is to be kept. The table must not be used again.
func (old *Table) Retire() Export {
	for _, o := range old.orders.Pending() {
		if orders.IsRecreation(o) {
			old.orders.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the cluster was upgraded: the step may have happened")
		}
	}
	all := Export{Changed: old.stores.changed, Leases: old.stores.leases}
	for _, session := range old.stores.fencedOrder {
		all.Fenced = append(all.Fenced, FencedSession{session, old.stores.fenced[session]})
	}
	restored := old.roll.missingFrom != 0 && (old.version < rules.Version7 || !old.allKeysAreLed())
	for _, s := range old.stores.sorted {
		all.Unaccounted = all.Unaccounted || old.roll.unaccounted(s) && !s.record.GetRemoved() ||
			s.roll.givenUp && (len(s.displaced.regions) > 0 && old.lastReset != 0 || restored)
		all.Stores = append(all.Stores, ExportedStore{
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
