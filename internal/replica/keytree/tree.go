// Package keytree is a pointer-free B+tree that keeps numbered slots in the order of their keys,
// with the sum of their weights and the highest of their versions in every subtree. The region tree
// and the size index each keep their boundaries in one.
//
// A leaf is one block of front-coded keys, no larger than its contents. Shared prefixes therefore
// cost no memory, and sparse leaves need no merging: a node is removed when it is empty.
//
// The caller numbers its slots from 1, gives each a different key, remembers the Leaf that each
// was last placed in, and reports every change of weight or version. Reads may run together; a
// change must run alone, and invalidates every Cursor.
package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Weight is what the tree adds up. Its arithmetic wraps, so a difference can be added.
type Weight struct {
	Bytes, Keys, Regions, Gaps uint64
}

// Plus returns the sum of two weights.
func (w Weight) Plus(other Weight) Weight {
	return Weight{w.Bytes + other.Bytes, w.Keys + other.Keys, w.Regions + other.Regions, w.Gaps + other.Gaps}
}

// Minus returns the difference of two weights.
func (w Weight) Minus(other Weight) Weight {
	return Weight{w.Bytes - other.Bytes, w.Keys - other.Keys, w.Regions - other.Regions, w.Gaps - other.Gaps}
}

// Leaf names a leaf of the tree.
type Leaf uint32

// Owner holds what the slots stand for.
type Owner interface {
	// Place records that slot now lies in leaf.
	Place(slot uint32, leaf Leaf)
	// Weigh returns the slot's weight.
	Weigh(slot uint32) Weight
}

// Tree is an ordered set of keys, each with a slot.
type Tree struct {
	owner    Owner
	versions Versioned
	arena    *slab.Arena
	leaves   slab.Table[leaf]
	branches slab.Table[branch]
	root     uint32
	total    Weight

	// Working space for changes.
	draft, half page
	key         []byte
}

// link is a node's place in its parent. The root's is zero. The top of a detached subtree has
// parent 0, and its tag for a place.
type link struct {
	parent, at uint32
}

// New returns an empty tree.
func New(pool *slab.Pool, owner Owner) *Tree {
	t := &Tree{owner: owner, arena: slab.NewArena(pool), leaves: slab.NewTable[leaf](pool), branches: slab.NewTable[branch](pool)}
	t.versions, _ = owner.(Versioned)
	first, _ := t.leaves.Alloc()
	t.newRoot(first, true)
	return t
}

// Insert gives key to slot. If another slot has that key, nothing changes and that slot is
// returned; otherwise the result is 0.
func (t *Tree) Insert(key []byte, slot uint32) (holder uint32) { return t.InsertNear(key, slot, 0) }

// InsertNear is Insert, and saves the descent if key falls among those of the given leaf, or 0 for none.
func (t *Tree) InsertNear(key []byte, slot uint32, id Leaf) (holder uint32) {
	p := t.page(id)
	at, shared, exact := p.search(key)
	if at == 0 || at == len(p.headers) {
		id = t.descend(key)
		p = t.page(id)
		at, shared, exact = p.search(key)
	}
	if exact {
		return p.headers[at-1].slot
	}
	t.draft.insert(&p, at, shared, key, slot)
	t.owner.Place(slot, id)
	t.Reweigh(id, t.owner.Weigh(slot))
	if t.versions != nil {
		t.Raise(id, t.versions.Version(slot))
	}
	if t.draft.reaches(leafKeys + 1) {
		t.split(id, &t.draft, len(t.draft.headers)/2)
	} else {
		t.store(id, &t.draft)
	}
	return 0
}

// Remove takes slot, which must still have its weight and version, out of its leaf.
func (t *Tree) Remove(id Leaf, slot uint32) {
	t.Reweigh(id, Weight{}.Minus(t.owner.Weigh(slot)))
	p := t.page(id)
	t.draft.remove(&p, p.find(slot))
	t.store(id, &t.draft)
	if t.versions != nil {
		t.Lower(id, t.versions.Version(slot))
	}
	if l := t.leaf(id); l.count == 0 && (l.previous != 0 || l.next != 0) {
		t.dropLeaf(id)
	}
}

// Neighbours returns the slots before and after slot in key order, or 0 where there is none.
func (t *Tree) Neighbours(id Leaf, slot uint32) (before, after uint32) {
	l, p := t.leaf(id), t.page(id)
	at := p.find(slot)
	if at > 0 {
		before = p.headers[at-1].slot
	} else if l.previous != 0 {
		before = t.lastSlot(l.previous)
	}
	if at+1 < len(p.headers) {
		after = p.headers[at+1].slot
	} else if l.next != 0 {
		after = t.page(l.next).headers[0].slot
	}
	return before, after
}

// descend returns the leaf where key belongs. Every key in that leaf may be greater.
func (t *Tree) descend(key []byte) Leaf {
	var known bounds
	for b := t.branches.At(t.root); ; {
		separators := t.arena.Bytes(b.separators)
		if b.bottom {
			warm(separators)
		}
		child := b.children[b.childFor(separators, key, &known)]
		if b.bottom {
			return Leaf(child)
		}
		b = t.branches.At(child)
	}
}
