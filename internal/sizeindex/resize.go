package sizeindex

import (
	"slices"

	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/parallel"
	"quarry.example/quarry/internal/regiontree"
	"quarry.example/quarry/internal/slab"
)

const (
	// warmGroup is how many entries have their memory fetched together.
	warmGroup = 128
	// parallelSlots is the least work, about half a millisecond, that is worth waking cores for.
	parallelSlots = 2048
)

// owners is the stores that a growth counts for.
type owners struct {
	peers  slab.List
	leader uint8
	// audited says that it counts for their recounts too.
	audited bool
}

// resize takes in the slots that have changed only in size, which nearly all have. Its cost is
// cache misses, so each step is a tight loop in which they overlap, and many slots take several cores.
func (s *sums) resize(sizes []regiontree.Size) {
	var highest uint32
	for i := range sizes {
		highest = max(highest, sizes[i].Slot)
	}
	s.entries.Grow(highest + 1)
	count := len(sizes)
	s.growths, s.owners = slices.Grow(s.growths[:0], count)[:count], slices.Grow(s.owners[:0], count)[:count]
	each := parallel.For
	if count < parallelSlots {
		each = parallel.InTurn
	}
	each((count+warmGroup-1)/warmGroup, func(group int) {
		s.exchange(sizes, group*warmGroup, min((group+1)*warmGroup, count))
	})
	steps := [...]func(){func() { s.order.Grow(s.growths) }, s.growStores}
	each(len(steps), func(step int) { steps[step]() })
}

// exchange gives the entries of sizes[from:to] their new sizes, and notes how they grew.
func (s *sums) exchange(sizes []regiontree.Size, from, to int) {
	var loaded uint64
	for _, size := range sizes[from:to] {
		loaded += s.entries.At(size.Slot).bytes
	}
	slab.Keep(loaded)
	for i := from; i < to; i++ {
		size, growth := &sizes[i], &s.growths[i]
		e := s.entries.At(size.Slot)
		if e.kind != regiontree.Region {
			// Only a damaged index has no region here, which the audit will find.
			*growth, s.owners[i] = keytree.Growth{}, owners{}
			continue
		}
		*growth, s.owners[i] = s.order.Growth(e.leaf, size.Bytes-e.bytes, size.Keys-e.keys), s.ownersOf(size.Slot, e)
		e.bytes, e.keys = size.Bytes, size.Keys
	}
}

func (s *sums) growStores() {
	for i, o := range s.owners {
		s.credit(o, keytree.Weight{Bytes: s.growths[i].Bytes, Keys: s.growths[i].Keys})
	}
}
