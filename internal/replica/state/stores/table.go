// Package stores is the store table: each store's record, the process that runs it, the
// mark of its folder, and the gate that keeps a restored cluster closed until it has heard from its stores.
//
// A store has at most one process, and a session that has been fenced never gets another timestamp. A removed ID is never
// used again. In an open cluster a store's mark only rises, so a folder below it is an old copy, and is refused. A closed
// cluster hands out no timestamp. It opens once, and only another restore closes it again.
package stores

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	maxStores = 1 << 16
	// lease is how much uptime a sign of life keeps other processes from registering a store for.
	lease = 3 * rules.TickMillis
	// downAfter is how much uptime a store can be silent for and still be up.
	downAfter = 30 * rules.TickMillis
)

// Table is the stores, and the other tables that their commands reach.
type Table struct {
	byID   map[uint64]*store
	sorted []*store
	// likely has, by the last bits of an ID, the last store added.
	likely [likelyStores]*store
	// likelyIDs has their IDs, which are all that Known needs.
	likelyIDs [likelyStores]uint64
	// removed counts those of them that have been removed.
	removed int
	// changed is the last position at which any record changed.
	changed uint64
	// adopted says that every store must keep claims.
	adopted bool
	// mapForgot says that a reset or a restore has made the map forget keys, which any store may hold.
	mapForgot bool
	// untoldUntil is when a store that inherited no expiry last began to, or was removed.
	untoldUntil region.Timestamp
	processes
	gate   gate
	kin    Kin
	notice notice

	counters *counters.Table
	feeds    *feeds.Table
	orders   *orders.Table
}

// record is the part of a store that watches are told of. Its labels are replaced, never changed.
type record struct {
	id      uint64
	address string
	labels  map[string]string
	// position is where it last changed, and registration numbers its process.
	position, registration      uint64
	inheritsExpiry, keepsClaims bool
	// replicated says that it gives marks, and keeps no claims.
	replicated         bool
	draining, cordoned bool
	removed, givenUp   bool
}

type store struct {
	record
	labelBytes int
	// heard is the clock when it last registered or reported, and leasedUntil the uptime until which its last report shows it live.
	heard, leasedUntil atomic.Int64
	// registered is the uptime of the last registration that counted as a sign of life.
	registered int64
	// session is its process's, or 0. proven says that this has taken a timestamp with it, so that a fence would stop it.
	session uint64
	proven  bool
	// awaited says that it has not registered since the cluster was restored. bounded says that the counters are
	// past all that it used elsewhere: it has given its bounds, or been content with a timestamp.
	awaited, bounded bool
	// mark is the highest that its folder has given. vacant is its word that it held nothing then, or without a folder, at its last report.
	mark   region.Mark
	vacant bool
	// restoredMark is the highest that the last restore found, in the backup or in a roll. lowerMarks are the highest of
	// each other registration, latest first.
	restoredMark region.Mark
	lowerMarks   []region.Mark
	// spares says that it had a spare at its last report.
	spares bool
	// backedUp is its mark in the last cluster that was open, as of the backup. It counts only while this one is closed.
	backedUp region.Mark
	// keepsRoll says that it has ever had a roll, and witnessed that another store's has a mark of its process.
	keepsRoll, witnessed bool
	// returned says that it came back from a restore without a folder, so that nothing shows whether that was on its own disk.
	returned bool
	arrival
	claimed
	status
	// mapCheck is from its last report. It is replaced, never changed.
	mapCheck *quarryv1.MapCheck
	// reportsAfter is from there too, from version 9.
	reportsAfter uint64
	// lateReports counts the calls of NoteSeen with a position from before the notice.
	lateReports atomic.Uint64
}

// New returns an empty table.
func New(c *counters.Table, f *feeds.Table, o *orders.Table) *Table {
	t := &Table{byID: map[uint64]*store{}, processes: newProcesses(), counters: c, feeds: f, orders: o}
	f.Closed, f.DoubtfulUntil = t.Closed, t.DoubtfulUntil
	return t
}

func (t *Table) exists(id uint64) bool { return t.byID[id] != nil && !t.byID[id].removed }

func (t *Table) find(id uint64) (*store, error) {
	if !t.exists(id) {
		return nil, refusal.NotFound.If(rules.UnknownStore(id))
	}
	return t.byID[id], nil
}

// ValidateID refuses the one ID that no store can have.
func ValidateID(id uint64) error {
	if id == 0 {
		return refusal.Invalid.Because("store ID 0 is not allowed")
	}
	return nil
}

func (t *Table) checkRoomFor(id uint64) error {
	if t.byID[id] == nil && len(t.sorted) == maxStores {
		return refusal.Invalid.Because("the cluster already has its limit of %d stores", maxStores)
	}
	return ValidateID(id)
}

// add returns a store, which it makes if the ID is new.
func (t *Table) add(id uint64) *store {
	if t.byID[id] == nil {
		t.byID[id] = &store{record: record{id: id}}
		t.likely[id%likelyStores], t.likelyIDs[id%likelyStores] = t.byID[id], id
		at, _ := t.search(id)
		t.sorted = slices.Insert(t.sorted, at, t.byID[id])
	}
	return t.byID[id]
}

func (t *Table) search(id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(t.sorted, id, func(s *store, id uint64) int { return cmp.Compare(s.id, id) })
}

// announce has watches told of a store.
func (t *Table) announce(at rules.Step, s *store) { s.position, t.changed = at.Position, at.Position }

// Hear notes that a store has reported, and says whether it is registered and not removed.
func (t *Table) Hear(at rules.Step, id uint64) bool {
	s := t.quickly(id)
	if s == nil || s.removed {
		return false
	}
	s.heard.Store(at.Now)
	if until := t.feeds.Uptime + lease; s.leasedUntil.Load() != until {
		s.leasedUntil.Store(until)
	}
	return true
}

// Known says whether a store was ever registered.
func (t *Table) Known(id uint64) bool {
	return id != 0 && t.likelyIDs[id%likelyStores] == id || t.byID[id] != nil
}

// Count returns how many stores are registered and not removed.
func (t *Table) Count() int { return len(t.sorted) - t.removed }

// NoteReset says that the map has forgotten some keys.
func (t *Table) NoteReset() { t.mapForgot = true }

// silence is the uptime since the store last registered or reported.
func (t *Table) silence(s *store) int64 {
	return t.feeds.Uptime - max(s.registered, s.leasedUntil.Load()-lease)
}

func (t *Table) isDown(s *store) bool { return t.silence(s) >= downAfter }

// Page returns, in order, up to limit of the stores whose ID is above afterID and whose record changed after the
// position changedAfter, and whether there are more. At position 0 those that were removed need withRemoved.
func (t *Table) Page(afterID, changedAfter uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool) {
	if t.changed <= changedAfter {
		return nil, false
	}
	for _, s := range t.sorted[sort.Search(len(t.sorted), func(i int) bool { return t.sorted[i].id > afterID }):] {
		if s.position <= changedAfter || s.removed && changedAfter == 0 && !withRemoved {
			continue
		}
		if len(page) == limit {
			return page, true
		}
		page = append(page, t.list(s))
	}
	return page, false
}

func (t *Table) list(s *store) *quarryv1.Store {
	listed := s.toProto(s.heard.Load())
	listed.Unowned, listed.SilentMillis, listed.Down, listed.Unaccounted = !s.proven, t.silence(s), t.isDown(s), t.mapForgot
	listed.SwapsPeers, listed.Awaited, listed.Restored = s.swapsPeers, s.awaited && !s.removed, t.gate.restored
	listed.MapCheck, listed.FindsTenants, listed.ReportsAfter, listed.LateReports = s.mapCheck, s.findsTenants, s.reportsAfter, s.lateReports.Load()
	listed.CapacityBytes, listed.AvailableBytes = s.capacity, s.room()
	// A process that died before its first report leaves a store whose silence still means that it is lost.
	listed.TakesOrders = s.takesOrders || s.tookOrders && t.silence(s) > wire.TwoStoreReports(t.Count()).Milliseconds()
	return listed
}

func (r *record) toProto(heard int64) *quarryv1.Store {
	return &quarryv1.Store{
		Id: r.id, Address: r.address, Labels: r.labels, Position: r.position, Registration: r.registration, HeardMillis: heard,
		InheritsExpiry: r.inheritsExpiry, KeepsClaims: r.keepsClaims, ReplicatedFolder: r.replicated, Draining: r.draining, Cordoned: r.cordoned, Removed: r.removed, GivenUp: r.givenUp,
	}
}
