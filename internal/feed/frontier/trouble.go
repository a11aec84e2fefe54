package frontier

import (
	"iter"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// Overdue says that a scan's store is taking long. The scan goes on, but one of a single range makes room in its
// lane for another. The store itself ends a scan of several, without the part that is slow.
func (s *Stream) Overdue(scan *Scan) {
	if len(scan.Ranges) == 1 && !scan.overdue && s.overdue < maxOverdue && slices.Contains(s.scans, scan) {
		scan.overdue = true
		s.overdue++
		s.lanes[scan.lane].scans--
		s.wake(scan.lane)
	}
}

// ReadApart has each of some regions read by itself, until all of the store's keys are attached. A store
// reads neighbours as one part, and fails them all if it cannot read one.
func (s *Stream) ReadApart(regions []region.Span) {
	if s.apart == nil {
		s.apart = keymap.New[uint64](0, nil)
	}
	for i := range regions {
		s.apart.Set(regions[i].Range, regions[i].ID)
	}
}

// wantedIn yields a lane's keys from its next on, cut where regions are read apart.
func (s *Stream) wantedIn(lane *lane) iter.Seq2[region.Range, need] {
	wanted := lane.wanted.needs.Pieces(region.Range{Start: lane.next})
	if s.apart == nil {
		return wanted
	}
	return func(yield func(region.Range, need) bool) {
		for keys, n := range wanted {
			if n == none {
				continue
			}
			for keys := range s.apart.Pieces(keys) {
				if !yield(keys, n) {
					return
				}
			}
		}
	}
}
