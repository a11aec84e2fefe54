package keytree

import "slices"

func (s Summary) with(other Summary) Summary {
	return Summary{s.plus(other.Count), max(s.Highest, other.Highest)}
}

// Add records that a leaf's slots have grown by a count, and that one of them has a version.
func (t *Tree) Add(id Leaf, more Summary) {
	for id != 0 {
		n := t.table.At(id)
		n.Summary, id = n.with(more), n.parent
	}
}

// Lower records that a slot of a leaf no longer has the version that it had.
func (t *Tree) Lower(id Leaf, had uint64) {
	for ; id != 0 && t.table.At(id).Highest == had; id = t.table.At(id).parent {
		if t.table.At(id).Highest = t.summarise(id).Highest; t.table.At(id).Highest == had {
			return
		}
	}
}

// summarise computes a node's summary from what is in its page.
func (t *Tree) summarise(id uint32) (sum Summary) {
	p, leaf := t.page(id), t.table.At(id).level == 0
	if t.slots = p.appendSlots(t.slots[:0]); leaf {
		t.owner.Warm(t.slots)
	}
	for _, slot := range t.slots {
		var part Summary
		if leaf {
			part = t.owner.Summary(slot)
		} else {
			part = t.table.At(slot).Summary
		}
		sum = sum.with(part)
	}
	return sum
}

// Skip returns the first leaf after first that holds version or above, or last if none before it
// does. In that case it also returns the highest version between the two. It reads no leaf's page.
func (t *Tree) Skip(first, last Leaf, version uint64) (stop Leaf, highest uint64) {
	reaches := func(h header) bool { return t.table.At(h.slot).Highest >= version }
	for _, id := range t.between(first, last) {
		if highest = max(highest, t.table.At(id).Highest); highest >= version {
			for t.table.At(id).level > 0 {
				children := t.page(id).headers
				id = children[slices.IndexFunc(children, reaches)].slot
			}
			return id, 0
		}
	}
	return last, highest
}

// between returns, in key order and in t.slots, the subtrees that lie between two different nodes of one level.
func (t *Tree) between(left, right uint32) []uint32 {
	t.slots = t.appendBetween(t.slots[:0], left, right)
	t.table.Warm(t.slots)
	return t.slots
}

func (t *Tree) appendBetween(dst []uint32, left, right uint32) []uint32 {
	leftParent, rightParent := t.table.At(left).parent, t.table.At(right).parent
	after, before := t.page(leftParent), t.page(rightParent)
	after.headers = after.headers[after.find(left)+1:]
	if leftParent == rightParent {
		before = after
	} else {
		dst = t.appendBetween(after.appendSlots(dst), leftParent, rightParent)
	}
	before.headers = before.headers[:before.find(right)]
	return before.appendSlots(dst)
}
