// Package table holds the regions that one store host leads, millions of them, with no pointers for
// the garbage collector to follow. Unlike the metadata service's tree it validates nothing, and shares no
// code with it, because it is the truth that the tree is checked against.
//
// The caller serialises all calls and keeps the regions from overlapping. A *Row is valid until
// it is removed. The keys returned for it stay as they are for good.
package table

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"sort"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// MaxPeers is the three stores that hold a simulated region, and one that is replacing another.
const MaxPeers = 4

const (
	pageRows = 4096
	// drawnAhead rows are fetched from memory together, in little more time than one.
	drawnAhead = 16
	// probe stands for the key being searched for, which belongs to no row.
	probe = ^Handle(0)
)

// Handle names a row for as long as it is in the table. Handles are reused.
type Handle uint32

// State says how far a region is through a handover to another host.
type State uint8

const (
	// Settled regions are not being handed over.
	Settled State = iota
	// Offered regions take writes, but keep their range and leader.
	Offered
	// Frozen regions take no work and are not reported.
	Frozen
)

// Row is one region. The table uses only its handle and keys; the rest is the caller's.
type Row struct {
	ID                   uint64
	Epoch                region.Epoch
	Term, Counter, Bytes uint64
	// SavedBy is the disk batch that holds the current epoch and term.
	SavedBy uint64
	Leader  uint32
	// Peers ends at the first zero.
	Peers [MaxPeers]uint32
	// Turn is the region's place in its leader's heartbeat schedule.
	Turn uint32
	// SizeSource says which distribution the size was drawn from.
	SizeSource uint16
	State      State
	// Leaderless says that the region has no live leader, and that the observer has been told.
	Leaderless bool

	handle Handle
	slot   int32
	keys   keyRef
}

// Slot returns the slot of the row's start.
func (r *Row) Slot() int { return int(r.slot) }

// item is a row in the order of keys. Its slot spares nearly every comparison two cache misses.
type item struct {
	slot   int32
	handle Handle
}

// Handle returns the row's handle.
func (r *Row) Handle() Handle { return r.handle }

// Table is a set of regions, by handle and in key order.
type Table struct {
	pages   [][]Row
	handles Handle
	free    []Handle
	keys    arena
	ordered *btree.BTreeG[item]
	slotOf  func(key []byte) int
	sought  []byte
	changes uint64
	// touched keeps the compiler from leaving out the reads of Touch.
	touched byte
	// drawn are the rows that Random will try next, while there are so many handles.
	drawn      []*Row
	drawnAmong Handle
}

// New returns an empty table. slotOf gives each key a number, which is never lower for a later key.
func New(slotOf func(key []byte) int) *Table {
	t := &Table{slotOf: slotOf}
	t.ordered = btree.NewBTreeGOptions(func(a, b item) bool {
		return a.slot < b.slot || a.slot == b.slot && bytes.Compare(t.start(a.handle), t.start(b.handle)) < 0
	}, btree.Options{NoLocks: true})
	return t
}

func (t *Table) probeFor(key []byte) item {
	t.sought = key
	return item{int32(t.slotOf(key)), probe}
}

func (t *Table) start(handle Handle) []byte {
	if handle == probe {
		return t.sought
	}
	return t.Range(t.Row(handle)).Start
}

// Row returns the row with a handle. Its ID is 0 if the handle is free.
func (t *Table) Row(handle Handle) *Row { return &t.pages[handle/pageRows][handle%pageRows] }

// Range returns a row's keys, which the caller must not change.
func (t *Table) Range(r *Row) region.Range { return t.keys.get(r.keys) }

// Touch brings the keys of some rows into the processor's cache, all at once.
func (t *Table) Touch(rows []*Row) {
	var sum byte
	for _, r := range rows {
		if keys, middle := t.keys.chunks[r.keys.chunk].keys, int(r.keys.offset)+int(r.keys.startLen); middle < len(keys) {
			sum += keys[r.keys.offset] + keys[middle]
		}
	}
	t.touched = sum
}

// Changes counts the additions and removals so far.
func (t *Table) Changes() uint64 { return t.changes }

// Add copies a region into the table.
func (t *Table) Add(row Row, keys region.Range) *Row {
	added := t.Place(row, keys)
	t.Index(added.handle)
	return added
}

// Place is the first half of Add, for loading many regions. They lie in memory in the order in which
// they are placed, and cannot be found by key until they are indexed.
func (t *Table) Place(row Row, keys region.Range) *Row {
	row.handle, row.slot, row.keys = t.takeHandle(), int32(t.slotOf(keys.Start)), t.keys.put(keys)
	added := t.Row(row.handle)
	*added = row
	return added
}

// Index is the second half of Add. It is quickest in key order.
func (t *Table) Index(handle Handle) {
	t.ordered.Load(item{t.Row(handle).slot, handle})
	t.changes++
}

func (t *Table) takeHandle() Handle {
	if last := len(t.free) - 1; last >= 0 {
		handle := t.free[last]
		t.free = t.free[:last]
		return handle
	}
	if t.handles%pageRows == 0 {
		t.pages = append(t.pages, make([]Row, pageRows))
	}
	t.handles++
	return t.handles - 1
}

// Remove takes a region out of the table.
func (t *Table) Remove(r *Row) {
	t.ordered.Delete(item{r.slot, r.handle})
	t.keys.release(r.keys)
	t.free = append(t.free, r.handle)
	*r = Row{}
	t.changes++
}

// Find returns the region that holds key, or nil.
func (t *Table) Find(key []byte) (found *Row) {
	t.ordered.Descend(t.probeFor(key), func(it item) bool {
		if r := t.Row(it.handle); t.Range(r).EndsAfter(key) {
			found = r
		}
		return false
	})
	return found
}

// FindNear is Find for a caller that remembers where it found such a key before. It tries that
// handle first, and updates it.
func (t *Table) FindNear(key []byte, hint *Handle) *Row {
	if *hint < t.handles {
		if r := t.Row(*hint); r.ID != 0 && t.Range(r).Contains(key) {
			return r
		}
	}
	r := t.Find(key)
	if r != nil {
		*hint = r.handle
	}
	return r
}

// From yields, in key order, the regions that start at or after key. The table must not change
// meanwhile.
func (t *Table) From(key []byte) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		t.ordered.Ascend(t.probeFor(key), func(it item) bool { return yield(t.Row(it.handle)) })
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
	it, _ := t.ordered.GetAt(n)
	return t.Row(it.handle)
}

// Random returns any region, each as likely as the others. There must be one.
func (t *Table) Random(rng *rand.Rand) *Row {
	// A handle costs no search, and is nearly always in use.
	if len(t.drawn) == 0 || t.drawnAmong != t.handles {
		t.drawn, t.drawnAmong = t.drawn[:0], t.handles
		for range drawnAhead {
			t.drawn = append(t.drawn, t.Row(Handle(rng.Uint32N(uint32(t.handles)))))
		}
		t.Touch(t.drawn)
	}
	r := t.drawn[len(t.drawn)-1]
	if t.drawn = t.drawn[:len(t.drawn)-1]; r.ID != 0 {
		return r
	}
	return t.Nth(rng.IntN(t.Len()))
}

// Ranks says which regions overlap keys: Nth(first) up to, but not including, Nth(end).
func (t *Table) Ranks(keys region.Range) (first, end int) {
	first = sort.Search(t.Len(), func(n int) bool { return t.Range(t.Nth(n)).EndsAfter(keys.Start) })
	end = sort.Search(t.Len(), func(n int) bool { return !keys.EndsAfter(t.Range(t.Nth(n)).Start) })
	return first, end
}
