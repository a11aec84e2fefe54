package counters

import (
	"math"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// This file has the rules of cluster versions 1 to 4, where they are not today's. They only replay stored logs.

// ReplayCatchUp stands for CatchUp.
func (t *Table) ReplayCatchUp(s rules.Step, retention region.Timestamp) {
	t.LastTimestamp = max(t.LastTimestamp, retention, TimestampAt(s.Now))
}

// ReplayNoRates follows each command of version 1, which limited no rate.
func (t *Table) ReplayNoRates() { t.idBucket, t.timestampBucket = bucket{}, bucket{} }

// ReplayReportedIDs stands for NoteReportedIDs from version 2 on.
func (t *Table) ReplayReportedIDs(reports []region.Report) {
	for i := range reports {
		if r := &reports[i]; r.ID > t.LastID && !r.Short {
			t.reported.addOrJoin(r.ID)
		}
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

// NoteIDsInMap catches up with what was reported under version 1.
func (t *Table) NoteIDsInMap(regions *regionmap.Map) { t.visitIDsInMap(regions, t.reported.addOrJoin) }

// visitIDsInMap has to scan the map only if a store has used an ID that the counter has yet to reach.
func (t *Table) visitIDsInMap(regions *regionmap.Map, visit func(id uint64)) {
	above := false
	regions.Read(func(r *regionmap.Reader) {
		if above = r.HighestID() > t.LastID; !above {
			return
		}
		r.Scan(region.Range{}, func(span *region.Span) bool {
			if span.ID > t.LastID {
				visit(span.ID)
			}
			return true
		})
	})
	if above {
		for _, id := range regions.DepartedAbove(t.LastID) {
			visit(id)
		}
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
