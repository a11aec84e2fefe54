package sizeindex

import (
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// sums is the index's data: a copy of every span's size, by the tree's slots, and their sums by subtree and by store.
type sums struct {
	pool slab.Pool
	// from is the state that it describes. Queries use only its keys and the stores' IDs.
	from  Pinned
	sizes sizes
	order *keytree.Sums
	// unsure has only the regions that are unmeasured. It seldom changes.
	unsure *keytree.Sums
	// A store's total is in two parts, by its number: for the slots that the audit's pass has yet to reach, and for those below audited.
	ahead, behind totals
	audited       uint32
	// auditedNodes is how far the pass has come among the nodes.
	auditedNodes uint32
	// The build has reached these nodes and slots. Afterwards loaded is above all.
	linked, loaded uint32
	// unconfirmed counts the regions that weigh as gaps too.
	unconfirmed uint64
	// reloads counts the dirty slots taken, so that tests can bound the work.
	reloads int
}

// totals has the stores', by their numbers. A heartbeat changes only the bytes of its other peers, so those lie close together.
type totals struct {
	peerBytes []uint64
	rest      []storeTotal
}

type storeTotal struct {
	leaderBytes, leaderKeys    uint64
	peerRegions, leaderRegions uint32
	// unconfirmed counts those of peerRegions.
	unconfirmed uint32
}

func (t *totals) grow(stores int) {
	for len(t.rest) < stores {
		t.peerBytes, t.rest = append(t.peerBytes, 0), append(t.rest, storeTotal{})
	}
}

// sizes keeps the kinds apart, since a heartbeat does not change them.
type sizes struct {
	slab.Array[keytree.Size]
	kinds slab.Array[regiontree.Kind]
}

func (s *sizes) Weigh(slot uint32) keytree.Weight {
	return s.kinds.At(slot).Weight(s.At(slot).Bytes, s.At(slot).Keys)
}

func (s *sizes) Warm(slots [keytree.Fanout]uint32, count int) {
	s.Array.Warm(slots[:count])
	s.kinds.Warm(slots[:count])
}

// unsureSizes weighs only what is unmeasured.
type unsureSizes struct{ *sizes }

func (s unsureSizes) Weigh(slot uint32) keytree.Weight {
	if !isUnsure(*s.kinds.At(slot)) {
		return keytree.Weight{}
	}
	return s.sizes.Weigh(slot)
}

func isUnsure(kind regiontree.Kind) bool {
	return kind == regiontree.UnmeasuredRegion || kind == regiontree.UnconfirmedRegion
}

// addUnsure is for what a span of some kind has gained or lost.
func (s *sums) addUnsure(leaf keytree.Leaf, delta keytree.Weight, kind regiontree.Kind) {
	if isUnsure(kind) {
		s.unsure.Add(leaf, delta)
	}
}

func newSums(from Pinned) *sums {
	s := &sums{from: from}
	s.sizes = sizes{slab.NewArray[keytree.Size](&s.pool), slab.NewArray[regiontree.Kind](&s.pool)}
	s.order = keytree.NewSums(&s.pool, &from.Keys, &s.sizes)
	s.unsure = keytree.NewSums(&s.pool, &from.Keys, unsureSizes{&s.sizes})
	return s
}

// grow makes room for a state's stores, and for those of its slots that the build has reached.
func (s *sums) grow(state *regiontree.State) {
	s.sizes.Grow(min(s.loaded, state.Slots()))
	s.sizes.kinds.Grow(s.sizes.Len())
	s.ahead.grow(len(state.Stores()))
	s.behind.grow(len(state.Stores()))
}

// follow reloads the slots that have become dirty by a later state, which it keeps in place of the last.
func (s *sums) follow(to Pinned) {
	s.grow(to.State)
	s.order.Follow(&to.Keys)
	s.unsure.Follow(&to.Keys)
	var slots [slab.WarmGroup]uint32
	var places [slab.WarmGroup]regiontree.Place
	count := 0
	for slot, place := range s.from.Dirty(to.State) {
		if slot >= s.loaded {
			continue
		}
		slots[count], places[count] = slot, place
		if count++; count == len(slots) {
			s.reload(to.State, slots[:], places[:])
			count = 0
		}
	}
	s.reload(to.State, slots[:count], places[:])
	s.from.Pin.Unpin()
	s.from = to
}

// extend takes the build on by some nodes and slots, and reports whether any are left.
func (s *sums) extend() (more bool) {
	first := s.loaded
	s.loaded = min(first+buildSlots, s.from.Slots())
	s.grow(s.from.State)
	for ; first < s.loaded; first += slab.WarmGroup {
		s.load(first, min(first+slab.WarmGroup, s.loaded))
	}
	// Nodes are linked last, so that a leaf climbs the tree once, and not for each of its slots.
	for end := min(s.linked+buildSlots, s.order.Nodes()); s.linked < end && s.loaded >= s.from.Slots(); s.linked++ {
		s.order.Link(s.linked)
		s.unsure.Link(s.linked)
	}
	return s.linked < s.order.Nodes() || s.loaded < s.from.Slots()
}

// load counts a few neighbouring slots for the first time. Only their leaves are scattered.
func (s *sums) load(first, end uint32) {
	var (
		places [slab.WarmGroup]regiontree.Place
		leaves [slab.WarmGroup]keytree.Leaf
	)
	for i := range end - first {
		size := s.sizes.At(first + i)
		places[i], size.Bytes, size.Keys = s.from.Load(first + i)
		leaves[i] = places[i].Leaf
	}
	s.order.WarmLeaves(leaves[:end-first])
	s.reloads += int(end - first)
	for i := range end - first {
		size := s.sizes.At(first + i)
		s.enter(s.from.State, first+i, places[i], places[i].Kind.Weight(size.Bytes, size.Keys))
	}
}

// enter counts a slot that counts nowhere.
func (s *sums) enter(state *regiontree.State, slot uint32, place regiontree.Place, weight keytree.Weight) {
	s.totalsOf(slot).credit(state, place, weight)
	s.order.Add(place.Leaf, weight)
	s.addUnsure(place.Leaf, weight, place.Kind)
	*s.sizes.kinds.At(slot) = place.Kind
	if place.Kind == regiontree.UnconfirmedRegion {
		s.unconfirmed++
	}
}

// reload makes a few slots as they are in a state. Until now they have counted in the given places.
//
// Nearly all have changed only in size. Their sums are left to loops of their own, in which the cache misses overlap.
func (s *sums) reload(state *regiontree.State, slots []uint32, places []regiontree.Place) {
	var (
		held   [slab.WarmGroup]*keytree.Size
		leaves [slab.WarmGroup]keytree.Leaf
		deltas [slab.WarmGroup]keytree.Size
	)
	for i, slot := range slots {
		held[i] = s.sizes.At(slot)
	}
	slab.PrefetchAll(held[:len(slots)])
	state.Warm(slots)
	s.reloads += len(slots)
	for i, slot := range slots {
		place, bytes, keys := state.Load(slot)
		if place == places[i] {
			leaves[i], deltas[i] = place.Leaf, keytree.Size{Bytes: bytes - held[i].Bytes, Keys: keys - held[i].Keys}
		} else {
			was := places[i]
			lost := keytree.Weight{}.Minus(was.Kind.Weight(held[i].Bytes, held[i].Keys))
			s.totalsOf(slot).credit(s.from.State, was, lost)
			s.order.Add(was.Leaf, lost)
			s.addUnsure(was.Leaf, lost, was.Kind)
			if was.Kind == regiontree.UnconfirmedRegion {
				s.unconfirmed--
			}
			s.enter(state, slot, place, place.Kind.Weight(bytes, keys))
		}
		*held[i] = keytree.Size{Bytes: bytes, Keys: keys}
	}
	for i, slot := range slots {
		totals, delta := s.totalsOf(slot), deltas[i]
		switch first, second, third, leader, three := places[i].ThreeVoters(); {
		case delta == keytree.Size{}:
		case three && places[i].Kind == regiontree.Region:
			totals.peerBytes[first] += delta.Bytes
			totals.peerBytes[second] += delta.Bytes
			totals.peerBytes[third] += delta.Bytes
			totals.rest[leader].leaderBytes += delta.Bytes
			totals.rest[leader].leaderKeys += delta.Keys
		default:
			gained := keytree.Weight{Bytes: delta.Bytes, Keys: delta.Keys}
			totals.credit(state, places[i], gained)
			s.addUnsure(places[i].Leaf, gained, places[i].Kind)
		}
	}
	s.order.Resize(leaves[:len(slots)], deltas[:len(slots)])
}

func (s *sums) totalsOf(slot uint32) *totals {
	if slot < s.audited {
		return &s.behind
	}
	return &s.ahead
}

func (t *totals) credit(state *regiontree.State, place regiontree.Place, delta keytree.Weight) {
	count, leader := state.Voters(place)
	for i := range count {
		store := state.Voter(place, i)
		if t.peerBytes[store] += delta.Bytes; delta.Regions != 0 {
			t.rest[store].peerRegions += uint32(delta.Regions)
			t.rest[store].unconfirmed += uint32(delta.Gaps)
		}
	}
	if count > 0 {
		total := &t.rest[state.Voter(place, leader)]
		total.leaderBytes += delta.Bytes
		total.leaderKeys += delta.Keys
		total.leaderRegions += uint32(delta.Regions)
	}
}
