package regiontree

import (
	"slices"

	"quarry.example/quarry/server/internal/replica/slab"
)

// Nearly all dirty slots have changed only in size, and the follower reloads those while the tree goes on changing.
// It takes a cut of their numbers between two entries, and must get each size as it was then. So whoever reaches a
// slot of the cut first reads its size: the follower, or a change that is about to overwrite it.
//
// Both do that under the cut's mutex, and the follower reads no slot that has been read. Its read of a record thus
// happens before any later write, in the terms of Go's memory model, and so on every processor.

// Size is the size that a slot had when it was taken.
type Size struct {
	Slot        uint32
	Bytes, Keys uint64
}

// Mutex is the follower's, since the tree has no lock of its own.
type Mutex interface {
	Lock()
	Unlock()
}

// ticket is a place in the dirty set. Places are numbered on from one cut to the next, so nobody
// has to take a record's ticket back. The numbers wrap, so a ticket counts only if that place holds its slot.
type ticket = uint32

// firstTicket makes the numbers wrap at once, where tests see it.
const firstTicket = 1<<32 - 100

// resizedSet is the part of the dirty set that has changed only in size.
type resizedSet struct {
	slots slab.Array[uint32]
	first ticket
	// taken has the slots of the last cut, from the ticket firstTaken on.
	taken      []uint32
	firstTaken ticket
	// cut is apart, so that what the follower writes shares no cache line with what each heartbeat needs.
	cut *cut
}

// cut has the sizes of the slots last taken.
type cut struct {
	// records is a copy of the tree's, whose length and chunks change as it grows.
	records slab.Array[record]
	slots   []uint32

	mu    Mutex
	read  []bool
	sizes []Size
}

// markResized puts a slot into the dirty set, unless it is there.
func (t *Tree) markResized(slot uint32, r *record) {
	s := &t.resized
	if at := r.ticket - s.first; r.dirt == 0 && (at >= s.slots.Len() || *s.slots.At(at) != slot) {
		r.ticket = s.first + s.slots.Len()
		s.slots.Push(slot)
	}
}

// keepSize must come before any write to a record's size.
func (t *Tree) keepSize(slot uint32, r *record) {
	s := &t.resized
	if at := r.ticket - s.firstTaken; at < uint32(len(s.taken)) && s.taken[at] == slot {
		s.cut.keep(int(at))
	}
}

// overwrite replaces a whole record, apart from its place in the dirty set.
func (t *Tree) overwrite(slot uint32, r *record, with record) {
	t.keepSize(slot, r)
	with.dirt, with.ticket = r.dirt, r.ticket
	*r = with
}

// takeResized moves up to limit slots into a new cut. It touches no record.
func (t *Tree) takeResized(limit int, mu Mutex) *cut {
	s, c := &t.resized, t.resized.cut
	count := min(limit, int(s.slots.Len()))
	s.taken = slices.Grow(s.taken[:0], count)[:count]
	for i := count - 1; i >= 0; i-- {
		s.taken[i] = s.slots.Pop()
	}
	if s.firstTaken = s.first + s.slots.Len(); s.slots.Len() == 0 {
		s.first += ticket(count)
	}
	c.records, c.slots, c.mu = t.records.Array, s.taken, mu
	c.read, c.sizes = slices.Grow(c.read[:0], count)[:count], slices.Grow(c.sizes[:0], count)[:count]
	clear(c.read)
	return c
}

// Sizes returns the sizes of the slots that TakeDirty put into b, as they were then. The tree may be changing
// meanwhile. Some of the slots may hold no region, and some may be among the Extents too.
func (b *Batch) Sizes() []Size {
	c := b.cut
	for start := 0; start < len(c.slots); start += warmGroup {
		slots := c.slots[start:min(start+warmGroup, len(c.slots))]
		// The misses are waited for outside the mutex.
		var sizes [warmGroup]*load
		for i, slot := range slots {
			sizes[i] = &c.records.At(slot).load
		}
		slab.PrefetchAll(sizes[:len(slots)])
		c.mu.Lock()
		for i := range slots {
			c.readOnce(start + i)
		}
		c.mu.Unlock()
	}
	return c.sizes
}

func (c *cut) keep(at int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readOnce(at)
}

func (c *cut) readOnce(at int) {
	if !c.read[at] {
		r := c.records.At(c.slots[at])
		c.read[at], c.sizes[at] = true, Size{Slot: c.slots[at], Bytes: r.bytes, Keys: r.keys}
	}
}
