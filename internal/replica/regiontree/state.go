package regiontree

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// State is the map as it was between two entries. Any number of goroutines may read it, while the tree goes on changing.
type State struct {
	Keys  keytree.View
	Total keytree.Weight
	// Sweeping is the tree's.
	Sweeping bool
	// HighestID is at least every ID that is in the map or has a tombstone. It may differ between replicas.
	HighestID uint64
	// TrustedVersion is the highest version that the map's history accounts for.
	TrustedVersion uint64
	// Departed counts the tombstones and the runs of them, and Bytes is the memory that the spans take.
	Departed, Bytes int

	records slab.Frozen[record]
	peers   slab.Blocks
	stores  []uint64
	layout  idLayout
	buckets slab.Frozen[bucket]
}

// Freeze returns the map as it is now, without copying it. That is valid until Reclaim is given a later State.
func (t *Tree) Freeze() State {
	return State{
		Keys: t.order.Freeze(), Total: t.total, Sweeping: t.Sweeping(), HighestID: t.highestID, TrustedVersion: t.trusted,
		Departed: t.Departed(), Bytes: t.pool.Bytes(),
		records: t.records.Freeze(), peers: t.peers.Blocks, stores: t.stores.ids, layout: t.ids.idLayout, buckets: t.ids.buckets.Freeze(),
	}
}

// Reclaim frees what only States from before oldest need, and returns the bytes that are kept for the rest.
func (t *Tree) Reclaim(oldest *State) (kept uint64) {
	return t.order.Reclaim(&oldest.Keys) + t.records.Reclaim(&oldest.records) + t.peers.Reclaim(&oldest.peers) + t.ids.buckets.Reclaim(&oldest.buckets)
}

// live returns a State for finding spans in the middle of an entry, until the next change.
func (t *Tree) live() *State {
	s := &t.present
	s.Keys, s.records, s.peers, s.stores, s.layout, s.buckets = t.order.View, t.records.Live(), t.peers.Blocks, t.stores.ids, t.ids.idLayout, t.ids.buckets.Live()
	return s
}

// spanAt returns a copy of a slot's span as it is now.
func (t *Tree) spanAt(slot uint32) (span region.Span) {
	t.lendSpan(slot, &span)
	return span.CloneSpan()
}

// lendSpan is spanAt without the copy. The span's slices are valid until the next call of either.
func (t *Tree) lendSpan(slot uint32, span *region.Span) {
	t.view.state, t.view.record = t.live(), *t.records.At(slot)
	t.view.bySlot(slot, span)
}
