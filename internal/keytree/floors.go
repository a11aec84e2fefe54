package keytree

import "quarry.example/quarry/internal/slab"

// MaxFloors is the most keys that Floors takes at once.
const MaxFloors = 32

// Spot is an entry of a tree, until the tree next changes.
type Spot struct {
	Slot uint32
	leaf Leaf
	at   int
}

// Floors finds, for each key, the last key that is not above it, which must exist. A search is a
// chain of cache misses and little else; taking each step for all keys together overlaps them.
func (t *Tree) Floors(keys [][]byte, spots []Spot) {
	var allNodes [MaxFloors]uint32
	var known [MaxFloors]bounds
	nodes := allNodes[:len(keys)]
	for i := range nodes {
		nodes[i] = t.root
	}
	for bottom := len(keys) == 0; !bottom; {
		if bottom = t.branches.At(nodes[0]).bottom; bottom {
			t.warmBranches(nodes)
		}
		for i, id := range nodes {
			b := t.branches.At(id)
			nodes[i] = b.children[b.childFor(t.arena.Bytes(b.separators), keys[i], &known[i])]
		}
	}
	var blocks [MaxFloors]slab.Block
	for i, id := range nodes {
		blocks[i] = t.leaf(Leaf(id)).block
	}
	t.warmBlocks(blocks[:len(nodes)])
	for i, id := range nodes {
		leaf := Leaf(id)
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

func (t *Tree) warmBranches(ids []uint32) {
	var loaded uint64
	var blocks [MaxFloors]slab.Block
	for i, id := range ids {
		b := t.branches.At(id)
		blocks[i] = b.separators
		loaded += uint64(b.ends[fanout/2] + b.children[0] + b.children[fanout/2] + b.children[fanout-1])
	}
	slab.Keep(loaded)
	t.warmBlocks(blocks[:len(ids)])
}

// warmBlocks loads the blocks' first lines together, which also has their pages' addresses
// translated, and then the rest.
func (t *Tree) warmBlocks(blocks []slab.Block) {
	var loaded uint64
	for _, block := range blocks {
		if bytes := t.arena.Bytes(block); len(bytes) > 0 {
			loaded += uint64(bytes[0])
		}
	}
	slab.Keep(loaded)
	for _, block := range blocks {
		warm(t.arena.Bytes(block))
	}
}

// Go moves to a spot.
func (c *Cursor) Go(t *Tree, spot Spot) {
	c.enter(t, spot.leaf)
	c.jump(spot.at)
}
