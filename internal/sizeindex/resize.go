package sizeindex

import (
	"slices"

	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/slab"
)

// warmGroup is how many entries have their memory fetched together.
const warmGroup = 128

// resize takes in the slots that have changed only in size, which nearly all have. Each is a chain
// of cache misses, from its entry to its leaf to that leaf's parent, so they are fetched in stages.
func (s *sums) resize(sizes []regiontree.Size) {
	var highest uint32
	for i := range sizes {
		highest = max(highest, sizes[i].Slot)
	}
	s.entries.Grow(highest + 1)
	for group := range slices.Chunk(sizes, warmGroup) {
		for i := range group {
			slab.Prefetch(s.entries.At(group[i].Slot))
		}
		for i := range group {
			s.order.Prefetch(s.entries.At(group[i].Slot).leaf)
		}
		s.growths = s.growths[:0]
		for i := range group {
			s.exchange(&group[i])
		}
		s.order.Grow(s.growths)
	}
}

// exchange gives an entry and its stores a new size, and notes how it grew.
func (s *sums) exchange(size *regiontree.Size) {
	e := s.entries.At(size.Slot)
	if e.kind != regiontree.Region {
		// Only a damaged index has no region here, which the audit will find.
		return
	}
	bytes, keys := size.Bytes-e.bytes, size.Keys-e.keys
	e.bytes, e.keys = size.Bytes, size.Keys
	s.growths = append(s.growths, s.order.Growth(e.leaf, bytes, keys))
	s.credit(size.Slot, e, keytree.Weight{Bytes: bytes, Keys: keys})
}
