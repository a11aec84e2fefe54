package stores

import (
	"slices"

	"quarry.example/quarry/server/internal/replica/state/oldstores"
)

// Convert fills an empty table from that of version 5.
func (t *Table) Convert(old oldstores.Export) {
	t.gate.restored, t.gate.accepted = t.feeds.RestoredAt != 0, t.feeds.RestoredAt
	t.mapForgot = old.Unaccounted
	t.forgetful = len(old.Fenced) >= maxStores || t.counters.Recovery != 0
	for _, f := range old.Fenced {
		t.fence(f.Session, f.Store)
	}
	for _, from := range old.Stores {
		t.LoadRecord(from.Record)
		s := t.byID[from.Record.GetId()]
		s.registration, s.givenUp, s.registered, s.bounded = s.position, from.GivenUp, from.Registered, from.BoundsKnown
		s.leasedUntil.Store(from.LeasedUntil)
		s.status = status{capacity: from.Capacity, available: from.Available, taken: from.Taken, takenBefore: from.TakenBefore, takesOrders: from.TakesOrders, tookOrders: from.TookOrders}
		if len(from.Sessions) == 0 {
			// Its process may have given one at version 1, which kept none.
			t.forgetful = t.forgetful || !from.Record.GetRemoved()
			continue
		}
		session := soleSession(from, func(session uint64) bool { return old.Leases[session] > t.feeds.Uptime })
		s.proven = from.Owned && session == from.Sessions[0]
		if _, fenced := t.fenced[session]; !fenced {
			s.session = session
			t.resume(s, old.Leases[session])
		}
	}
	t.fenceRivals(old)
}

// soleSession picks a store's process from those that version 5 kept in case the later ones were tools: the owner if it
// is live, or else the last that is live, or else the owner, or else the last.
func soleSession(from oldstores.ExportedStore, live func(uint64) bool) uint64 {
	candidates := slices.Clone(from.Sessions)
	if from.Owned {
		candidates = append(candidates[1:], candidates[0])
	}
	slices.Reverse(candidates)
	return candidates[max(slices.IndexFunc(candidates, live), 0)]
}

// fenceRivals fences the sessions that were passed over. One that runs another store is spared, unless it owned this one.
func (t *Table) fenceRivals(old oldstores.Export) {
	for _, from := range old.Stores {
		s := t.byID[from.Record.GetId()]
		for i, session := range from.Sessions {
			if _, fenced := t.fenced[session]; !fenced && session != s.session && (t.running[session] == nil || i == 0 && from.Owned) {
				t.fence(session, s.id)
			}
		}
	}
}
