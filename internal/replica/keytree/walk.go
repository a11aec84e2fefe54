package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Walk visits the leaves of one View in order, however slowly, without keeping that View from being reclaimed. It follows
// later ones, and copies aside each leaf that changes before its turn. So it never holds more than the tree did.
type Walk struct {
	view View
	next Leaf
	// passed and kept have a bit for each node, so that they stay in the cache. kept has those in aside.
	passed, kept bitset
	aside        map[Leaf]node
	arena        *slab.Arena
}

type bitset []uint64

func (b bitset) has(id Leaf) bool { return b[id/64]>>(id%64)&1 != 0 }
func (b bitset) add(id Leaf)      { b[id/64] |= 1 << (id % 64) }

// NewWalk returns a walk of v, which must not be empty.
func NewWalk(pool *slab.Pool, v *View) *Walk {
	words := (v.nodes.Len() + 63) / 64
	return &Walk{view: *v, next: v.descend(nil), passed: make(bitset, words), kept: make(bitset, words), aside: map[Leaf]node{}, arena: slab.NewArena(pool)}
}

// Awaits reports whether the walk may yet visit a leaf.
func (w *Walk) Awaits(id Leaf) bool {
	return id != 0 && int(id/64) < len(w.passed) && !w.passed.has(id)
}

// Follow ends the walk's need for any View before to.
func (w *Walk) Follow(to *View) {
	for id, was := range w.view.nodes.Changed(&to.nodes) {
		if was.level == 0 && w.Awaits(id) && !w.kept.has(id) {
			n := *was
			n.block = w.arena.Alloc(was.block.Len())
			copy(w.arena.Bytes(n.block), w.view.blocks[0].Bytes(was.block))
			w.aside[id] = n
			w.kept.add(id)
		}
	}
	w.view = *to
}

// Next moves c to the first key of the next leaf, if there is one. c must not leave that leaf, nor be used after Follow.
func (w *Walk) Next(c *Cursor) bool {
	if !w.Awaits(w.next) {
		return false
	}
	c.enter(&w.view, w.next)
	if w.kept.has(w.next) {
		c.node = w.aside[w.next]
		c.page = pageOf(w.arena.Bytes(c.node.block), c.node.keys)
		c.page.warm()
	}
	w.passed.add(w.next)
	w.next = c.node.next
	c.WarmNext()
	return c.Next()
}
