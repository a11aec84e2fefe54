package sizeindex

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// sums is the index's data: a copy of every span's start key, size and stores, by the tree's slots.
type sums struct {
	pool     slab.Pool
	position uint64
	entries  entries
	peers    *slab.Arena
	order    *keytree.Tree
	// stores is indexed by the numbers that entries know their peers by. Number 0 is not used.
	stores  []store
	numbers map[uint64]uint64
	// detached counts the entries that have left the order with an emptied range, but still count for their stores.
	detached uint64
	// audited is the first slot that the audit's current pass has not reached.
	audited uint32
}

type entry struct {
	bytes, keys uint64
	peers       slab.List
	leaf        keytree.Leaf
	kind        regiontree.Kind
	leader      uint8
}

func (e *entry) weight() keytree.Weight { return e.kind.Weight(e.bytes, e.keys) }

type entries struct {
	slab.Array[entry]
}

func (e *entries) Place(slot uint32, leaf keytree.Leaf) { e.At(slot).leaf = leaf }

func (e *entries) Weigh(slot uint32) keytree.Weight { return e.At(slot).weight() }

// store is one store's total, and the same counted afresh over the slots audited in this pass.
type store struct {
	total, recount region.StoreTotal
}

func newSums() *sums {
	s := &sums{stores: make([]store, 1), numbers: map[uint64]uint64{}}
	s.entries.Array = slab.NewArray[entry](&s.pool)
	s.peers = slab.NewArena(&s.pool)
	s.order = keytree.New(&s.pool, &s.entries)
	return s
}

// extend adds spans that follow all those it has.
func (s *sums) extend(builder *keytree.Builder, batch *regiontree.Batch) {
	s.prepare(batch)
	for i := range batch.Extents {
		// A slot met twice has moved since, so it is dirty and will be put right.
		if x := &batch.Extents[i]; s.entries.At(x.Slot).kind == regiontree.Unused {
			s.set(x)
			builder.Add(x.Start, x.Slot)
		}
	}
}

// apply makes each slot as the batch says.
func (s *sums) apply(batch *regiontree.Batch) {
	s.prepare(batch)
	for _, keys := range batch.Emptied {
		s.empty(keys)
	}
	for extents := range slices.Chunk(batch.Extents, keytree.MaxSeeks) {
		s.change(extents)
	}
	for sizes := range slices.Chunk(batch.Sizes(), keytree.MaxResizes) {
		s.resize(sizes)
	}
}

// change takes in a few slots that have changed in more than size.
func (s *sums) change(extents []regiontree.Extent) {
	var all [keytree.MaxSeeks]keytree.Leaf
	keys, leaves := make([][]byte, 0, keytree.MaxSeeks), all[:]
	for i := range extents {
		if x := &extents[i]; x.Keyed {
			keys = append(keys, x.Start)
		}
	}
	s.order.FindLeaves(keys, leaves)
	s.order.Warm(leaves[:len(keys)], true)
	for i := range extents {
		switch x := &extents[i]; {
		case x.Keyed:
			s.move(x, leaves[0])
			leaves = leaves[1:]
		case x.Kind == regiontree.Unused:
			s.remove(x.Slot)
		default:
			s.update(x)
		}
	}
}

// prepare makes room for a batch's slots, and fetches those of its extents.
func (s *sums) prepare(batch *regiontree.Batch) {
	s.entries.Grow(batch.Slots)
	for i := range batch.Extents {
		slab.Prefetch(s.entries.At(batch.Extents[i].Slot))
	}
}

// resize takes in a few slots that have changed only in size, as nearly all have.
func (s *sums) resize(sizes []regiontree.Size) {
	var entries [keytree.MaxResizes]*entry
	for i := range sizes {
		entries[i] = s.entries.At(sizes[i].Slot)
	}
	slab.PrefetchAll(entries[:len(sizes)])
	changes := make([]keytree.Resized, 0, keytree.MaxResizes)
	for i, size := range sizes {
		e := entries[i]
		if e.kind != regiontree.Region || s.isDetached(e) {
			// The slot has changed in more than size, and comes as an extent too.
			continue
		}
		bytes, keys := size.Bytes-e.bytes, size.Keys-e.keys
		e.bytes, e.keys = size.Bytes, size.Keys
		changes = append(changes, keytree.Resized{Leaf: e.leaf, Bytes: bytes, Keys: keys})
		s.credit(size.Slot, e, keytree.Weight{Bytes: bytes, Keys: keys})
	}
	s.order.Resize(changes)
}

// update changes a slot that keeps its start key.
func (s *sums) update(x *regiontree.Extent) {
	e := s.entries.At(x.Slot)
	if e.kind == regiontree.Unused {
		// Only a damaged index lacks the slot, which the audit will find.
		return
	}
	before := e.weight()
	s.unset(x.Slot)
	s.set(x)
	s.order.Reweigh(e.leaf, e.weight().Minus(before))
}

// move puts a slot at a new start key, which belonged in the leaf near a moment ago.
func (s *sums) move(x *regiontree.Extent, near keytree.Leaf) {
	s.remove(x.Slot)
	s.set(x)
	// A slot that still has the key here lost it in the tree, and is dirty.
	if former := s.order.InsertNear(x.Start, x.Slot, near); former != 0 {
		s.remove(former)
		s.order.Insert(x.Start, x.Slot)
	}
}

func (s *sums) remove(slot uint32) {
	switch e := s.entries.At(slot); {
	case e.kind == regiontree.Unused:
		return
	case s.isDetached(e):
		s.order.Forget(e.leaf)
		s.detached--
	default:
		s.order.Remove(e.leaf, slot)
	}
	s.unset(slot)
}

func (s *sums) isDetached(e *entry) bool { return s.detached > 0 && s.order.Tag(e.leaf) != 0 }

// empty takes the entries that start within keys, but not at its start, out of the order and its sums.
func (s *sums) empty(keys region.Range) {
	var from, to keytree.Cursor
	from.SeekLE(s.order, keys.Start)
	if !from.Next() || !keys.EndsAfter(from.Key) {
		return
	}
	if len(keys.End) == 0 {
		to.Last(s.order)
	} else {
		to.Below(s.order, keys.End)
	}
	first, last := keytree.Entry{Slot: from.Slot, Leaf: from.Leaf}, keytree.Entry{Slot: to.Slot, Leaf: to.Leaf}
	if first != last && from.Next() && from.Slot != last.Slot {
		_, weight := s.order.Detach(first, last, 1)
		s.detached += weight.Regions + weight.Gaps
	}
	s.remove(first.Slot)
	s.remove(last.Slot)
}

// set fills an unused entry, and counts it for its stores.
func (s *sums) set(x *regiontree.Extent) {
	var numbers [region.MaxPeers]uint64
	for i, peer := range x.Peers {
		numbers[i] = s.number(peer)
	}
	e := s.entries.At(x.Slot)
	*e = entry{bytes: x.Bytes, keys: x.Keys, peers: s.peers.PutList(numbers[:len(x.Peers)]), leaf: e.leaf, kind: x.Kind, leader: x.Leader}
	s.credit(x.Slot, e, e.weight())
}

func (s *sums) unset(slot uint32) {
	e := s.entries.At(slot)
	s.credit(slot, e, keytree.Weight{}.Minus(e.weight()))
	s.peers.ReleaseList(e.peers)
	*e = entry{leaf: e.leaf}
}

func (s *sums) hasPeers(e *entry, peers []uint64) bool {
	if e.peers.Len() != len(peers) {
		return false
	}
	for i, peer := range peers {
		if s.stores[s.peers.Item(e.peers, i)].total.Store != peer {
			return false
		}
	}
	return true
}

// credit adds delta to the totals of a slot's stores.
func (s *sums) credit(slot uint32, e *entry, delta keytree.Weight) {
	for i := range e.peers.Len() {
		st, leads := &s.stores[s.peers.Item(e.peers, i)], i == int(e.leader)
		add(&st.total, delta, leads)
		if slot < s.audited {
			add(&st.recount, delta, leads)
		}
	}
}

// number returns a store's place in s.stores, which it adds if need be.
func (s *sums) number(id uint64) uint64 {
	number := s.numbers[id]
	if number == 0 {
		number = uint64(len(s.stores))
		s.numbers[id] = number
		s.stores = append(s.stores, store{total: region.StoreTotal{Store: id}, recount: region.StoreTotal{Store: id}})
	}
	return number
}

func add(total *region.StoreTotal, delta keytree.Weight, leads bool) {
	total.PeerBytes += delta.Bytes
	total.PeerRegions += delta.Regions
	if leads {
		total.LeaderBytes += delta.Bytes
		total.LeaderKeys += delta.Keys
		total.LeaderRegions += delta.Regions
	}
}
