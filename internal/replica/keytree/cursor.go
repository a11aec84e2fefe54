package keytree

// Cursor walks a tree in key order. It can be reused, and then allocates nothing.
type Cursor struct {
	// Key, Slot and Leaf describe the current entry. Key is overwritten by the next move.
	Key  []byte
	Slot uint32
	Leaf Leaf

	view *View
	node node
	page page
	// next is the place of the next key, and offset that of its suffix.
	next, offset int
}

// SeekLE moves to the last key that is not above key. If there is none it returns false, and Next
// then moves to the first key.
func (c *Cursor) SeekLE(v *View, key []byte) bool { return c.seek(v, key, true) }

// SeekLENear is SeekLE, and saves the descent if the answer is plainly in the given leaf, or 0 for none.
func (c *Cursor) SeekLENear(v *View, key []byte, near Leaf) bool {
	if near != 0 {
		c.enter(v, near)
		if count, _, exact := c.page.search(key); exact || count > 0 && (count < len(c.page.headers) || v.reaches(near, key)) {
			c.jump(count - 1)
			return true
		}
	}
	return c.SeekLE(v, key)
}

// Below is like SeekLE, but passes over key itself.
func (c *Cursor) Below(v *View, key []byte) bool { return c.seek(v, key, false) }

// Last moves to the last key, which must exist.
func (c *Cursor) Last(v *View) {
	for c.enter(v, v.root); c.node.level > 0; {
		c.enter(v, c.page.headers[len(c.page.headers)-1].slot)
	}
	c.jump(len(c.page.headers) - 1)
}

// First moves to the first key of a leaf, which may be detached.
func (c *Cursor) First(v *View, id Leaf) {
	c.enter(v, id)
	c.Next()
}

// Find moves to slot, and reports whether the leaf holds it.
func (c *Cursor) Find(v *View, id Leaf, slot uint32) bool {
	c.enter(v, id)
	at := c.page.find(slot)
	if at >= 0 {
		c.jump(at)
	}
	return at >= 0
}

// Next moves to the next key, if there is one.
func (c *Cursor) Next() bool {
	if c.next == len(c.page.headers) {
		next := c.node.next
		if next == 0 {
			return false
		}
		c.enter(c.view, next)
		c.page.warm()
	}
	return c.NextInLeaf()
}

// NextInLeaf is Next that stops at the end of a leaf.
func (c *Cursor) NextInLeaf() bool {
	if c.next == len(c.page.headers) {
		return false
	}
	h := c.page.headers[c.next]
	end := c.offset + int(h.length)
	c.Key, c.Slot = append(c.Key[:h.shared], c.page.suffixes[c.offset:end]...), h.slot
	c.next, c.offset = c.next+1, end
	return true
}

// Shared returns how long a prefix Key shares with the one before it in its leaf.
func (c *Cursor) Shared() int { return int(c.page.headers[c.next-1].shared) }

// AppendRest appends the current slot and those after it in its leaf.
func (c *Cursor) AppendRest(dst []uint32) []uint32 {
	return (&page{headers: c.page.headers[c.next-1:]}).appendSlots(dst)
}

// WarmNext fetches the next leaf's page, and the node after that, for a walk that calls it at each leaf.
func (c *Cursor) WarmNext() {
	var next node
	p := c.view.open(c.node.next, &next)
	p.warm()
	c.view.nodes.Warm([]uint32{next.next})
}

func (c *Cursor) seek(v *View, key []byte, inclusive bool) bool {
	c.enter(v, v.descend(key))
	count, _, exact := c.page.search(key)
	if exact && !inclusive {
		count--
	}
	if count == 0 {
		previous := c.node.previous
		if previous == 0 {
			return false
		}
		c.enter(v, previous)
		count = len(c.page.headers)
	}
	c.jump(count - 1)
	return true
}

func (c *Cursor) enter(v *View, id Leaf) {
	c.view, c.Leaf, c.page, c.next, c.offset = v, id, v.open(id, &c.node), 0, 0
}

func (c *Cursor) jump(at int) {
	c.Key, c.offset = c.page.key(c.Key, at)
	c.Slot, c.next = c.page.headers[at].slot, at+1
}
