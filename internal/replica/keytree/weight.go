package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Total returns the weight of every slot together.
func (t *Tree) Total() Weight { return t.total }

// Reweigh records that the slots of a leaf have together grown by delta.
func (t *Tree) Reweigh(id Leaf, delta Weight) {
	if delta == (Weight{}) {
		return
	}
	for at := t.leaf(id).link; at.parent != 0; {
		b := t.branches.At(at.parent)
		b.weights[at.at] = b.weights[at.at].Plus(delta)
		at = b.link
	}
	t.total = t.total.Plus(delta)
}

// MaxResizes is the most changes that Resize takes at once.
const MaxResizes = 128

// Resized is how much the bytes and keys of a leaf's slots have together grown.
type Resized struct {
	Leaf        Leaf
	Bytes, Keys uint64
}

// Resize is Reweigh for many changes of size. Each is a chain of cache misses from its leaf to the
// root, so they climb together, a level at a time.
func (t *Tree) Resize(changes []Resized) {
	var all [MaxResizes]link
	var ups [MaxResizes]*link
	var weights [MaxResizes]*Weight
	links := all[:len(changes)]
	for i := range changes {
		ups[i] = &t.leaf(changes[i].Leaf).link
	}
	slab.PrefetchAll(ups[:len(changes)])
	for i := range changes {
		links[i] = *ups[i]
		b := t.branches.At(links[i].parent)
		ups[i], weights[i] = &b.link, &b.weights[links[i].at]
		t.total.Bytes += changes[i].Bytes
		t.total.Keys += changes[i].Keys
	}
	slab.PrefetchAll(ups[:len(changes)])
	slab.PrefetchAll(weights[:len(changes)])
	// Every leaf is equally deep.
	for len(links) > 0 && links[0].parent != 0 {
		for i, at := range links {
			b := t.branches.At(at.parent)
			weight := &b.weights[at.at]
			weight.Bytes += changes[i].Bytes
			weight.Keys += changes[i].Keys
			links[i] = b.link
		}
	}
}

// Rank finds the last key that is not above key, which must exist. It returns that key's slot,
// the weight of all slots before it, and whether the two keys are equal.
func (t *Tree) Rank(key []byte) (slot uint32, before Weight, exact bool) {
	id := t.descend(key)
	l := t.leaf(id)
	for at := l.link; at.parent != 0; {
		b := t.branches.At(at.parent)
		before, at = before.Plus(b.weightBefore(at.at)), b.link
	}
	p := t.page(id)
	count, _, exact := p.search(key)
	if count == 0 {
		slot = t.lastSlot(l.previous)
		return slot, before.Minus(t.owner.Weigh(slot)), false
	}
	return p.headers[count-1].slot, before.Plus(t.weigh(p.headers[:count-1])), exact
}

// Select moves to the first slot at which the running total, as measured, passes target, and
// returns the weight of all slots before it. The measure of the whole tree must be above target.
func (c *Cursor) Select(t *Tree, measure func(Weight) uint64, target uint64) (before Weight) {
	for child, bottom := t.root, false; ; {
		if bottom {
			c.enter(t, Leaf(child))
			break
		}
		b, at := t.branches.At(child), uint32(0)
		for ; at+1 < b.count && measure(before.Plus(b.weights[at])) <= target; at++ {
			before = before.Plus(b.weights[at])
		}
		child, bottom = b.children[at], b.bottom
	}
	for c.Next() {
		through := before.Plus(t.owner.Weigh(c.Slot))
		if measure(through) > target {
			break
		}
		before = through
	}
	return before
}

// AddsUp recomputes the sums from a leaf to the root, and reports whether they are as recorded.
func (t *Tree) AddsUp(id Leaf) bool {
	sum := t.weigh(t.page(id).headers)
	for at := t.leaf(id).link; at.parent != 0; {
		b := t.branches.At(at.parent)
		if b.weights[at.at] != sum {
			return false
		}
		sum, at = b.weightBefore(b.count), b.link
	}
	return sum == t.total
}

func (t *Tree) weigh(headers []header) (sum Weight) {
	for _, h := range headers {
		sum = sum.Plus(t.owner.Weigh(h.slot))
	}
	return sum
}
