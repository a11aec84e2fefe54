package frontier

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// In a takeover, the visit that makes an offer's claim also works out what to ask the store, which spares the scan a visit.
// That may be out of date by then, and does no harm: keys only move on, and they go by the map in any case.
//
// The map's word has mostly come by the watch when the answer does. It is then not asked for again, since a server may have only
// 1,700 lookups under way. Such keys are as safe as any that have been attached: the watch stops them if the map names another.

// prepared is a range for a lane's next scan.
type prepared struct {
	storewire.Asked
	needed
}

// prepare reports whether it has dealt with an offer of some of a zone's keys.
func (s *Stream) prepare(z *zone, keys region.Range) bool {
	var room [2]standing
	in, found := Lane(z.lane.Load()), z.standings(room[:], keys, never, len(room))
	stretch, claims := firstPiece(z.claims, keys)
	if at := &found[0]; in == Urgent || s.apart != nil || at.source == unclaimed || !s.lacks(at.piece) || !at.keys.Equal(keys) || !stretch.Equal(keys) {
		return false
	}
	l, d := &s.lanes[in], s.frontier.doubtOf(s.source, found[0].piece, claims, never)
	if d.level != contested {
		return false
	}
	if len(l.prepared) == 0 {
		s.wake(in)
	}
	asked := storewire.Asked{Keys: keys.Clone(), Purpose: storewire.Attach, After: found[0].stood}
	l.prepared = append(l.prepared, prepared{asked, needed{need: offered, doubt: d, prepared: true}})
	return true
}

// addPrepared gives a scan as many of its lane's prepared ranges as it has room for, the oldest first.
func (s *Stream) addPrepared(scan *Scan) {
	l := &s.lanes[scan.lane]
	taken := l.prepared[:min(len(l.prepared), scan.MaxParts-len(scan.Ranges))]
	if l.prepared = l.prepared[len(taken):]; len(l.prepared) == 0 {
		l.prepared = nil
	}
	slices.SortFunc(taken, func(a, b prepared) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	for _, p := range taken {
		p.awaitsReport = s.reported > 0
		i := scan.rangeAt(p.Keys.Start)
		if i < len(scan.Ranges) && scan.Ranges[i].Keys.Overlaps(p.Keys) || scan.keyBytes > storewire.MaxKeyBytes {
			s.want(scan.lane, p.Keys, offered)
		} else {
			scan.insert(i, p.Asked, p.needed)
		}
	}
}

// goByReport takes the map's word for a prepared piece from the watch, unless it was looked up. Anything
// but a lone heir, at the rank that it has reported, is left to a scan that asks the map.
func (a *attaching) goByReport(at *standing) {
	r, own := a.claims.report(), a.claims.of(a.store)
	heard := r.word == word{a.store, a.part.Rank} && r.rank > at.rank && !r.afterAnother && r.number > a.frontier.missedIn &&
		len(a.claims.all()) == 1 && own.source == a.source && !own.refused && !at.forked && a.to.cause() != InTransit
	if a.before.awaitsReport {
		a.asked = heard
	}
	if heard {
		a.reported = min(a.reported+1, fewReports)
	} else {
		a.reported = max(a.reported-1, -fewReports)
	}
}

// fewReports is over how many prepared ranges a stream judges whether the watch keeps up.
const fewReports = 16
