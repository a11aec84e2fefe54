package regiontree

import "quarry.example/quarry/region"

// A report is a mass eviction if it replaces massEviction other regions, or else all that the map
// has, and more than a merge of two would.
const (
	massEviction = 16
	wholeMap     = 3
)

// Eviction is a report that replaced many regions at once.
type Eviction struct {
	By      region.Region
	Regions uint64
}

// MassEvictions returns those of the last entry begun.
func (t *Tree) MassEvictions() []Eviction { return t.evictions }

// evict vacates the regions in t.overlap, which r replaces, and leaves a tombstone for each.
func (t *Tree) evict(r *region.Report) {
	o, before := &t.overlap, t.total.Regions
	for i, slot := range o.slots {
		if i > 0 && o.wide {
			t.detach(r, o.slots[0], slot)
		}
		if evicted := t.records.At(slot); evicted.kind() == Region {
			partial := i == 0 && !o.sameStart || i == len(o.slots)-1 && !o.sameEnd
			t.tombstones.recent.push(tombstone{id: evicted.id, version: evicted.version, partial: partial && t.rules >= Rules2})
			t.vacate(slot)
		}
	}
	count := before - t.total.Regions
	if count >= massEviction || count == before && count >= wholeMap {
		t.evictions = append(t.evictions, Eviction{By: r.Clone(), Regions: count})
	}
}
