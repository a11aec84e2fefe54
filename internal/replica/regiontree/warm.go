package regiontree

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Warm fetches the records that some hints name.
func (t *Tree) Warm(hints []Hint) {
	last := t.records.Len() - 1
	for i := range hints {
		hints[i] = min(hints[i], last)
	}
	t.records.Warm(hints)
}

// WarmReports fetches what a few reports will need. A split or a new region is a chain of some thirty cache
// misses, so each link is fetched for all of them together.
func (t *Tree) WarmReports(reports []region.Report, hints []Hint) {
	t.Warm(hints)
	leaves, homes, newIDs := t.warming[0][:0], t.warming[1][:0], t.warmingIDs[:0]
	for i, slot := range hints {
		if r := &reports[i]; !r.Short {
			held := t.records.At(slot)
			if leaves = append(leaves, held.leaf); held.id != r.ID || held.version != r.Epoch.Version {
				homes = append(homes, t.ids.homeOf(r.ID))
			}
			if held.id != r.ID {
				newIDs = append(newIDs, r.ID)
			}
			if held.id != r.ID && t.tombstones.runs.count >= t.limits.freeRuns {
				homes = append(homes, t.ids.homeOf(r.ID-1), t.ids.homeOf(r.ID+1))
			}
		}
	}
	t.ids.buckets.Warm(homes)
	t.tombstones.warm(newIDs)
	if t.order.Warm(leaves); len(homes) > 0 && !t.Sweeping() {
		t.order.WarmAround(leaves)
		t.warmNeighbours(reports, hints)
	}
	t.warming[0], t.warming[1], t.warmingIDs = leaves, homes, newIDs
}

// warmNeighbours fetches the spans beside those that some reports reshape, and what it takes for a merge to evict them.
func (t *Tree) warmNeighbours(reports []region.Report, hints []Hint) {
	beside, merged := t.warming[2][:0], make([]uint32, 0, keytree.Fanout)
	for i, slot := range hints {
		if r, held := &reports[i], t.records.At(slot); !r.Short && held.kind() != Unused && held.version < r.Epoch.Version {
			before, after := t.order.Neighbours(held.leaf, slot)
			if beside = append(beside, before, after); held.id == r.ID && len(merged) < cap(merged) {
				merged = append(merged, before, after)
			}
		}
	}
	t.records.Warm(beside)
	t.warmDepartures(merged, t.tombstones.recent.byID)
	t.warming[2] = beside
}

func (m *tombstones) warm(ids []uint64) {
	if len(ids) > 0 {
		m.recent.byID.warm(ids)
		m.older.byID.warm(ids)
	}
}

// warmCompaction fetches for the next group of recent tombstones but one, whenever a group has been compacted. None may await the sweep.
func (t *Tree) warmCompaction() {
	recent := &t.tombstones.recent
	if recent.head%idGroup != 0 || recent.count < 2*idGroup {
		return
	}
	var ids [idGroup]uint64
	var homes [idGroup]uint32
	for i := range ids {
		ids[i] = recent.at(idGroup + i).id
		homes[i] = t.ids.homeOf(ids[i])
	}
	t.tombstones.warm(ids[:])
	t.ids.buckets.Warm(homes[:])
}

// WarmStores fetches the numbers and the books of some stores.
func (t *Tree) WarmStores(ids []uint64) {
	var numbered [slab.WarmGroup]*uint64
	var books [slab.WarmGroup]*book
	for group := range slices.Chunk(ids, slab.WarmGroup) {
		for i, id := range group {
			number := *t.stores.guess(id)
			numbered[i], books[i] = &t.stores.ids[number], &t.stores.books[number]
		}
		slab.PrefetchAll(numbered[:len(group)])
		slab.PrefetchAll(books[:len(group)])
	}
}

// WarmHistory fetches the room for the former states of so many records, some way ahead.
func (t *Tree) WarmHistory(count int) { t.records.WarmHistory(count) }

// WarmGrounds fetches the leaves and the IDs of some slots, whose records have been fetched. That is what it takes to explain them.
func (t *Tree) WarmGrounds(hints []Hint) {
	leaves, homes := t.warming[0][:0], t.warming[1][:0]
	for _, slot := range hints {
		held := t.records.At(slot)
		leaves, homes = append(leaves, held.leaf), append(homes, t.ids.homeOf(held.id))
	}
	t.ids.buckets.Warm(homes)
	t.order.Warm(leaves)
	t.warming[0], t.warming[1] = leaves, homes
}

// warmDepartures fetches what it takes for a leaf's worth of spans, whose records have been fetched, to leave the map for a queue of tombstones.
func (t *Tree) warmDepartures(slots []uint32, queue *queuedIDs) {
	ids, homes := make([]uint64, 0, keytree.Fanout), make([]uint32, 0, keytree.Fanout)
	for _, slot := range slots {
		id := t.records.At(slot).id
		ids, homes = append(ids, id), append(homes, t.ids.homeOf(id))
	}
	t.ids.buckets.Warm(homes)
	queue.warm(ids)
}
