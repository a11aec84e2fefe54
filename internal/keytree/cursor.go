package keytree

// Cursor walks a tree in key order. It can be reused, and then allocates nothing.
type Cursor struct {
	// Key, Slot and Leaf describe the current entry. Key is overwritten by the next move.
	Key  []byte
	Slot uint32
	Leaf Leaf

	tree *Tree
	data []byte
	next int
}

// Floor moves to the last key that is not above key. If there is none it returns false, and Next
// then moves to the first key.
func (c *Cursor) Floor(t *Tree, key []byte) bool { return c.seek(t, key, true) }

// Below is like Floor, but passes over key itself.
func (c *Cursor) Below(t *Tree, key []byte) bool { return c.seek(t, key, false) }

// Find moves to slot, and reports whether the leaf holds it.
func (c *Cursor) Find(t *Tree, id Leaf, slot uint32) bool {
	for c.enter(t, id); c.next < len(c.data); {
		if c.step(); c.Slot == slot {
			return true
		}
	}
	return false
}

// Next moves to the next key, if there is one.
func (c *Cursor) Next() bool {
	if c.next == len(c.data) {
		next := c.tree.leaf(c.Leaf).next
		if next == 0 {
			return false
		}
		c.enter(c.tree, next)
	}
	c.step()
	return true
}

func (c *Cursor) seek(t *Tree, key []byte, inclusive bool) bool {
	c.enter(t, t.descend(key))
	at := search(c.data, key)
	end := at.next
	if at.exact && !inclusive {
		end = at.floor
	}
	if end == 0 {
		previous := t.leaf(c.Leaf).previous
		if previous == 0 {
			return false
		}
		c.enter(t, previous)
		end = len(c.data)
	}
	for c.next < end {
		c.step()
	}
	return true
}

func (c *Cursor) enter(t *Tree, id Leaf) {
	c.tree, c.Leaf, c.data, c.next = t, id, t.entries(id), 0
}

func (c *Cursor) step() {
	e := entryAt(c.data, c.next)
	c.Key, c.Slot = append(c.Key[:e.shared], e.suffix...), e.slot
	c.next += e.size()
}
