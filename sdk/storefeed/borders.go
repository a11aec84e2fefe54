package storefeed

import (
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// A store is not told of merges, so it would keep the border of each range that it adopts for good. But a rank and a proof
// matter only until the map has had the range's report. So a store with many borders joins the neighbours that it adopted long ago.

const (
	// manyBorders are more than a store of the rated load has.
	manyBorders = 16 << 10
	// A sweep begins sweepTicks after the last has ended, which is ten minutes, and visits sweptPieces in a tick.
	sweepTicks, sweptPieces = 6000, 1024
)

// sweep is where the joining stands. from is nil between two.
type sweep struct {
	from []byte
	due  uint64
}

// joinOldNeighbours is for each tick. Keys are old once a sweep has passed them.
func (s *Store) joinOldNeighbours() {
	if s.stream.ticks < s.sweep.due {
		return
	}
	if s.sweep.from == nil && s.owned.Count(region.Range{}) <= manyBorders {
		s.sweep.due = s.stream.ticks + sweepTicks
		return
	}
	type run struct {
		keys region.Range
		tenure
	}
	runs, visited := []run{}, 0
	for keys, t := range s.owned.Pieces(region.Range{Start: s.sweep.from}) {
		if last := len(runs) - 1; last >= 0 && runs[last].old && t.old {
			runs[last] = run{region.Range{Start: runs[last].keys.Start, End: keys.End}, tenure{owned: true, old: true, rank: lower(runs[last].rank, t.rank)}}
		} else {
			runs = append(runs, run{keys, t})
		}
		if visited++; visited == sweptPieces {
			break
		}
	}
	for _, r := range runs {
		r.old = r.owned
		s.owned.Set(r.keys, r.tenure)
	}
	if s.sweep.from = runs[len(runs)-1].keys.End; len(s.sweep.from) == 0 {
		s.sweep = sweep{due: s.stream.ticks + sweepTicks}
	}
}

// lower returns the rank for two neighbours. Feed servers raise it to the map's, and one that was too high could hold up an heir.
func lower(a, b storewire.Rank) storewire.Rank {
	if a.Above(b) {
		return b
	}
	return a
}
