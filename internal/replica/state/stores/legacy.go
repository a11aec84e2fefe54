package stores

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
)

// Export is what version 6 takes over from the table of package legacy. Nothing else outlasts it.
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

// Convert fills an empty table from that of version 5.
func (t *Table) Convert(old Export) {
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
func soleSession(from ExportedStore, live func(uint64) bool) uint64 {
	candidates := slices.Clone(from.Sessions)
	if from.Owned {
		candidates = append(candidates[1:], candidates[0])
	}
	slices.Reverse(candidates)
	return candidates[max(slices.IndexFunc(candidates, live), 0)]
}

// fenceRivals fences the sessions that were passed over. One that runs another store is spared, unless it owned this one.
func (t *Table) fenceRivals(old Export) {
	for _, from := range old.Stores {
		s := t.byID[from.Record.GetId()]
		for i, session := range from.Sessions {
			if _, fenced := t.fenced[session]; !fenced && session != s.session && (t.running[session] == nil || i == 0 && from.Owned) {
				t.fence(session, s.id)
			}
		}
	}
}
