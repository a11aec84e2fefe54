package frontier

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// In a takeover, the visit that makes an offer's claim also works out what to ask the store, which spares the scan a visit.
// That may be out of date by then, and does no harm: keys only move on, and the map is asked about them in any case.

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
	l, d := &s.lanes[in], z.doubtOf(s.source, found[0].piece, claims, never)
	if d.level != contested {
		return false
	}
	if len(l.prepared) == 0 {
		s.wake(in)
	}
	asked := storewire.Asked{Keys: keys.Clone(), Purpose: storewire.Attach, After: found[0].stood}
	l.prepared, l.preparedBytes = append(l.prepared, prepared{asked, needed{offered, d}}), l.preparedBytes+bytesOf(keys)
	return true
}

// takePrepared removes the oldest, up to a number.
func (l *lane) takePrepared(most int) []prepared {
	taken := l.prepared[:min(len(l.prepared), most)]
	if l.prepared = l.prepared[len(taken):]; len(l.prepared) == 0 {
		l.prepared = nil
	}
	for i := range taken {
		l.preparedBytes -= bytesOf(taken[i].Keys)
	}
	return taken
}

// addPrepared gives a scan as many of its lane's prepared ranges as it has room for, the oldest first.
func (s *Stream) addPrepared(scan *Scan) {
	taken := s.lanes[scan.lane].takePrepared(scan.MaxParts - len(scan.Ranges))
	slices.SortFunc(taken, func(a, b prepared) int { return bytes.Compare(a.Keys.Start, b.Keys.Start) })
	for _, p := range taken {
		i := scan.rangeAt(p.Keys.Start)
		if i < len(scan.Ranges) && scan.Ranges[i].Keys.Overlaps(p.Keys) || scan.keyBytes > storewire.MaxKeyBytes {
			s.want(scan.lane, p.Keys, offered)
		} else {
			scan.insert(i, p.Asked, p.needed)
		}
	}
}
