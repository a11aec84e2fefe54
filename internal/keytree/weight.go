package keytree

import (
	"slices"

	"quarry.example/quarry/internal/slab"
)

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

// Growth is a change in the bytes and keys of a leaf's slots. The zero Growth changes nothing.
type Growth struct {
	Bytes, Keys uint64
	at          link
}

// Growth describes a change for Grow, which must be the tree's next change. It counts as a read.
func (t *Tree) Growth(id Leaf, bytes, keys uint64) Growth {
	return Growth{Bytes: bytes, Keys: keys, at: t.leaf(id).link}
}

// growGroup is how many growths climb the tree together.
const growGroup = 128

// Grow is Reweigh for many leaves. It takes a level at a time, so that the cache misses overlap.
func (t *Tree) Grow(growths []Growth) {
	for group := range slices.Chunk(growths, growGroup) {
		var all [growGroup]link
		links := all[:len(group)]
		for i := range group {
			links[i] = group[i].at
			b := t.branches.At(links[i].parent)
			slab.Prefetch(&b.link)
			slab.Prefetch(&b.weights[links[i].at].Bytes)
			t.total.Bytes += group[i].Bytes
			t.total.Keys += group[i].Keys
		}
		for climbing := true; climbing; {
			climbing = false
			for i, at := range links {
				if at.parent != 0 {
					b := t.branches.At(at.parent)
					weight := &b.weights[at.at]
					weight.Bytes += group[i].Bytes
					weight.Keys += group[i].Keys
					links[i], climbing = b.link, true
				}
			}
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
