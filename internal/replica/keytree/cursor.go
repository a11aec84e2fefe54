package keytree

// Cursor walks a tree in key order. It can be reused, and then allocates nothing.
type Cursor struct {
	// Key, Slot and Leaf describe the current entry. Key is overwritten by the next move.
	Key  []byte
	Slot uint32
	Leaf Leaf

	tree *Tree
	page page
	// next is the place of the next key, and offset that of its suffix.
	next, offset int
}

// SeekLE moves to the last key that is not above key. If there is none it returns false, and Next
// then moves to the first key.
func (c *Cursor) SeekLE(t *Tree, key []byte) bool { return c.seek(t, key, true) }

// SeekLENear is SeekLE, and saves the descent if the answer is plainly in the given leaf, or 0 for none.
func (c *Cursor) SeekLENear(t *Tree, key []byte, near Leaf) bool {
	if near != 0 {
		c.enter(t, near)
		if count, _, exact := c.page.search(key); exact || count > 0 && count < len(c.page.headers) {
			c.jump(count - 1)
			return true
		}
	}
	return c.SeekLE(t, key)
}

// Below is like SeekLE, but passes over key itself.
func (c *Cursor) Below(t *Tree, key []byte) bool { return c.seek(t, key, false) }

// Last moves to the last key, which must exist.
func (c *Cursor) Last(t *Tree) {
	b := t.branches.At(t.root)
	for !b.bottom {
		b = t.branches.At(b.children[b.count-1])
	}
	c.enter(t, Leaf(b.children[b.count-1]))
	c.jump(len(c.page.headers) - 1)
}

// First moves to the first key of a leaf, which may be detached.
func (c *Cursor) First(t *Tree, id Leaf) {
	c.enter(t, id)
	c.Next()
}

// Find moves to slot, and reports whether the leaf holds it.
func (c *Cursor) Find(t *Tree, id Leaf, slot uint32) bool {
	c.enter(t, id)
	at := c.page.find(slot)
	if at >= 0 {
		c.jump(at)
	}
	return at >= 0
}

// Next moves to the next key, if there is one.
func (c *Cursor) Next() bool {
	if c.next == len(c.page.headers) {
		next := c.tree.leaf(c.Leaf).next
		if next == 0 {
			return false
		}
		c.enter(c.tree, next)
	}
	h := c.page.headers[c.next]
	end := c.offset + int(h.length)
	c.Key, c.Slot = append(c.Key[:h.shared], c.page.suffixes[c.offset:end]...), h.slot
	c.next, c.offset = c.next+1, end
	return true
}

func (c *Cursor) seek(t *Tree, key []byte, inclusive bool) bool {
	c.enter(t, t.descend(key))
	count, _, exact := c.page.search(key)
	if exact && !inclusive {
		count--
	}
	if count == 0 {
		previous := t.leaf(c.Leaf).previous
		if previous == 0 {
			return false
		}
		c.enter(t, previous)
		count = len(c.page.headers)
	}
	c.jump(count - 1)
	return true
}

func (c *Cursor) enter(t *Tree, id Leaf) {
	c.tree, c.Leaf, c.page, c.next, c.offset = t, id, t.page(id), 0, 0
}

func (c *Cursor) jump(at int) {
	c.Key, c.offset = c.page.key(c.Key, at)
	c.Slot, c.next = c.page.headers[at].slot, at+1
}
