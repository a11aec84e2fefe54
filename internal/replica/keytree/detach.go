package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Entry names a slot and the leaf that it lies in.
type Entry struct {
	Slot uint32
	Leaf Leaf
}

// Detach takes the slots between first and last, of which there must be one, out of the tree, in time
// that does not depend on their number. It returns their weight and the first of their leaves. Those
// stay readable, as a list of their own, until each has been given to Discard. tag must not be 0.
func (t *Tree) Detach(first, last Entry, tag uint32) (head Leaf, weight Weight) {
	right := t.splitAt(last, 0)
	t.splitAt(first, 1)
	left, before := first.Leaf, t.total

	head = t.leaf(left).next
	t.leaf(head).previous, t.leaf(t.leaf(right).previous).next = 0, 0
	t.leaf(left).next, t.leaf(right).previous = right, left
	var room [2 * usualHeight]siblings
	for _, run := range t.between(room[:0], left, right) {
		for at := run.from; at < run.to; at++ {
			*t.linkOf(t.branches.At(run.parent), at) = link{at: tag}
		}
		t.dropChildren(run)
	}
	t.summarise(left)
	t.summarise(right)
	return head, before.Minus(t.total)
}

// splitAt makes a leaf start at the entry, or with offset 1 after it. If the entry's leaf had to be
// split it returns the new leaf, and otherwise the entry's.
func (t *Tree) splitAt(e Entry, offset int) Leaf {
	p := t.page(e.Leaf)
	cut := p.find(e.Slot) + offset
	if cut == 0 || cut == len(p.headers) {
		return e.Leaf
	}
	t.draft.reset()
	t.draft.addRun(&p, 0, len(p.headers))
	return t.split(e.Leaf, &t.draft, cut)
}

// summarise computes afresh what is recorded of each branch above a leaf.
func (t *Tree) summarise(id Leaf) {
	b := t.branches.At(t.leaf(id).parent)
	for b.parent != 0 {
		parent := t.branches.At(b.parent)
		parent.weights[b.at], parent.highest[b.at] = b.weightBefore(b.count), b.highestOfAll()
		b = parent
	}
	t.total = b.weightBefore(b.count)
}

// Tag returns the tag with which a leaf was detached, or 0 if it is in the tree.
func (t *Tree) Tag(id Leaf) uint32 {
	at := t.leaf(id).link
	for at.parent != 0 {
		at = t.branches.At(at.parent).link
	}
	return at.at
}

// Discard frees the first leaf of a detached list, and returns the next, or 0.
func (t *Tree) Discard(head Leaf) (next Leaf) {
	l := t.leaf(head)
	for id := l.parent; id != 0; {
		b := t.branches.At(id)
		b.count--
		if b.count > 0 {
			break
		}
		t.arena.Release(b.separators)
		t.branches.Release(id)
		id = b.parent
	}
	t.arena.Release(l.block)
	l.block = slab.Block{} // It may still be warmed, after its page has gone.
	t.leaves.Release(uint32(head))
	return l.next
}

// Forget is for a caller that does not read detached leaves. Called once for each slot of a leaf, in
// any order, it discards the leaf.
func (t *Tree) Forget(id Leaf) {
	l := t.leaf(id)
	l.count--
	if l.count == 0 {
		t.Discard(id)
	}
}
