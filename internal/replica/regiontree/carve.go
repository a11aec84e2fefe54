package regiontree

import (
	"bytes"

	"quarry.example/quarry/region"
)

// carve follows a reshape that has left a gap from the key start on. It saves the leading reports that each take the front
// of that gap, as the pieces of a long split do, and returns how many those were. They meet the same rules as any other. But
// they need no search, and their keys enter the order together.
func (t *Tree) carve(reports []region.Report, start []byte) (count int) {
	if len(reports) < 2 || !bytes.Equal(reports[0].Range.Start, start) {
		return 0
	}
	gap := t.after(t.near)
	if beyond := t.records.At(t.after(gap)); beyond.kind() == Gap && beyond.version == t.records.At(gap).version {
		return 0
	}
	t.carving = true
	leaf := t.records.At(gap).leaf
	for ; count < len(reports); count++ {
		r := &reports[count]
		if !bytes.Equal(r.Range.Start, start) || !t.surveyInside(r, gap, true) || t.judgeOverlap(r, 0).effect != reshapes || t.mustWait(r) {
			break
		}
		t.reshape(r, 0)
		if gap, start = t.run.Last(), r.Range.End; t.run.IsFull() {
			t.order.InsertRun(&t.run, leaf)
			leaf = t.records.At(gap).leaf
		}
	}
	t.carving = false
	t.order.InsertRun(&t.run, leaf)
	return count
}

func (t *Tree) after(slot uint32) uint32 {
	_, after := t.order.Neighbours(t.records.At(slot).leaf, slot)
	return after
}
