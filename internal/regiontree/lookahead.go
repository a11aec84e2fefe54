package regiontree

import (
	"quarry.example/quarry/internal/slab"
	"quarry.example/quarry/region"
)

// ahead is how many reports are applied in the time that a cache miss takes.
const ahead = 8

// lookahead fetches the memory of the reports to come. Each needs a cell of the ID table and then
// the record that it names, and both misses pass while earlier reports are applied.
type lookahead struct {
	reports []region.Report
	turn    int
	// slots holds guesses for the next reports, and hashes the hashes of as many after those.
	slots, hashes [ahead]uint32
}

// Expect names the reports that this entry will go on to apply, in order, which makes many short
// calls as fast as one long one. Being wrong costs only time.
func (t *Tree) Expect(reports []region.Report) {
	t.coming = lookahead{reports: reports, turn: -2 * ahead}
	for t.coming.turn < 0 {
		t.advance()
	}
}

func (l *lookahead) isNext(r *region.Report) bool {
	return l.turn < len(l.reports) && &l.reports[l.turn] == r
}

// advance moves past a report, and returns a guess at its region's slot.
func (t *Tree) advance() (guess uint32) {
	l := &t.coming
	place := uint(l.turn) % ahead
	guess = l.slots[place]
	if uint(l.turn+ahead) < uint(len(l.reports)) {
		l.slots[place] = t.ids.guess(l.hashes[place])
		slab.Prefetch(t.records.At(l.slots[place]))
	}
	if far := l.turn + 2*ahead; far < len(l.reports) {
		l.hashes[place] = t.ids.hash(l.reports[far].ID)
		t.ids.warm(l.hashes[place])
	}
	l.turn++
	return guess
}
