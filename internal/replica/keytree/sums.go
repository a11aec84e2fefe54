package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Weight is what Sums adds up. Its arithmetic wraps, so a difference can be added.
type Weight struct {
	Bytes, Keys, Regions, Gaps uint64
}

// OneUnmeasured is what a region that has no size of its own yet may add to Gaps, whose upper half then counts those.
// A fifth field would keep a Weight out of the registers.
const OneUnmeasured = 1 << 32

// Unmeasured returns the upper half of Gaps.
func (w Weight) Unmeasured() uint64 { return w.Gaps / OneUnmeasured }

// Plain returns w without that count.
func (w Weight) Plain() Weight { return Weight{w.Bytes, w.Keys, w.Regions, w.Gaps % OneUnmeasured} }

// Plus returns the sum of two weights.
func (w Weight) Plus(other Weight) Weight {
	return Weight{w.Bytes + other.Bytes, w.Keys + other.Keys, w.Regions + other.Regions, w.Gaps + other.Gaps}
}

// Minus returns the difference of two weights.
func (w Weight) Minus(other Weight) Weight {
	return Weight{w.Bytes - other.Bytes, w.Keys - other.Keys, w.Regions - other.Regions, w.Gaps - other.Gaps}
}

// Scale has the weight of each slot.
type Scale interface {
	Weigh(slot uint32) Weight
	// Warm fetches the first count slots together.
	Warm(slots [Fanout]uint32, count int)
}

// Sums has the weight of every subtree of a frozen View, whose keys it shares. It starts with no weight and no node linked.
// The caller links every node, and reports what each leaf gains or loses. Reads may run together, and a change must run alone.
type Sums struct {
	view  View
	scale Scale
	nodes slab.Array[subtree]
	moved []uint32
}

// subtree is always the sum of those that name it as their parent.
type subtree struct {
	bytes, keys, gaps uint64
	regions, parent   uint32
}

func (s *subtree) weight() Weight {
	return Weight{s.bytes, s.keys, uint64(s.regions), s.gaps}
}

// NewSums returns the sums of v.
func NewSums(pool *slab.Pool, v *View, scale Scale) *Sums {
	s := &Sums{view: *v, scale: scale, nodes: slab.NewArray[subtree](pool)}
	s.nodes.Grow(v.nodes.Len())
	return s
}

// Follow moves on to a later View. Each node takes its weight to its new parent.
func (s *Sums) Follow(to *View) {
	from := s.view.nodes
	s.view = *to
	s.nodes.Grow(to.nodes.Len())
	// Old and new links together could make a cycle, so the old ones all go first.
	var n node
	for id, was := range from.Changed(&to.nodes) {
		if to.nodes.Get(id, &n); n.parent != was.parent {
			s.move(id, 0)
			s.moved = append(s.moved, id)
		}
	}
	for _, id := range s.moved {
		s.Link(id)
	}
	s.moved = s.moved[:0]
}

// Nodes is above the number of every node.
func (s *Sums) Nodes() uint32 { return s.nodes.Len() }

// Link joins a node to its parent.
func (s *Sums) Link(id uint32) {
	var n node
	s.view.nodes.Get(id, &n)
	s.move(id, n.parent)
}

func (s *Sums) move(id, parent uint32) {
	n := s.nodes.At(id)
	s.Add(n.parent, Weight{}.Minus(n.weight()))
	n.parent = parent
	s.Add(parent, n.weight())
}

// Add records that the slots of a leaf have together grown by delta.
func (s *Sums) Add(id Leaf, delta Weight) {
	for id != 0 {
		n := s.nodes.At(id)
		n.bytes, n.keys, n.gaps, n.regions, id = n.bytes+delta.Bytes, n.keys+delta.Keys, n.gaps+delta.Gaps, n.regions+uint32(delta.Regions), n.parent
	}
}

// WarmLeaves fetches some leaves together, for Add.
func (s *Sums) WarmLeaves(ids []Leaf) { s.nodes.Warm(ids) }

// Size is the part of a Weight that a heartbeat changes.
type Size struct {
	Bytes, Keys uint64
}

// Resize is Add for many changes of size, and overwrites its arguments. Each is a chain of cache misses from its leaf to the
// root, so they climb together, a level at a time.
func (s *Sums) Resize(ids []Leaf, deltas []Size) {
	for level := 0; len(ids) > 0; level++ {
		// The higher nodes are few enough to stay in the cache.
		if level < tiers-1 {
			s.nodes.Warm(ids)
		}
		left := 0
		for i, id := range ids {
			n, delta := s.nodes.At(id), deltas[i]
			n.bytes += delta.Bytes
			n.keys += delta.Keys
			if n.parent != 0 {
				ids[left], deltas[left] = n.parent, delta
				left++
			}
		}
		ids = ids[:left]
	}
}

// Total returns the weight of every slot together.
func (s *Sums) Total() Weight { return s.nodes.At(s.view.root).weight() }

// Weigh is the scale's.
func (s *Sums) Weigh(slot uint32) Weight { return s.scale.Weigh(slot) }

// warm fetches the weights of the first slots or children at a cursor.
func (s *Sums) warm(c *Cursor, count int) []header {
	var slots [Fanout]uint32
	if c.page.appendSlots(slots[:0]); c.node.level == 0 {
		s.scale.Warm(slots, count)
	} else {
		s.nodes.Warm(slots[:count])
	}
	return c.page.headers[:count]
}

func (s *Sums) weigh(c *Cursor, slot uint32) Weight {
	if c.node.level == 0 {
		return s.scale.Weigh(slot)
	}
	return s.nodes.At(slot).weight()
}

func (s *Sums) weighFirst(c *Cursor, count int) (sum Weight) {
	for _, h := range s.warm(c, count) {
		sum = sum.Plus(s.weigh(c, h.slot))
	}
	return sum
}

// Rank finds the last key that is not above key, which must exist. It returns that key's slot,
// the weight of all slots before it, and whether the two keys are equal.
func (s *Sums) Rank(key []byte) (slot uint32, before Weight, exact bool) {
	c := new(Cursor)
	for slot = s.view.root; ; {
		c.enter(&s.view, slot)
		c.page.warm()
		count, _, exact := c.page.search(key)
		if count == 0 {
			c.enter(&s.view, c.node.previous)
			slot = c.page.headers[len(c.page.headers)-1].slot
			return slot, before.Minus(s.scale.Weigh(slot)), false
		}
		slot, before = c.page.headers[count-1].slot, before.Plus(s.weighFirst(c, count-1))
		if c.node.level == 0 {
			return slot, before, exact
		}
	}
}

// Select moves to the first slot at which the running total, as measured, passes target, and
// returns the weight of all slots before it. The measure of the whole tree must be above target.
func (c *Cursor) Select(s *Sums, measure func(Weight) uint64, target uint64) (before Weight) {
	for id := s.view.root; ; {
		c.enter(&s.view, id)
		headers, at := s.warm(c, len(c.page.headers)), 0
		for ; at+1 < len(headers); at++ {
			through := before.Plus(s.weigh(c, headers[at].slot))
			if measure(through) > target {
				break
			}
			before = through
		}
		if id = headers[at].slot; c.node.level == 0 {
			c.jump(at)
			return before
		}
	}
}

// AddsUp reports whether a node, used or not, has the weight of what is in it. Nothing may be detached.
func (s *Sums) AddsUp(id uint32) bool {
	c := new(Cursor)
	c.enter(&s.view, id)
	return s.nodes.At(id).parent == c.node.parent && s.nodes.At(id).weight() == s.weighFirst(c, len(c.page.headers))
}
