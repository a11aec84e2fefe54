// Package legacy is the store table of cluster versions 1 to 5, with all that hangs on it: roll calls, displaced
// regions, recreation, the signs of tools, and resuming after a forced recovery.
//
// It only replays stored logs and opens stored snapshots, and must go on doing exactly what release 30a1359 does. The one way to it is
// the file legacy.go of package state, and it is dropped on leaving version 5.
package legacy

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Table is the stores, and the other tables that their commands reach.
type Table struct {
	version rules.Version
	stores  storeTable
	// opened is the rank at which the last lineage began.
	opened uint64
	ranks  ranks
	roll   rollTable
	// lastReset is the roll call that followed the last reset.
	lastReset uint64

	regions  *regionmap.Map
	counters *counters.Table
	feeds    *feeds.Table
	orders   *orders.Table
}

// New returns an empty table at a cluster version.
func New(version rules.Version, regions *regionmap.Map, c *counters.Table, f *feeds.Table, o *orders.Table) *Table {
	return &Table{version: version, stores: newStoreTable(), ranks: ranks{}, regions: regions, counters: c, feeds: f, orders: o}
}

// Enter puts a later version in force. Version 5 allows for the resets, restores and forced recoveries after which
// no store was asked what it holds.
func (old *Table) Enter(version rules.Version) {
	switch {
	case old.version >= rules.Version5 || version < rules.Version5:
	case old.feeds.RestoredAt != 0:
		old.doubt()
	case len(old.stores.sorted) > 0:
		old.Forget()
	}
	old.version = version
}

// Rank orders registrations, and resumes of subscriptions, across forced recoveries.
func (old *Table) Rank(position uint64) uint64 { return rules.Add(old.opened, position) }

// Hear notes that a store has reported, and says whether it is registered and not removed.
func (old *Table) Hear(at rules.Step, id uint64) bool { return old.stores.hear(at, id) }

// Known says whether a store was ever registered.
func (old *Table) Known(id uint64) bool { return old.stores.byID[id] != nil }

// Standing says how a store stands.
func (old *Table) Standing(id uint64) orders.Standing {
	s := old.stores.byID[id]
	if s == nil {
		return orders.Standing{}
	}
	return orders.Standing{Known: true, Removed: s.record.GetRemoved(), Draining: s.record.GetDraining(), Down: old.stores.isDown(s), TakesOrders: s.status.takesOrders}
}

// InheritExpiry says whether every store knows what the earlier owners of its keys have discarded.
func (old *Table) InheritExpiry() bool {
	return !slices.ContainsFunc(old.stores.sorted, func(s *store) bool { return !s.record.GetInheritsExpiry() && !s.record.GetRemoved() })
}

// AdmitTimestamps runs before timestamps are handed out, and returns the numbers that end the answer.
func (old *Table) AdmitTimestamps(at rules.Step, payload []byte) (answerEnd []uint64, err error) {
	if err := old.checkKnown(at, payload); err != nil {
		return nil, err
	}
	answerEnd, err = old.stores.renewSession(at, payload)
	if at.Version >= rules.Version5 && len(answerEnd) > 0 && old.counters.Recovery != 0 {
		answerEnd = append(answerEnd, old.counters.Recovery)
	}
	return answerEnd, err
}

// Tick moves on to an uptime.
func (old *Table) Tick(_ rules.Step, uptime int64) {
	old.stores.tick(uptime)
	old.tickRoll()
}

// Refound allows for a state that may be older than what the stores have seen. The caller has raised the floors.
func (old *Table) Refound() {
	for _, s := range old.stores.sorted {
		s.boundsKnown = false
	}
	old.doubt()
}

// CaptureRecords returns a function that returns the stores' records as they are now.
func (old *Table) CaptureRecords() func() []*quarryv1.Store {
	captured := make([]heardStore, len(old.stores.sorted))
	for i, s := range old.stores.sorted {
		captured[i] = s.current()
	}
	return func() []*quarryv1.Store {
		records := make([]*quarryv1.Store, len(captured))
		for i := range records {
			records[i] = captured[i].describe()
		}
		return records
	}
}

// LoadRecord adds a record from a snapshot.
func (old *Table) LoadRecord(record *quarryv1.Store) { old.stores.put(record) }

// Sections are the table's part of a snapshot, beside its records.
func (old *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 31, Save: old.saveSessions, Load: old.loadSessions},
		{Number: 40, Save: old.saveOwners, Load: old.loadOwners},
		{Number: 41, Save: old.saveStatuses, Load: old.loadStatuses},
		{Number: 60, Save: old.saveRanks, Load: old.loadRanks},
		{Number: 65, Save: old.saveRoll, Load: old.loadRoll},
		{Number: 66, Save: old.saveTools, Load: old.loadTools},
		{Number: 67, Save: old.saveTookOrders, Load: old.loadTookOrders},
		{Number: 68, Save: old.saveDisplaced, Load: old.loadDisplaced},
		{Number: 69, Save: old.saveRoomTaken, Load: old.loadRoomTaken},
		{Number: 74, Save: old.saveEdited, Load: old.loadEdited},
	}
}
