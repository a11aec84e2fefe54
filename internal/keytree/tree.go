// Package keytree is a pointer-free B+tree that keeps numbered slots in the order of their keys,
// with the sum of their weights in every subtree. The region tree and the size index each keep
// their boundaries in one.
//
// A leaf is one block of front-coded keys, no larger than its contents. Shared prefixes therefore
// cost no memory, and sparse leaves need no merging: a node is removed when it is empty.
//
// The caller numbers its slots from 1, gives each a different key, remembers the Leaf that each
// was last placed in, and reports every change of weight. Reads may run together; a change must
// run alone, and invalidates every Cursor.
package keytree

import "quarry.example/quarry/internal/slab"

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
	arena    *slab.Arena
	leaves   slab.Table[leaf]
	branches slab.Table[branch]
	root     uint32
	total    Weight

	// Working space for changes.
	patch  []byte
	cursor Cursor
}

// link is a node's place in its parent. The root's parent is 0.
type link struct {
	parent, at uint32
}

// New returns an empty tree.
func New(pool *slab.Pool, owner Owner) *Tree {
	t := &Tree{owner: owner, arena: slab.NewArena(pool), leaves: slab.NewTable[leaf](pool), branches: slab.NewTable[branch](pool)}
	first, _ := t.leaves.Alloc()
	t.newRoot(first, true)
	return t
}

// Insert gives key to slot. If another slot has that key, nothing changes and that slot is
// returned; otherwise the result is 0.
func (t *Tree) Insert(key []byte, slot uint32) (holder uint32) {
	id := t.descend(key)
	l := t.leaf(id)
	data := t.arena.Bytes(l.entries)
	at := search(data, key)
	if at.exact {
		return entryAt(data, at.floor).slot
	}
	t.patch = appendEntry(t.patch[:0], slot, at.shared, key[at.shared:])
	end := at.next
	if end < len(data) {
		next := entryAt(data, end)
		more := SharedPrefix(next.suffix, key[next.shared:])
		t.patch = appendEntry(t.patch, next.slot, next.shared+more, next.suffix[more:])
		end += next.size()
	}
	l.entries = t.arena.Splice(l.entries, at.next, end, t.patch)
	l.count++
	t.owner.Place(slot, id)
	t.Reweigh(id, t.owner.Weigh(slot))
	if full(int(l.count), l.entries.Len(), leafEntries) {
		t.splitLeaf(id)
	}
	return 0
}

// Remove takes slot, which must still have its weight, out of its leaf.
func (t *Tree) Remove(id Leaf, slot uint32) {
	t.Reweigh(id, Weight{}.Minus(t.owner.Weigh(slot)))
	l := t.leaf(id)
	data := t.arena.Bytes(l.entries)
	_, from := find(data, slot)
	gone := entryAt(data, from)
	end := from + gone.size()
	t.patch = t.patch[:0]
	if end < len(data) {
		// The next key inherits the part of the prefix that only the removed key spelled out.
		if next := entryAt(data, end); next.shared > gone.shared {
			inherited := gone.suffix[:next.shared-gone.shared]
			t.patch = append(appendHeader(t.patch, next.slot, gone.shared, len(inherited)+len(next.suffix)), inherited...)
			end += headerBytes
		}
	}
	l.entries = t.arena.Splice(l.entries, from, end, t.patch)
	l.count--
	if l.count == 0 && (l.previous != 0 || l.next != 0) {
		t.dropLeaf(id)
	}
}

// Neighbours returns the slots before and after slot in key order, or 0 where there is none.
func (t *Tree) Neighbours(id Leaf, slot uint32) (before, after uint32) {
	l := t.leaf(id)
	data := t.arena.Bytes(l.entries)
	before, at := find(data, slot)
	if before == 0 && l.previous != 0 {
		before, _ = find(t.entries(l.previous), 0)
	}
	if next := at + entryAt(data, at).size(); next < len(data) {
		after = entryAt(data, next).slot
	} else if l.next != 0 {
		after = entryAt(t.entries(l.next), 0).slot
	}
	return before, after
}

func (t *Tree) leaf(id Leaf) *leaf { return t.leaves.At(uint32(id)) }

func (t *Tree) entries(id Leaf) []byte { return t.arena.Bytes(t.leaf(id).entries) }

// descend returns the leaf where key belongs. Every key in that leaf may be greater.
func (t *Tree) descend(key []byte) Leaf {
	for b := t.branches.At(t.root); ; {
		child := b.children[b.childFor(t.arena.Bytes(b.separators), key)]
		if b.bottom {
			return Leaf(child)
		}
		b = t.branches.At(child)
	}
}
