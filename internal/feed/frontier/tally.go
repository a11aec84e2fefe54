package frontier

import "iter"

// tally is a count for each source's slot. It is a hash table that takes one cache miss, where Go's map takes four.
// The zero value is empty.
type tally struct {
	cells []cell
	// slots is how many have a count. The others keep their cells until it is rebuilt, and taken counts those too.
	slots, taken int32
}

type cell struct {
	// key is one more than the slot, or 0.
	key   uint32
	count int32
}

// home returns the index at which the search for a slot begins.
func (t *tally) home(slot uint32) int {
	return int(uint64(slot*0x9e3779b9) * uint64(len(t.cells)) >> 32)
}

// find returns a slot's cell, or the free one that it would get.
func (t *tally) find(slot uint32) *cell {
	for i := t.home(slot); ; i++ {
		if i == len(t.cells) {
			i = 0
		}
		if c := &t.cells[i]; c.key == slot+1 || c.key == 0 {
			return c
		}
	}
}

func (t *tally) has(slot uint32) bool { return t.slots > 0 && t.find(slot).count != 0 }

// add reports whether the slot has come or gone.
func (t *tally) add(slot uint32, delta int32) bool {
	if int(t.taken) >= len(t.cells)*7/8 {
		t.rebuild(int(t.slots))
	}
	c := t.find(slot)
	if c.key == 0 {
		c.key, t.taken = slot+1, t.taken+1
	}
	switch c.count += delta; c.count {
	case delta:
		t.slots++
	case 0:
		t.slots--
	default:
		return false
	}
	return true
}

// rebuild makes room for so many slots, and some more.
func (t *tally) rebuild(slots int) {
	old := *t
	*t = tally{cells: make([]cell, slots*3/2+4)}
	for slot, count := range old.all() {
		t.add(slot, count)
	}
}

func (t *tally) all() iter.Seq2[uint32, int32] {
	return func(yield func(uint32, int32) bool) {
		for _, c := range t.cells {
			if c.count != 0 && !yield(c.key-1, c.count) {
				return
			}
		}
	}
}

// any reports whether a slot that has a count passes a test.
func (t *tally) any(passes func(slot uint32) bool) bool {
	for slot := range t.all() {
		if passes(slot) {
			return true
		}
	}
	return false
}
