package frontier

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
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

// Progress gathers, a step at a time, how far some keys have been captured.
type Progress struct {
	// Left is the keys yet to be visited.
	Left region.Range
	// Neighbours that are both at or past Cutoff share a mark.
	Cutoff region.Timestamp
	// Keys that stand before GivenUp count as up to date, so that they hide no others that lag.
	GivenUp region.Timestamp
	marks   []weighedMark
}

// weighedMark has about as much weight as it has regions.
type weighedMark struct {
	Mark
	weight int
}

// Measure takes a step, and reports whether there are more to take.
func (f *Frontier) Measure(p *Progress) (more bool) {
	steps := 0
	for z := f.zoneAt(p.Left.Start); z != nil && p.Left.EndsAfter(z.key); z = z.next {
		keys := keymap.Clip(z.keys(), p.Left)
		held := f.holds.Lowest(keys)
		lowest, lagging := held, 0
		for i, slot := range z.sources {
			tick := f.sources.at(slot).tick
			if lowest = min(lowest, tick); tick < p.Cutoff && slot != stopped {
				lagging += int(z.counts[i])
			}
		}
		if steps > stepPieces {
			p.Left.Start = keys.Start
			return true
		}
		if steps += 1 + len(z.sources)/16; lowest >= max(p.Cutoff, 1) {
			p.add(Mark{keys, lowest}, z.pieces)
			continue
		}
		// The stopped source sorts first, and its tick of 0 says nothing of the captured keys.
		if lagging > finelyLagging && z.sources[0] != stopped {
			started := never
			for _, began := range f.captured.Pieces(keys) {
				started = min(started, began.after)
			}
			if stood := max(lowest, started); stood >= p.GivenUp {
				p.add(Mark{keys, stood}, z.pieces)
				continue
			}
		}
		for part, at := range f.standingsBefore(keys, held, p.Cutoff) {
			if steps++; steps > 2*stepPieces {
				p.Left.Start = part.Start
				return true
			}
			if at.source != stopped {
				p.add(Mark{part, at.stood}, 1)
			}
		}
	}
	return false
}

// standingsBefore is standings, given the lowest hold on keys, but exact only below cutoff. That nearly
// always spares it a search of the holds for each piece.
func (f *Frontier) standingsBefore(keys region.Range, held, cutoff region.Timestamp) iter.Seq2[region.Range, standing] {
	if held < cutoff {
		return f.standings(keys)
	}
	return func(yield func(region.Range, standing) bool) {
		for part, p := range f.pieces.Pieces(keys) {
			if !yield(part, standing{p, max(p.floor, min(held, f.sources.at(p.source).tick))}) {
				return
			}
		}
	}
}

func (p *Progress) add(mark Mark, weight int) {
	if mark.Resolved < p.GivenUp {
		mark.Resolved = never
	}
	if n := len(p.marks); n > 0 && bytes.Equal(p.marks[n-1].Keys.End, mark.Keys.Start) {
		if last := &p.marks[n-1]; last.Resolved == mark.Resolved || min(last.Resolved, mark.Resolved) >= p.Cutoff {
			last.Keys.End, last.Resolved, last.weight = mark.Keys.End, min(last.Resolved, mark.Resolved), last.weight+weight
			return
		}
	}
	p.marks = append(p.marks, weighedMark{mark, weight})
}

// Marks returns the captured keys' marks in order. To keep within limit it joins those neighbours
// that cost the least replay, but never two with uncaptured keys between them. It needs no frontier.
func (p *Progress) Marks(limit int) []Mark {
	// A join's cost is the regions that it sets back, times how far. A mark that is ahead of both its
	// neighbours costs the same on either side, so both joins are made together and it disappears.
	type join struct {
		right int
		cost  float64
	}
	var joins []join
	for i := 1; i < len(p.marks); i++ {
		low, high := p.marks[i-1], p.marks[i]
		if !bytes.Equal(low.Keys.End, high.Keys.Start) {
			continue
		}
		if low.Resolved > high.Resolved {
			low, high = high, low
		}
		joins = append(joins, join{i, float64(high.weight) * float64(high.Resolved-low.Resolved)})
	}
	slices.SortFunc(joins, func(a, b join) int { return cmp.Or(cmp.Compare(a.cost, b.cost), a.right-b.right) })
	joined := make([]bool, len(p.marks))
	for _, j := range joins[:min(len(joins), max(len(p.marks)-limit, 0))] {
		joined[j.right] = true
	}
	var marks []Mark
	for i, mark := range p.marks {
		if !joined[i] {
			marks = append(marks, mark.Mark)
			continue
		}
		last := &marks[len(marks)-1]
		last.Keys.End, last.Resolved = mark.Keys.End, min(last.Resolved, mark.Resolved)
	}
	return marks
}
