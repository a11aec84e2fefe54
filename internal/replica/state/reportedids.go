package state

import (
	"slices"
	"sort"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// maxReportedRanges bounds reportedIDs. Past it, the nearer half of the ranges are joined.
const maxReportedRanges = 4096

// reportedIDs covers every ID above the counter that stores have reported without being given it,
// as sorted ranges that do not touch. The counter steps over them when it gets there, so an absurd
// ID costs one ID and not all below it.
type reportedIDs []idRange

type idRange struct{ first, last uint64 }

// noteReportedIDs takes no account of verdicts: a store that names an ID is using it.
func (m *Machine) noteReportedIDs(reports []region.Report) {
	for i := range reports {
		if r := &reports[i]; r.ID > m.lastID && !r.Short {
			m.reported.add(r.ID)
		}
	}
}

// noteIDsInMap catches up with what was reported under version 1. It has to scan the map only
// if a store has used an ID that the counter has yet to reach.
func (m *Machine) noteIDsInMap() {
	m.Map.Read(func(r *regionmap.Reader) {
		if r.HighestID() <= m.lastID {
			return
		}
		r.Scan(region.Range{}, func(span *region.Span) bool {
			if span.ID > m.lastID {
				m.reported.add(span.ID)
			}
			return true
		})
		for _, id := range r.DepartedAbove(m.lastID) {
			m.reported.add(id)
		}
	})
}

// add takes an ID above 0.
func (s *reportedIDs) add(id uint64) {
	ranges := *s
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].last >= id-1 })
	switch {
	case i == len(ranges) || id < ranges[i].first-1:
		ranges = slices.Insert(ranges, i, idRange{id, id})
	case i+1 < len(ranges) && id == ranges[i+1].first-1:
		ranges[i].last = ranges[i+1].last
		ranges = slices.Delete(ranges, i+1, i+2)
	default:
		ranges[i] = idRange{min(ranges[i].first, id), max(ranges[i].last, id)}
	}
	*s = ranges
	if len(ranges) > maxReportedRanges {
		*s = ranges.joinNearest()
	}
}

// joinNearest closes the narrower half of the gaps.
func (s reportedIDs) joinNearest() reportedIDs {
	gaps := make([]uint64, len(s)-1)
	for i := range gaps {
		gaps[i] = s[i+1].first - s[i].last
	}
	slices.Sort(gaps)
	half := len(gaps) / 2
	median := gaps[half]
	// Of the gaps as wide as the median, only some may close, or evenly spread IDs would leave none.
	ties := half - slices.Index(gaps, median)
	joined := s[:1]
	for _, next := range s[1:] {
		previous := &joined[len(joined)-1]
		switch gap := next.first - previous.last; {
		case gap < median:
			previous.last = next.last
		case gap == median && ties > 0:
			previous.last, ties = next.last, ties-1
		default:
			joined = append(joined, next)
		}
	}
	return joined
}

// skip returns the lowest ID from last on that is followed by count unreported ones.
func (s reportedIDs) skip(last, count uint64) uint64 {
	for _, r := range s {
		if r.first > last && r.first-last > count {
			break
		}
		last = max(last, r.last)
	}
	return last
}

// leave moves a floor that lies within a range past it, by as many unreported IDs as it was into
// the range. Skipping alone would take two different floors to the same ID.
func (s reportedIDs) leave(floor uint64) uint64 {
	i := sort.Search(len(s), func(i int) bool { return s[i].last >= floor })
	if i == len(s) || floor < s[i].first {
		return floor
	}
	rest := floor - s[i].first
	for ; i+1 < len(s) && rest >= s[i+1].first-s[i].last; i++ {
		rest -= s[i+1].first - s[i].last - 1
	}
	return add(s[i].last, rest)
}

func (s *reportedIDs) forgetUpTo(id uint64) {
	*s = (*s)[sort.Search(len(*s), func(i int) bool { return (*s)[i].last > id }):]
}
