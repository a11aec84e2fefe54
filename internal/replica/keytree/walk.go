package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Walk visits the leaves of one View in order, however slowly, without keeping that View from being reclaimed. It follows
// later ones, and copies aside each leaf that changes before its turn. So it never holds more than the tree did.
type Walk struct {
	view   View
	next   Leaf
	passed []bool
	aside  map[Leaf]node
	arena  *slab.Arena
}

// NewWalk returns a walk of v, which must not be empty.
func NewWalk(pool *slab.Pool, v *View) *Walk {
	return &Walk{view: *v, next: v.descend(nil), passed: make([]bool, v.nodes.Len()), aside: map[Leaf]node{}, arena: slab.NewArena(pool)}
}

// Awaits reports whether the walk may yet visit a leaf.
func (w *Walk) Awaits(id Leaf) bool { return id != 0 && int(id) < len(w.passed) && !w.passed[id] }

// Follow ends the walk's need for any View before to.
func (w *Walk) Follow(to *View) {
	for id, was := range w.view.nodes.Changed(&to.nodes) {
		if _, kept := w.aside[id]; !kept && was.level == 0 && w.Awaits(id) {
			n := *was
			n.block = w.arena.Alloc(was.block.Len())
			copy(w.arena.Bytes(n.block), w.view.blocks[0].Bytes(was.block))
			w.aside[id] = n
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
	if n, kept := w.aside[w.next]; kept {
		c.node, c.page = n, pageOf(w.arena.Bytes(n.block), n.keys)
	}
	w.passed[w.next], w.next = true, c.node.next
	c.WarmNext()
	return c.Next()
}
