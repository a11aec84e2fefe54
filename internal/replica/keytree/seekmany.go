package keytree

// MaxSeeks is the most keys that SeekMany takes at once.
const MaxSeeks = 32

// Spot is an entry of a View.
type Spot struct {
	Slot uint32
	leaf Leaf
	at   int
}

// SeekMany finds, for each key, the last key that is not above it, which must exist. A search is a
// chain of cache misses and little else; taking each step for all keys together overlaps them.
func (v *View) SeekMany(keys [][]byte, spots []Spot) {
	var all [MaxSeeks]uint32
	var n node
	ids := all[:len(keys)]
	for i := range ids {
		ids[i] = v.root
	}
	v.nodes.Get(v.root, &n)
	for level := n.level; level > 0; level-- {
		for i, id := range ids {
			p := v.open(id, &n)
			ids[i] = p.childFor(keys[i])
		}
		// Higher nodes are few enough to stay in the cache.
		if level <= 3 {
			v.Warm(ids)
		}
	}
	for i, leaf := range ids {
		p := v.open(leaf, &n)
		count, _, _ := p.search(keys[i])
		if count == 0 {
			leaf = n.previous
			p = v.open(leaf, &n)
			count = len(p.headers)
		}
		spots[i] = Spot{Slot: p.headers[count-1].slot, leaf: leaf, at: count - 1}
	}
}

// Warm fetches some leaves together, which may be 0.
func (v *View) Warm(ids []Leaf) {
	var n node
	v.nodes.Warm(ids)
	for i, id := range ids {
		if i == 0 || id != ids[i-1] {
			p := v.open(id, &n)
			p.warm()
		}
	}
}

// WarmAround fetches the nodes beside and above some leaves.
func (t *Tree) WarmAround(ids []Leaf) {
	for _, id := range ids {
		n := t.table.At(id)
		t.table.Warm([]uint32{n.parent, n.next})
	}
}

// Go moves to a spot.
func (c *Cursor) Go(v *View, spot Spot) {
	c.enter(v, spot.leaf)
	c.jump(spot.at)
}
