package frontier

import (
	"slices"
	"time"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// Reports and scans are of the present, and a stream with a backlog is of the past. Keys that move would wait out that backlog
// three times: from the report to the Offer, for a free scan, and until the stream has reached the answer.
//
// So the store that the map names is asked at once, and its answer takes the keys as far as its tick without the stream. It
// attaches them once the stream has come that far, and the Offer on the way needs no second scan.

const (
	// farBehind is how far a stream must trail for that.
	farBehind = 300 * time.Millisecond
	// backlogScans is about how many scans a lane makes while its stream goes through one backlog. Each adds to the cost of every event.
	backlogScans = 8
)

// askAhead is for keys that have stopped. It has the store that the map names scanned, unless its Offer has been heard.
func (z *zone) askAhead(keys region.Range) {
	claims := z.claims.At(keys.Start).all()
	named := claims.report().leader
	found, _ := z.frontier.followed.Load(named)
	// Too many would cost a list of all its keys.
	if s, some := found.(*source); some && claims.of(named).source == nil && s.deferrals.Load() < fewDeferred/2 {
		s.postpone(keys)
		s.nudge()
	}
}

// isAhead reports whether an answer has yet to be applied ahead of the stream.
func (s *Stream) isAhead(scan *Scan) bool {
	return scan.answer != nil && scan.nextAt == 0 && !scan.IsSum() && !s.ready(scan) &&
		scan.answer.Tick.Time().Sub(s.source.tick.get().Time()) > farBehind &&
		!slices.ContainsFunc(scan.needs, func(n needed) bool { return n.need < owned }) &&
		slices.ContainsFunc(scan.needs, func(n needed) bool { return n.stopped })
}

// applyAhead applies one such answer of a lane, as it would one for keys that have left the store again. It reports whether there was one.
func (s *Stream) applyAhead(lane Lane) bool {
	i := slices.IndexFunc(s.scans, func(scan *Scan) bool { return scan.lane == lane && s.isAhead(scan) })
	if i < 0 {
		return false
	}
	f, scan, answer, stands := s.frontier, s.scans[i], s.scans[i].answer, s.source.tick.get()
	scan.nextAt, s.busy = stands+(answer.Tick-stands)/backlogScans, answer.Full
	f.ReleaseLarge(scan)
	s.leaveLane(scan)
	if s.isStale(scan) {
		return true
	}
	a := attaching{Stream: s, scan: scan, to: f.sources.add(s.store, InTransit, answer.Tick)}
	a.to.ahead = true
	for _, part := range answer.Parts { // Applying uses up a part's changes, so this is a copy.
		if part.Outcome == storewire.Complete && scan.needs[part.Asked].stopped {
			a.applyRead(&part, part.Keys)
		}
	}
	if a.to.used && !scan.divided {
		s.wantFrom(scan, answer.Covered, answer.Next)
		s.moveOn(scan)
		answer.Covered = len(scan.Ranges)
	}
	for _, still := range append(a.still, a.to) {
		f.sources.giveBack(still)
	}
	return true
}

// isPaced reports whether a lane must let its stream go on before it makes another scan.
func (s *Stream) isPaced(lane Lane) bool {
	return slices.ContainsFunc(s.scans, func(scan *Scan) bool { return scan.lane == lane && scan.nextAt > s.source.tick.get() })
}

// isAnswered reports whether an answer that waits for the stream will attach keys that have just been offered.
func (s *Stream) isAnswered(keys region.Range) bool {
	return slices.ContainsFunc(s.scans, func(scan *Scan) bool {
		i := scan.rangeAt(keys.Start)
		return scan.nextAt != 0 && scan.answer.Position >= s.cursor.Position && i < len(scan.Ranges) && scan.Ranges[i].Keys.Covers(keys) &&
			!scan.void.overlaps(keys)
	})
}
