package regiontree

import (
	"slices"

	"quarry.example/quarry/region"
)

// A region is displaced if it leaves the map in a way that its own peers could not have brought about: by a reset, or by
// the report of a stranger. Its leader may then still have the data. Only Rules5 keep track of that.

// Displaced returns the regions that the last entry begun has displaced, without their peers. One with no leader stands for whatever
// any store has in its range, at a lower version.
func (t *Tree) Displaced() []region.Region { return t.displaced }

// Pardon names the reports against which no tombstone stands, though their keys have lost the mark of a reset. It must
// give the same answers on every replica, and throughout an entry.
func (t *Tree) Pardon(pardons func(*region.Report) bool) { t.pardons = pardons }

func (t *Tree) pardoned(r *region.Report) bool { return t.pardons != nil && t.pardons(r) }

func (t *Tree) displace(slot uint32) {
	if span := t.spanAt(slot); span.IsGap() {
		t.displaceAny(span.Range, span.Epoch.Version)
	} else {
		t.displaced = append(t.displaced, region.Region{ID: span.ID, Range: span.Range, Epoch: span.Epoch, Leader: span.Leader, Term: span.Term})
	}
}

func (t *Tree) displaceAny(keys region.Range, highest uint64) {
	t.displaced = append(t.displaced, region.Region{Range: keys.Clone(), Epoch: region.Epoch{Version: highest + 1}})
}

// noteSuccessor is for a span that r is about to replace. A region passes to one of its peers, and the
// regions that come of it have the same peers.
func (t *Tree) noteSuccessor(r *region.Report, slot uint32) {
	held := t.records.At(slot)
	if t.rules != Rules5 || held.kind() != Region || t.leaderOf(held) == r.Leader {
		return
	}
	if !slices.Contains(t.peersOf(held), r.Leader) || held.id != r.ID && !slices.Contains(r.Peers, t.leaderOf(held)) {
		t.displace(slot)
	}
}

// noteOverlap is for a report that is about to replace its own region, if it has one, and t.overlap.
func (t *Tree) noteOverlap(r *region.Report, own uint32) {
	if own != 0 {
		t.noteSuccessor(r, own)
	}
	for _, slot := range t.overlap.slots {
		if slot != own {
			t.noteSuccessor(r, slot)
		}
	}
	// A wide report visits none of the rest.
	if t.overlap.wide && t.rules == Rules5 {
		t.displaceAny(r.Range, t.overlap.highest)
	}
}
