package sizeindex

import (
	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/slab"
)

const (
	// ahead is how many slots before its use each piece of memory is fetched.
	ahead = 16
	// climbers is how many changes climb the order together.
	climbers = 256
)

// resize takes in the slots that have changed only in size, which nearly all have. Each is a chain
// of cache misses, from its entry to its leaf to that leaf's parent, so they are fetched in stages.
func (s *sums) resize(sizes []regiontree.Size) {
	var highest uint32
	for i := range sizes {
		highest = max(highest, sizes[i].Slot)
	}
	s.entries.Grow(highest + 1)
	for i := -2 * ahead; i < len(sizes); i++ {
		if i+2*ahead < len(sizes) {
			slab.Prefetch(s.entries.At(sizes[i+2*ahead].Slot))
		}
		if uint(i+ahead) < uint(len(sizes)) {
			s.order.Prefetch(s.entries.At(sizes[i+ahead].Slot).leaf)
		}
		if i >= 0 {
			s.exchange(&sizes[i])
		}
		if len(s.growths) == climbers || i == len(sizes)-1 {
			s.order.Grow(s.growths)
			s.growths = s.growths[:0]
		}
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
