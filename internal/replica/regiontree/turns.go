package regiontree

import (
	"bytes"

	"quarry.example/quarry/region"
)

// turns has, for each store, a range around the full reports that the present entry has asked it for again. Its later
// reports may not reshape those keys first: the earlier ones would come back outdated, and their sizes be lost.
type turns struct {
	kept  bool
	asked map[uint64]region.Range
}

// KeepTurns has no report of the present entry overtake one that is asked for again. It is a rule of cluster version 9.
func (t *Tree) KeepTurns() { t.turns.kept = true }

// note keeps r's keys, uncopied, until the entry ends.
func (t *turns) note(r *region.Report) {
	if !t.kept || r.Short {
		return
	}
	if t.asked == nil {
		t.asked = map[uint64]region.Range{}
	}
	around, found := t.asked[r.Leader]
	if !found || bytes.Compare(r.Range.Start, around.Start) < 0 {
		around.Start = r.Range.Start
	}
	if !found || len(r.Range.End) == 0 || !around.EndsAfter(r.Range.End) {
		around.End = r.Range.End
	}
	t.asked[r.Leader] = around
}

func (t *turns) wouldOvertake(r *region.Report) bool {
	around, found := t.asked[r.Leader]
	return found && around.Overlaps(r.Range)
}
