package regiontree

import "quarry.example/quarry/region"

// A report is a mass eviction if it replaces massEviction other regions, or else all that the map
// has, and more than a merge of two would.
const (
	massEviction = 16
	wholeMap     = 3
)

// A report is broad if it touches broadSpans or more, as no split or merge of two does. Each takes over a microsecond to replace, and the leader
// cannot know how many there will be. So from cluster version 8, once an entry's broad reports have touched broadPerEntry, any more are asked for again.
const broadSpans, broadPerEntry = 4, 512

// broadCost is what t.overlap counts for that.
func (t *Tree) broadCost() int {
	if t.overlap.wide {
		return t.limits.narrow
	}
	return len(t.overlap.slots) * int(bit(len(t.overlap.slots) >= broadSpans))
}

// mustWait reports whether r, which is over t.overlap, is left for a later entry.
func (t *Tree) mustWait(r *region.Report) bool {
	if t.admitted || t.prepaid {
		return false
	}
	return t.paced && t.broad >= broadPerEntry && t.broadCost() > 0 || t.turns.wouldOvertake(r)
}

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
	if t.broad += t.broadCost(); len(o.slots) >= broadSpans {
		t.warmDepartures(o.slots, t.tombstones.recent.byID)
	}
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
