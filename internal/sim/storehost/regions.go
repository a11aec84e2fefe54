package storehost

import (
	"bytes"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storehost/schedule"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

// maxHints bounds the memory of a regionSet's hints. Slots beyond it share hints.
const maxHints = 1 << 21

// regionSet is the regions that the host's stores lead. It keeps the table, the stores' heartbeat
// schedules and the records on disk in step.
type regionSet struct {
	// keys is the initial map, whose regions' positions are called slots.
	keys *keyspace.Map
	// incarnation counts the host's restarts.
	incarnation uint64
	stores      *storeSet
	batches     *batchWriter
	observer    WriteObserver

	table *table.Table
	// everLed holds the slots in which the host has led a key. It rules out most of the other hosts'
	// tasks without a search.
	everLed keyspace.SlotSet
	// hints holds, by slot, the row in which such a key was last found.
	hints []table.Handle

	scratch [1]region.Report
	// peerArena is memory for reports' peers, which the client keeps until it has an answer.
	peerArena []uint64
}

func newRegionSet(keys *keyspace.Map, incarnation uint64, stores *storeSet, batches *batchWriter, observer WriteObserver) *regionSet {
	return &regionSet{
		keys: keys, incarnation: incarnation, stores: stores, batches: batches, observer: observer,
		table: table.New(keys.SlotOf), everLed: keys.NewSlotSet(), hints: make([]table.Handle, min(keys.Regions(), maxHints)),
	}
}

func (set *regionSet) leaderOf(row *table.Row) *store { return set.stores.byID[uint64(row.Leader)] }

func (set *regionSet) hint(slot int) *table.Handle { return &set.hints[slot%len(set.hints)] }

// fillsItsSlot reports whether a region has never split or merged.
func (set *regionSet) fillsItsSlot(row *table.Row) bool {
	return row.Epoch.Version == set.keys.InitialVersion() && row.ID == set.keys.ID(row.Slot())
}

// add puts a region in the table and in its leader's schedule.
func (set *regionSet) add(row table.Row, keys region.Range) *table.Row {
	added := set.table.Add(row, keys)
	added.Turn = set.leaderOf(added).schedule.Add(uint32(added.Handle()))
	return added
}

// acquire is add for a region whose keys the host may not have led before.
func (set *regionSet) acquire(row table.Row, keys region.Range) *table.Row {
	first, last := set.keys.Touched(keys)
	for slot := first; slot <= last; slot++ {
		set.everLed.Add(slot)
	}
	return set.add(row, keys)
}

func (set *regionSet) remove(row *table.Row) {
	set.leaderOf(row).schedule.Remove(row.Turn)
	set.table.Remove(row)
}

// eachLedBy visits the regions that s leads. A visit may give its region another leader.
func (set *regionSet) eachLedBy(s *store, visit func(*table.Row)) {
	for _, member := range s.schedule.Members() {
		if member != schedule.Vacant {
			visit(set.table.Row(table.Handle(member)))
		}
	}
}

// changeable reports whether a region is free to merge or move.
func (set *regionSet) changeable(row *table.Row) bool {
	return row.State == table.Settled && set.leaderOf(row).live()
}

// mergeTargetAt returns the region that starts at key, if it is here and free to merge.
func (set *regionSet) mergeTargetAt(key []byte) *table.Row {
	row := set.table.Find(key)
	if len(key) > 0 && row != nil && set.changeable(row) && bytes.Equal(set.table.Range(row).Start, key) {
		return row
	}
	return nil
}

// describe fills report from row, with keys and peers that never change.
func (set *regionSet) describe(report *region.Report, row *table.Row) {
	if len(set.peerArena) < table.MaxPeers {
		set.peerArena = make([]uint64, itemsPerStep*table.MaxPeers)
	}
	peers := set.peerArena[:0:table.MaxPeers]
	for _, peer := range row.Peers {
		if peer != 0 {
			peers = append(peers, uint64(peer))
		}
	}
	report.Counter, set.peerArena = row.Counter, set.peerArena[len(peers):]
	report.ID, report.Range, report.Epoch, report.Term = row.ID, set.table.Range(row), row.Epoch, row.Term
	report.Leader, report.Peers, report.Bytes, report.Keys = uint64(row.Leader), slices.Clip(peers), row.Bytes, row.Bytes/keyspace.BytesPerKey
}

// nextReport makes a region's next report, in a slice that the next call reuses.
func (set *regionSet) nextReport(row *table.Row) []region.Report {
	row.Counter++
	set.describe(&set.scratch[0], row)
	return set.scratch[:]
}

// save puts a region's record in the open batch, with its destination if it is being handed over.
func (set *regionSet) save(row *table.Row, handover *simpb.SimHandover) {
	row.SavedBy = set.batches.openNumber()
	set.batches.open.SetRegion(row.ID, &simpb.SimRegionRecord{Region: set.toProto(row), Incarnation: set.incarnation, Handover: handover})
}

// saveRemoval records that the host no longer leads a region. One from the initial map needs a
// tombstone, or recovery would bring it back.
func (set *regionSet) saveRemoval(id uint64) {
	if id-set.keys.ID(0) < uint64(set.keys.Regions()) {
		set.batches.open.SetRegion(id, &simpb.SimRegionRecord{})
	} else {
		set.batches.open.DeleteRegion(id)
	}
}

func (set *regionSet) markLeaderless(row *table.Row, since time.Time) {
	if !row.Leaderless {
		row.Leaderless = true
		set.observer.Leaderless(set.table.Range(row), since)
	}
}

func (set *regionSet) markLed(row *table.Row) {
	if row.Leaderless {
		row.Leaderless = false
		set.observer.Led(set.table.Range(row), time.Now())
	}
}

func (set *regionSet) toProto(row *table.Row) *quarryv1.Region {
	var report region.Report
	set.describe(&report, row)
	return wire.RegionToProto(&region.Span{Region: report.Region})
}

func rowOf(r *region.Region) table.Row {
	row := table.Row{ID: r.ID, Epoch: r.Epoch, Term: r.Term, Bytes: r.Bytes, Leader: uint32(r.Leader)}
	for i, peer := range r.Peers[:min(len(r.Peers), table.MaxPeers)] {
		row.Peers[i] = uint32(peer)
	}
	return row
}
