package counters

import (
	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// MaxReportedRanges is how many ranges any report can make. Past it, only a report that is saved adds one, which its
// store's allowance pays for.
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
func (t *Table) NoteReportedIDs(reports []region.Report) (left bool) {
	for i := range reports {
		switch r := &reports[i]; {
		case r.Short || r.ID <= t.notedAbove():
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
		if r := &reports[i]; !r.Short && r.ID > t.notedAbove() && verdicts[i] == region.Saved {
			t.reported.add(r.ID)
		}
	}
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

// captureReportedIDs allows for ranges that are too many to encode between two entries.
func (t *Table) captureReportedIDs() func() []byte {
	ranges := reportedIDs{*t.reported.firsts.Copy()}
	return func() []byte { return ranges.appendTo(nil) }
}

func (t *Table) loadReportedIDs(d *wire.Decoder) { t.reported.load(d) }

func (s *reportedIDs) load(d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		first := d.Uint()
		s.firsts.Load(d.Uint(), first)
	}
}
