package frontier

import (
	"bytes"
	"cmp"
	"slices"

	"quarry.example/quarry/region"
)

// finelyLagging is how many of a zone's pieces may lag before the zone is one mark. So many could not be
// saved apart, and would only have to be sorted and joined.
const finelyLagging = 128

// Mark says that every change to Keys at or before Resolved has been captured, or was not wanted.
type Mark struct {
	Keys     region.Range
	Resolved region.Timestamp
}

// progress gathers marks.
type progress struct {
	givenUp, cutoff region.Timestamp
	marks           []weighedMark
}

// weighedMark has about as much weight as it has regions.
type weighedMark struct {
	Mark
	weight int
}

// Progress returns how far the captured part of keys has come, in key order: a successor may Start
// each mark's keys from its timestamp. Neighbours that are at or past cutoff share a mark, and others
// do as far as is needed to keep within limit. Keys that stand before givenUp count as up to date, so
// that they hide no others that lag.
func (f *Frontier) Progress(keys region.Range, givenUp, cutoff region.Timestamp, limit int) []Mark {
	p := progress{givenUp: givenUp, cutoff: cutoff}
	var found []standing
	f.mu.RLock()
	defer f.mu.RUnlock()
	for z, keys := range f.zonesIn(keys) {
		lowest, lagging := z.holds.Lowest(keys), 0
		for slot, pieces := range z.sources.all() {
			tick := f.sources.at(slot).tick.get()
			if lowest = min(lowest, tick); tick < cutoff {
				lagging += int(pieces)
			}
		}
		started := never
		for _, began := range f.captured.Pieces(keys) {
			started = min(started, began.after)
		}
		// The stopped source's tick of 0 says nothing of the captured keys.
		if stood := max(lowest, started); !z.sources.has(stopped) && (lowest >= max(cutoff, 1) || lagging > finelyLagging && stood >= givenUp) {
			p.add(Mark{keys, stood}, z.size)
			continue
		}
		first := len(p.marks)
		// A large transaction's holds are not told apart: their marks would only be joined.
		found = z.standings(found, keys, cutoff, z.size+4*finelyLagging)
		if rest, some := after(keys, found[len(found)-1].keys); some {
			found = z.appendWholePieces(found, rest, givenUp)
		}
		for _, at := range found {
			if at.source != stopped {
				p.add(Mark{at.keys, at.stood}, 1)
			}
		}
		if len(p.marks)-first > 2*finelyLagging {
			p.marks = append(p.marks[:first], joinMarks(p.marks[first:], 1)...)
		}
	}
	var marks []Mark
	for _, mark := range joinMarks(p.marks, limit) {
		marks = append(marks, mark.Mark)
	}
	return marks
}

// appendWholePieces has each piece of keys stand at the lowest of its holds that have not been given up.
func (z *zone) appendWholePieces(found []standing, keys region.Range, givenUp region.Timestamp) []standing {
	for part, p := range z.pieces.Pieces(keys) {
		tick, held := z.frontier.sources.at(p.source).tick.get(), z.holds.Lowest(part)
		if max(p.floor, held) < givenUp {
			held = never
			for hold := range z.holds.Before(part, tick) {
				if hold.After >= givenUp {
					held = min(held, hold.After)
				}
			}
		}
		found = append(found, standing{keys: part, piece: p, stood: max(p.floor, min(tick, held))})
	}
	return found
}

func (p *progress) add(mark Mark, weight int) {
	if mark.Resolved < p.givenUp {
		mark.Resolved = never
	}
	if n := len(p.marks); n > 0 && bytes.Equal(p.marks[n-1].Keys.End, mark.Keys.Start) {
		if last := &p.marks[n-1]; last.Resolved == mark.Resolved || min(last.Resolved, mark.Resolved) >= p.cutoff {
			last.absorb(weighedMark{mark, weight})
			return
		}
	}
	p.marks = append(p.marks, weighedMark{mark, weight})
}

func (m *weighedMark) absorb(next weighedMark) {
	m.Keys.End, m.Resolved, m.weight = next.Keys.End, min(m.Resolved, next.Resolved), m.weight+next.weight
}

// joinMarks keeps within limit by joining those neighbours that cost the least replay, but never two
// with uncaptured keys between them.
func joinMarks(all []weighedMark, limit int) (marks []weighedMark) {
	// A join's cost is the regions that it sets back, times how far. A mark that is ahead of both its
	// neighbours costs the same on either side, so both joins are made together and it disappears.
	type join struct {
		right int
		cost  float64
	}
	var joins []join
	for i := 1; i < len(all); i++ {
		low, high := all[i-1], all[i]
		if !bytes.Equal(low.Keys.End, high.Keys.Start) {
			continue
		}
		if low.Resolved > high.Resolved {
			low, high = high, low
		}
		joins = append(joins, join{i, float64(high.weight) * float64(high.Resolved-low.Resolved)})
	}
	slices.SortFunc(joins, func(a, b join) int { return cmp.Or(cmp.Compare(a.cost, b.cost), a.right-b.right) })
	joined := make([]bool, len(all))
	for _, j := range joins[:min(len(joins), max(len(all)-limit, 0))] {
		joined[j.right] = true
	}
	for i, mark := range all {
		if !joined[i] {
			marks = append(marks, mark)
			continue
		}
		last := &marks[len(marks)-1]
		last.absorb(mark)
	}
	return marks
}

// Stretches returns about how many stretches of keys the frontier keeps apart, and the first keys of up to n parts
// that have equally many. Its memory grows with them.
func (f *Frontier) Stretches(keys region.Range, n int) (total int, starts [][]byte) {
	var zones []weighedMark
	for z, keys := range f.zonesIn(keys) {
		zones, total = append(zones, weighedMark{Mark{Keys: keys}, z.size}), total+z.size
	}
	passed := 0
	for _, z := range zones {
		for passed += z.weight; len(starts)*total < passed*n; {
			starts = append(starts, z.Keys.Start)
		}
	}
	return total, starts
}
