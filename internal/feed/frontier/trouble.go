package frontier

import (
	"bytes"
	"iter"
	"slices"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// Overdue says that a scan is taking long. It goes on, but makes room in its lane for another if it is of a single
// range, or waits only for the replicas. The store itself ends a scan of several, without the part that is slow.
// Any gives up its share of maxLargeScans, unless the answer has begun to come. It reports whether the scan is one to Divide.
func (s *Stream) Overdue(scan *Scan, answered bool) bool {
	if !scan.arriving.Load() {
		s.frontier.ReleaseLarge(scan)
	}
	if len(scan.Ranges) > 1 && !answered || scan.overdue || scan.IsSum() || s.overdue == maxOverdue || !slices.Contains(s.scans, scan) {
		return false
	}
	scan.overdue = true
	s.overdue++
	s.lanes[scan.lane].scans--
	s.wake(scan.lane)
	return scan.Ranges[0].Purpose == storewire.Attach && !answered
}

// Divide has the regions of an overdue scan read apart beside it, since only one of them may be stalled.
// That lasts only as long as the scan does.
func (s *Stream) Divide(scan *Scan, regions []region.Span) {
	s.frontier.mu.RLock()
	defer s.frontier.mu.RUnlock()
	if scan.answer != nil || scan.arriving.Load() || !slices.Contains(s.scans, scan) {
		return
	}
	scan.divided = true
	if s.apart = withRegions(s.apart, regions); scan.lane == Slow {
		s.offer(scan.Ranges[0].Keys)
	} else {
		// Fresh keys would be read again even once they are attached.
		s.want(scan.lane, scan.Ranges[0].Keys, max(scan.needs[0].need, survey))
	}
}

// rejoin undoes Divide for a scan that has ended, unless the store failed to read some of it.
func (s *Stream) rejoin(scan *Scan) {
	failed := func(part storewire.Part) bool { return part.Outcome == storewire.Failed }
	if scan.divided && s.apart != nil && (scan.answer == nil || !slices.ContainsFunc(scan.answer.Parts, failed)) {
		s.apart.Set(scan.Ranges[0].Keys, 0)
	}
}

// endsInAPart reports whether an answer had no room for all the changes or holds of some keys.
func endsInAPart(answer *storewire.Answer) bool {
	holds := 0
	for i := range answer.Parts {
		holds += len(answer.Parts[i].Holds)
	}
	return answer.Full || holds >= storewire.MaxHolds
}

// moveOn keeps a lane from starting again with the keys that cut an answer short, and never reaching those after them.
// It only moves forward, or the lane's other scan could take it back each time.
func (s *Stream) moveOn(scan *Scan) {
	var next []byte
	slow := slices.ContainsFunc(scan.answer.Parts, func(part storewire.Part) bool { return part.Outcome == storewire.Slow })
	if slow && scan.lane == Urgent {
		s.demote()
	}
	switch {
	case scan.answer.Covered == len(scan.Ranges):
	case s.source.defers() && slices.ContainsFunc(scan.needs, func(n needed) bool { return n.level >= contested || scan.words != nil }):
		// Disputed keys are wanted again at every tick, so keys that were passed over might never have their turn.
		next = bytes.Clone(scan.answer.Next)
	case endsInAPart(scan.answer), slow:
		// Zones end where watches do. So a watch waits for one answer of each backlog that is not its own, and not for all of it.
		z := s.frontier.lockZone(scan.answer.Next)
		next = z.keys.End
		z.mu.Unlock()
	}
	if l := &s.lanes[scan.lane]; bytes.Compare(next, l.next) > 0 {
		l.next = next
	}
}

// demote moves offers whose zones have fallen behind out of the urgent lane, which is then free for those that come later.
func (s *Stream) demote() {
	urgent := &s.lanes[Urgent].wanted
	if urgent.isEmpty() {
		return
	}
	var behind []region.Range
	for keys, n := range urgent.needs.Pieces(region.Range{}) {
		if n == offered && len(behind) < stepPieces && s.frontier.laneOf(keys) != Urgent {
			behind = append(behind, keys)
		}
	}
	for _, keys := range behind {
		urgent.remove(keys)
		s.want(Watched, keys, offered)
	}
}

// ReadApart names the regions of keys that have failed to be read. A store reads neighbours as one part, and fails
// them all if it cannot read one. So each failure cuts the part smaller, until all of the store's keys are attached.
func (s *Stream) ReadApart(failed region.Range, regions []region.Span) {
	s.regions = withRegions(s.regions, regions)
	s.narrow(failed)
}

func withRegions(ids *keymap.Map[uint64], regions []region.Span) *keymap.Map[uint64] {
	if ids == nil {
		ids = keymap.New[uint64](0, nil)
	}
	for i := range regions {
		ids.Set(regions[i].Range, regions[i].ID)
	}
	return ids
}

// narrow has keys that have failed read in about failedParts, of whole regions.
func (s *Stream) narrow(failed region.Range) {
	const failedParts = 8
	if s.regions == nil {
		return
	}
	s.apart = withRegions(s.apart, nil)
	each, passed, first := max(s.regions.Count(failed)/failedParts, 1), 0, uint64(0)
	for keys, id := range s.regions.Pieces(failed) {
		if passed%each == 0 || id == 0 || first == 0 {
			first = id
		}
		s.apart.Set(keys, first)
		passed++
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
