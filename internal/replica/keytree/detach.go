package keytree

// Entry names a slot and the leaf that it lies in.
type Entry struct {
	Slot uint32
	Leaf Leaf
}

// Detach takes the slots between first and last, of which there must be one, out of the tree, in time
// that does not depend on their number. It returns their count and the first of their leaves. Those
// stay readable, as a list of their own, until each has been given to Discard. tag must not be 0.
func (t *Tree) Detach(first, last Entry, tag uint32) (head Leaf, count Count) {
	right := t.splitAt(last, 0)
	t.splitAt(first, 1)
	left, before := first.Leaf, t.table.At(t.root).Count

	head = t.table.At(left).next
	t.chain(0, head)
	t.chain(t.table.At(right).previous, 0)
	t.chain(left, right)
	for _, id := range t.between(left, right) {
		t.disown(id, tag)
	}
	for _, id := range [...]Leaf{left, right} {
		for id = t.table.At(id).parent; id != 0; id = t.table.At(id).parent {
			t.table.At(id).Summary = t.summarise(id)
		}
	}
	t.renewSeparator(right)
	return head, before.Minus(t.table.At(t.root).Count)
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
	return t.split(e.Leaf, cut)
}

// Tag returns the tag with which a leaf was detached, or 0 if it is in the tree.
func (v *View) Tag(id Leaf) uint32 {
	n := node{parent: id}
	for n.parent != 0 {
		v.nodes.Get(n.parent, &n)
	}
	return n.tag
}

// Discard frees the first leaf of a detached list, and returns the next, or 0. Nobody reads the
// page of a detached branch, so its keys only count the children that are left.
func (t *Tree) Discard(head Leaf) (next Leaf) {
	next = t.table.At(head).next
	for id := head; ; {
		parent := t.table.At(id).parent
		if t.release(id); parent == 0 {
			return next
		}
		id = parent
		if t.edit(id).keys--; t.table.At(id).keys > 0 {
			return next
		}
	}
}
