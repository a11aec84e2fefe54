// Package table holds the regions that one store host leads, millions of them, with no pointers for
// the collector to follow. Unlike the metadata service's tree it judges nothing, and shares no
// code with it, because it is the truth that the tree is checked against.
//
// The caller serialises all calls and keeps the regions from overlapping. A *Row is valid until
// it is removed. The keys returned for it stay as they are for good.
package table

import (
	"bytes"
	"iter"
	"sort"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// MaxPeers is how many stores hold a simulated region, if there are that many.
const MaxPeers = 3

const (
	pageRows = 4096
	// probe stands for the key being searched for, which belongs to no row.
	probe = ^Slot(0)
)

// Slot names a row for as long as it is in the table. Slots are reused.
type Slot uint32

// State says how far a region is through a handover to another host.
type State uint8

const (
	// Settled regions are staying.
	Settled State = iota
	// Offered regions take writes, but keep their range and leader.
	Offered
	// Frozen regions take no work and are not reported.
	Frozen
)

// Row is one region. The table uses only its slot and keys; the rest is the caller's.
type Row struct {
	ID                   uint64
	Epoch                region.Epoch
	Term, Counter, Bytes uint64
	// SavedBy is the disk batch that holds the current epoch and term.
	SavedBy uint64
	Leader  uint32
	// Peers ends at the first zero.
	Peers [MaxPeers]uint32
	// Turn is the region's place in its leader's round of heartbeats.
	Turn uint32
	// Sizing says which distribution the size was drawn from.
	Sizing uint16
	State  State
	// Leaderless says that the region has had no live leader since some moment.
	Leaderless bool

	slot Slot
	keys keyRef
}

// Slot returns the row's slot.
func (r *Row) Slot() Slot { return r.slot }

// Table is a set of regions, by slot and in key order.
type Table struct {
	pages   [][]Row
	slots   Slot
	free    []Slot
	keys    arena
	ordered *btree.BTreeG[Slot]
	sought  []byte
	changes uint64
}

// New returns an empty table.
func New() *Table {
	t := &Table{}
	t.ordered = btree.NewBTreeGOptions(func(a, b Slot) bool {
		return bytes.Compare(t.start(a), t.start(b)) < 0
	}, btree.Options{NoLocks: true})
	return t
}

func (t *Table) start(slot Slot) []byte {
	if slot == probe {
		return t.sought
	}
	return t.Range(t.Row(slot)).Start
}

// Row returns the row in a slot. Its ID is 0 if the slot is free.
func (t *Table) Row(slot Slot) *Row { return &t.pages[slot/pageRows][slot%pageRows] }

// Range returns a row's keys, which the caller must not change.
func (t *Table) Range(r *Row) region.Range { return t.keys.get(r.keys) }

// Changes counts the additions and removals so far.
func (t *Table) Changes() uint64 { return t.changes }

// Add copies a region into the table.
func (t *Table) Add(row Row, keys region.Range) *Row {
	added := t.Place(row, keys)
	t.Index(added.slot)
	return added
}

// Place is the first half of Add, for loading many regions. They lie in memory in the order in which
// they are placed, and cannot be found by key until they are indexed.
func (t *Table) Place(row Row, keys region.Range) *Row {
	row.slot, row.keys = t.takeSlot(), t.keys.put(keys)
	added := t.Row(row.slot)
	*added = row
	return added
}

// Index is the second half of Add. It is quickest in key order.
func (t *Table) Index(slot Slot) {
	t.ordered.Load(slot)
	t.changes++
}

func (t *Table) takeSlot() Slot {
	if last := len(t.free) - 1; last >= 0 {
		slot := t.free[last]
		t.free = t.free[:last]
		return slot
	}
	if t.slots%pageRows == 0 {
		t.pages = append(t.pages, make([]Row, pageRows))
	}
	t.slots++
	return t.slots - 1
}

// Remove takes a region out of the table.
func (t *Table) Remove(r *Row) {
	t.ordered.Delete(r.slot)
	t.keys.release(r.keys)
	t.free = append(t.free, r.slot)
	*r = Row{}
	t.changes++
}

// Find returns the region that holds key, or nil.
func (t *Table) Find(key []byte) (found *Row) {
	t.sought = key
	t.ordered.Descend(probe, func(slot Slot) bool {
		if r := t.Row(slot); t.Range(r).EndsAfter(key) {
			found = r
		}
		return false
	})
	return found
}

// FindNear is Find for a caller that remembers where it found such a key before. It tries that
// slot first, and updates it.
func (t *Table) FindNear(key []byte, hint *Slot) *Row {
	if *hint < t.slots {
		if r := t.Row(*hint); r.ID != 0 && t.Range(r).Contains(key) {
			return r
		}
	}
	r := t.Find(key)
	if r != nil {
		*hint = r.slot
	}
	return r
}

// From yields, in key order, the regions that start at or after key. The table must not change
// meanwhile.
func (t *Table) From(key []byte) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		t.sought = key
		t.ordered.Ascend(probe, func(slot Slot) bool { return yield(t.Row(slot)) })
	}
}

// Overlaps reports whether some region shares a key with keys.
func (t *Table) Overlaps(keys region.Range) bool {
	if t.Find(keys.Start) != nil {
		return true
	}
	for next := range t.From(keys.Start) {
		return keys.EndsAfter(t.Range(next).Start)
	}
	return false
}

// Len returns the number of regions.
func (t *Table) Len() int { return t.ordered.Len() }

// Nth returns the region with n others before it in key order.
func (t *Table) Nth(n int) *Row {
	slot, _ := t.ordered.GetAt(n)
	return t.Row(slot)
}

// Ranks says which regions overlap keys: Nth(first) up to, but not including, Nth(end).
func (t *Table) Ranks(keys region.Range) (first, end int) {
	first = sort.Search(t.Len(), func(n int) bool { return t.Range(t.Nth(n)).EndsAfter(keys.Start) })
	end = sort.Search(t.Len(), func(n int) bool { return !keys.EndsAfter(t.Range(t.Nth(n)).Start) })
	return first, end
}
