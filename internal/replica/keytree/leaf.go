package keytree

import (
	"iter"
	"math"

	"quarry.example/quarry/server/internal/replica/slab"
)

const (
	leafKeys = 32
	// leafBytes splits a leaf of very long keys early, since changing a leaf costs its length.
	leafBytes = 32 << 10
	// warmBytes covers the whole of a leaf with ordinary keys.
	warmBytes = 1024
)

type leaf struct {
	link
	block          slab.Block
	previous, next Leaf
	count          uint32
}

// reaches reports whether a page has limit keys, or too many bytes.
func (p *page) reaches(limit int) bool {
	return len(p.headers) >= limit || len(p.headers) >= 4 && p.size() > leafBytes
}

func (t *Tree) leaf(id Leaf) *leaf { return t.leaves.At(uint32(id)) }

func (t *Tree) page(id Leaf) page {
	l := t.leaf(id)
	block := t.arena.Bytes(l.block)
	warm(block)
	return pageOf(block, int(l.count))
}

// warm fetches a block's first cache lines together.
func warm(block []byte) { slab.PrefetchBytes(block[:min(len(block), warmBytes)]) }

// store makes a draft the contents of a leaf.
func (t *Tree) store(id Leaf, draft *page) {
	l := t.leaf(id)
	l.block, l.count = t.arena.Renew(l.block, draft.size()), uint32(len(draft.headers))
	p := pageOf(t.arena.Bytes(l.block), len(draft.headers))
	copy(p.headers, draft.headers)
	copy(p.suffixes, draft.suffixes)
}

// Slots yields a leaf's slots in key order.
func (t *Tree) Slots(id Leaf) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, h := range t.page(id).headers {
			if !yield(h.slot) {
				return
			}
		}
	}
}

// Ahead returns the leaf after id, which is empty if there is none. It fetches the two after that,
// for a walk that calls it at each leaf.
func (t *Tree) Ahead(id Leaf) Leaf {
	next := t.leaf(id).next
	second := t.leaf(t.leaf(next).next)
	warm(t.arena.Bytes(second.block))
	slab.Prefetch(t.leaf(second.next))
	return next
}

// Warm fetches some leaves together, which may be 0. With changing set, it also fetches their summaries.
// A leaf may be detached, and then has a tag for its place.
func (t *Tree) Warm(ids []Leaf, changing bool) {
	for _, id := range ids {
		slab.Prefetch(t.leaf(id))
	}
	for _, id := range ids {
		l := t.leaf(id)
		warm(t.arena.Bytes(l.block))
		if b := t.branches.At(l.parent); changing {
			slab.Prefetch(&b.link)
			slab.Prefetch(&b.weights[l.at%fanout])
			slab.Prefetch(&b.highest[l.at%fanout])
		}
	}
}

func (t *Tree) lastSlot(id Leaf) uint32 {
	headers := t.page(id).headers
	return headers[len(headers)-1].slot
}

// split shares a draft between its leaf and a new one, which it returns, and which starts at key cut.
func (t *Tree) split(id Leaf, whole *page, cut int) Leaf {
	half := &t.half
	half.reset()
	half.addRun(whole, 0, cut)
	t.store(id, half)

	t.key, _ = whole.key(t.key, cut)
	half.reset()
	half.add(whole.headers[cut].slot, 0, t.key)
	half.addRun(whole, cut+1, len(whole.headers))
	right := t.addLeaf(id, t.key[:whole.headers[cut].shared+1])
	t.Reweigh(id, Weight{}.Minus(t.fill(right, half)))
	t.findHighest(id, math.MaxUint64)
	return right
}

// addLeaf puts an empty leaf, for the keys from separator on, after the leaf left.
func (t *Tree) addLeaf(left Leaf, separator []byte) Leaf {
	number, added := t.leaves.Alloc()
	id, l := Leaf(number), t.leaf(left)
	*added = leaf{previous: left, next: l.next}
	if l.next != 0 {
		t.leaf(l.next).previous = id
	}
	l.next = id
	t.addChild(&l.link, number, separator, Weight{})
	return id
}

// fill gives an empty leaf its keys, and returns their weight.
func (t *Tree) fill(id Leaf, draft *page) Weight {
	t.store(id, draft)
	for _, h := range draft.headers {
		t.owner.Place(h.slot, id)
	}
	sum := t.weigh(draft.headers)
	t.Reweigh(id, sum)
	t.findHighest(id, math.MaxUint64)
	return sum
}

func (t *Tree) dropLeaf(id Leaf) {
	l := t.leaf(id)
	if l.previous != 0 {
		t.leaf(l.previous).next = l.next
	}
	if l.next != 0 {
		t.leaf(l.next).previous = l.previous
	}
	t.dropChild(l.link)
	t.leaves.Release(uint32(id))
}
