package counters

import (
	"math"
	"slices"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// MaxReportedRanges is how many ranges any report can make. Past it, only a report that is saved adds one, which its
// store's allowance pays for. Before version 5, the nearer half of the ranges were joined instead.
const MaxReportedRanges = 4096

// reportedIDs covers every ID above the counter that stores have reported without being given it,
// as ranges that do not touch. The counter steps over them when it gets there, so an absurd
// ID costs one ID and not all below it.
type reportedIDs struct {
	// firsts has each range's first ID under its last.
	firsts btree.Map[uint64, uint64]
}

// NoteReportedIDs takes no account of verdicts while there is room: a store that names an ID is using it.
// It reports whether any are left for NoteSavedIDs.
func (t *Table) NoteReportedIDs(version rules.Version, reports []region.Report) (left bool) {
	for i := range reports {
		switch r := &reports[i]; {
		case r.ID <= t.LastID || r.Short:
		case version < rules.Version5:
			t.reported.addOrJoin(r.ID)
		case t.reported.firsts.Len() < MaxReportedRanges:
			t.reported.add(r.ID)
		default:
			left = true
		}
	}
	return left
}

// NoteSavedIDs notes the IDs of the reports that were saved.
func (t *Table) NoteSavedIDs(reports []region.Report, verdicts []region.Verdict) {
	for i := range reports {
		if r := &reports[i]; r.ID > t.LastID && !r.Short && verdicts[i] == region.Saved {
			t.reported.add(r.ID)
		}
	}
}

// NoteIDsInMap catches up with what was reported under version 1. It has to scan the map only
// if a store has used an ID that the counter has yet to reach.
func (t *Table) NoteIDsInMap(regions *regionmap.Map) {
	regions.Read(func(r *regionmap.Reader) {
		if r.HighestID() <= t.LastID {
			return
		}
		r.Scan(region.Range{}, func(span *region.Span) bool {
			if span.ID > t.LastID {
				t.reported.addOrJoin(span.ID)
			}
			return true
		})
		for _, id := range r.DepartedAbove(t.LastID) {
			t.reported.addOrJoin(id)
		}
	})
}

// from visits in order the ranges that end at id or after, until visit returns false.
func (s *reportedIDs) from(id uint64, visit func(first, last uint64) bool) {
	s.firsts.Ascend(id, func(last, first uint64) bool { return visit(first, last) })
}

// add takes an ID above 0.
func (s *reportedIDs) add(id uint64) {
	from, to, covered := id, id, false
	s.from(id-1, func(first, last uint64) bool {
		if first-1 <= id {
			from, to, covered = min(from, first), max(to, last), first <= id && id <= last
		}
		return last < id
	})
	if !covered {
		s.firsts.Delete(id - 1)
		s.firsts.Set(to, from)
	}
}

// addOrJoin is add before version 5, which closes the narrower half of the gaps when there are too many.
func (s *reportedIDs) addOrJoin(id uint64) {
	if s.add(id); s.firsts.Len() <= MaxReportedRanges {
		return
	}
	lasts, firsts := s.firsts.KeyValues()
	gaps := make([]uint64, len(lasts)-1)
	for i := range gaps {
		gaps[i] = firsts[i+1] - lasts[i]
	}
	sorted, half := slices.Sorted(slices.Values(gaps)), len(gaps)/2
	median := sorted[half]
	// Of the gaps as wide as the median, only some may close, or evenly spread IDs would leave none.
	ties := half - slices.Index(sorted, median)
	for i, gap := range gaps {
		if gap == median && ties > 0 {
			ties--
		} else if gap >= median {
			continue
		}
		first, _ := s.firsts.Delete(lasts[i])
		s.firsts.Set(lasts[i+1], first)
	}
}

// skip returns the lowest ID from after on that is followed by count unreported ones.
func (s *reportedIDs) skip(after, count uint64) uint64 {
	s.from(after, func(first, last uint64) bool {
		fits := first > after && first-after > count
		if !fits {
			after = last
		}
		return !fits
	})
	return after
}

// leave moves a floor that lies within a range past it, by as many unreported IDs as it was into
// the range. Skipping alone would take two different floors to the same ID.
func (s *reportedIDs) leave(floor uint64) uint64 {
	end, rest, within := floor, uint64(0), false
	s.from(floor, func(first, last uint64) bool {
		switch {
		case !within && first <= floor:
			within, rest = true, floor-first
		case within && rest >= first-end:
			rest -= first - end - 1
		default:
			return false
		}
		end = last
		return true
	})
	return rules.Add(end, rest)
}

// forgetUpTo drops ranges that the counter has passed, but no more than one entry has time for.
func (s *reportedIDs) forgetUpTo(id uint64) {
	for range MaxReportedRanges {
		if last, _, found := s.firsts.Min(); !found || last > id {
			return
		}
		s.firsts.PopMin()
	}
}

func (s *reportedIDs) appendTo(buf []byte) []byte {
	s.from(0, func(first, last uint64) bool {
		buf = wire.AppendUints(buf, first, last)
		return true
	})
	return buf
}

// captureReportedIDs is for version 5 on, when the ranges may be too many to encode between two entries.
func (t *Table) captureReportedIDs() func() []byte {
	ranges := reportedIDs{*t.reported.firsts.Copy()}
	return func() []byte { return ranges.appendTo(nil) }
}

func (t *Table) loadReportedIDs(d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		first := d.Uint()
		t.reported.firsts.Load(d.Uint(), first)
	}
}

// FreeFutureIDs tells the map which IDs the counter has yet to hand out. Version 2 may have counted
// them among those that have left the map.
func (t *Table) FreeFutureIDs(regions *regionmap.Map) {
	used := t.LastID
	t.reported.from(0, func(first, last uint64) bool {
		if first-1 > used {
			regions.MarkUnused(used+1, first-1)
		}
		used = max(used, last)
		return true
	})
	if used < math.MaxUint64 {
		regions.MarkUnused(used+1, math.MaxUint64)
	}
}
