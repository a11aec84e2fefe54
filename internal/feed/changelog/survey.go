package changelog

import "quarry.example/quarry/region"

const (
	// A survey may search searchesPerEntry entries for each that its cursor has read, so it costs a bounded
	// multiple of the reading. One step passes at most surveySteps entries that need no search.
	searchesPerEntry, surveySteps = 8, 4096
)

// survey goes ahead of a cursor, to learn whether the old changes that it has yet to pass are to its own keys.
type survey struct {
	// bound is 0 if there is no survey. The cursor's changes at or before it have all been read, except for
	// any in the blocks from next up to end.
	bound     region.Timestamp
	next, end uint64
}

// Resolve follows a Read that gave no Base, or a Skip, and takes its Through and after. Every change to the
// cursor's keys at or before promised must have been appended before that began. It returns how far the cursor has read them all.
//
// That is often further than through, which stops at any key's oldest change, and it is so even while other keys' keep coming.
func (c *Cursor) Resolve(promised, through, after region.Timestamp) region.Timestamp {
	if c.supplied != nil {
		promised = min(promised, c.supplied.Through)
	}
	if through >= promised {
		return promised
	}
	if c.survey.bound > max(after, through) && c.advanceSurvey(after) {
		through = max(through, c.survey.bound)
	}
	if c.survey.bound <= max(after, through) {
		c.survey = survey{bound: min(promised, c.reached), end: c.end}
	}
	return through
}

// advanceSurvey reports whether the survey is over.
func (c *Cursor) advanceSurvey(after region.Timestamp) bool {
	s := &c.survey
	s.next = max(s.next, c.next.Load())
	for searches := min(searchesPerEntry*c.lastRead, entriesPerRead); s.next < s.end && searches > 0; searches-- {
		suspect, found := c.log.nextSuspect(s)
		if !found {
			break
		}
		oldest, known := c.oldestIn(&suspect, after)
		if !known {
			break
		}
		s.bound, s.next = min(s.bound, before(oldest)), suspect.end
	}
	return s.next >= s.end
}

// nextSuspect moves a survey on to an entry that has a change, to any key, at or before its bound.
func (l *Log) nextSuspect(s *survey) (suspect entry, found bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	steps := 0
	for e := range l.entriesFrom(s.next) {
		switch steps++; {
		case s.next >= s.end || steps > surveySteps:
			return entry{}, false
		case e.oldest <= s.bound:
			return *e, true
		case e.lowest > s.bound:
			s.next = min(s.end, l.end())
			return entry{}, false
		}
		s.next = e.end
	}
	return entry{}, false
}

// oldestIn returns a timestamp that none of an entry's changes is before, of those to the cursor's keys that are
// later than after and within the survey's bound. Of a segment, it reads only the two pieces that have other keys too.
func (c *Cursor) oldestIn(e *entry, after region.Timestamp) (oldest region.Timestamp, known bool) {
	if e.block != nil {
		return e.block.oldestIn(c.keys, after), true
	}
	if e.segment == nil {
		return e.oldest, true
	}
	oldest = Never
	first, end := e.segment.share(c.keys)
	for i := first; i < end; i++ {
		inPiece := e.segment.pieces[i].oldest
		if inPiece <= c.survey.bound && (i == first || i == end-1) {
			block := c.load(e.segment, i, i+1)
			if block == nil {
				return 0, false
			}
			inPiece = block.oldestIn(c.keys, after)
		}
		oldest = min(oldest, inPiece)
	}
	return oldest, true
}

// oldestIn returns the oldest timestamp that is later than after, of the changes to keys, or Never.
func (b *Block) oldestIn(keys region.Range, after region.Timestamp) region.Timestamp {
	oldest := Never
	for i, end := b.share(keys, 0); i < end && oldest > b.oldest; i++ {
		if at := b.change(i).Timestamp; at > after {
			oldest = min(oldest, at)
		}
	}
	return oldest
}
