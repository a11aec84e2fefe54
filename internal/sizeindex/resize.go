package sizeindex

import (
	"slices"

	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/slab"
)

// warmGroup is how many entries have their memory fetched together.
const warmGroup = 64

// owners is the stores that a growth counts for.
type owners struct {
	peers  slab.List
	leader uint8
	// audited says that it counts for their recounts too.
	audited bool
}

// resize takes in the slots that have changed only in size, which nearly all have. Its cost is
// cache misses, so each step is a tight loop over many slots, in which they overlap.
func (s *sums) resize(sizes []regiontree.Size) {
	s.growths, s.owners = s.growths[:0], s.owners[:0]
	for group := range slices.Chunk(sizes, warmGroup) {
		s.exchange(group)
	}
	s.order.Grow(s.growths)
	s.growStores()
}

// exchange gives entries their new sizes, and notes how they grew.
func (s *sums) exchange(sizes []regiontree.Size) {
	var loaded uint64
	for i := range sizes {
		s.entries.Grow(sizes[i].Slot + 1)
		loaded += s.entries.At(sizes[i].Slot).bytes
	}
	slab.Keep(loaded)
	for _, size := range sizes {
		// Only a damaged index has no region there, which the audit will find.
		if e := s.entries.At(size.Slot); e.kind == regiontree.Region {
			s.growths = append(s.growths, keytree.Growth{Bytes: size.Bytes - e.bytes, Keys: size.Keys - e.keys, Leaf: e.leaf})
			s.owners = append(s.owners, s.ownersOf(size.Slot, e))
			e.bytes, e.keys = size.Bytes, size.Keys
		}
	}
}

func (s *sums) growStores() {
	for i, o := range s.owners {
		s.credit(o, keytree.Weight{Bytes: s.growths[i].Bytes, Keys: s.growths[i].Keys})
	}
}
