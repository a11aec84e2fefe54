package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// MaxSeeks is the most keys that SeekMany takes at once.
const MaxSeeks = 32

// Spot is an entry of a tree, until the tree next changes.
type Spot struct {
	Slot uint32
	leaf Leaf
	at   int
}

// SeekMany finds, for each key, the last key that is not above it, which must exist. A search is a
// chain of cache misses and little else; taking each step for all keys together overlaps them.
func (t *Tree) SeekMany(keys [][]byte, spots []Spot) {
	var leaves [MaxSeeks]Leaf
	t.FindLeaves(keys, leaves[:])
	for i, leaf := range leaves[:len(keys)] {
		p := t.page(leaf)
		count, _, _ := p.search(keys[i])
		if count == 0 {
			leaf = t.leaf(leaf).previous
			p = t.page(leaf)
			count = len(p.headers)
		}
		spots[i] = Spot{Slot: p.headers[count-1].slot, leaf: leaf, at: count - 1}
	}
}

// FindLeaves finds and fetches the leaf where each of up to MaxSeeks keys belongs.
func (t *Tree) FindLeaves(keys [][]byte, leaves []Leaf) {
	var allNodes [MaxSeeks]uint32
	var known [MaxSeeks]bounds
	nodes := allNodes[:len(keys)]
	for i := range nodes {
		nodes[i] = t.root
	}
	for bottom := len(keys) == 0; !bottom; {
		bottom = t.branches.At(nodes[0]).bottom
		if bottom {
			t.warmBranches(nodes)
		}
		for i, id := range nodes {
			b := t.branches.At(id)
			nodes[i] = b.children[b.childFor(t.arena.Bytes(b.separators), keys[i], &known[i])]
		}
	}
	for i, id := range nodes {
		leaves[i] = Leaf(id)
		slab.Prefetch(t.leaf(Leaf(id)))
	}
	for _, id := range nodes {
		warm(t.arena.Bytes(t.leaf(Leaf(id)).block))
	}
}

// warmBranches fetches what a search reads of each branch, which is all but the summaries.
func (t *Tree) warmBranches(ids []uint32) {
	for _, id := range ids {
		b := t.branches.At(id)
		slab.Prefetch(&b.separators)
		slab.Prefetch(&b.ends)
		slab.Prefetch(&b.children)
	}
	for _, id := range ids {
		warm(t.arena.Bytes(t.branches.At(id).separators))
	}
}

// Go moves to a spot.
func (c *Cursor) Go(t *Tree, spot Spot) {
	c.enter(t, spot.leaf)
	c.jump(spot.at)
}
