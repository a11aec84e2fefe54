package changelog

import "quarry.example/quarry/region"

const (
	// A survey may search searchesPerBlock blocks for each that its cursor has read, so it costs a bounded
	// multiple of the reading. One step passes at most surveySteps entries that need no search.
	searchesPerBlock, surveySteps = 8, 4096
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
	for searches := min(searchesPerBlock*c.lastRead, blocksPerRead); s.next < s.end && searches > 0; searches-- {
		suspect, found := c.log.nextSuspect(s)
		if !found {
			break
		}
		block, err := suspect.load(c.log.disk)
		if err != nil {
			break
		}
		s.bound, s.next = min(s.bound, before(block.oldestIn(c.keys, after))), s.next+1
	}
	return s.next >= s.end
}

// nextSuspect moves a survey on to a block that has a change, to any key, at or before its bound.
func (l *Log) nextSuspect(s *survey) (suspect upcoming, found bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if s.next < l.first {
		return upcoming{}, false
	}
	sealed := l.first + uint64(len(l.entries))
	for last := min(s.end, sealed, s.next+surveySteps); s.next < last; s.next++ {
		switch e := &l.entries[s.next-l.first]; {
		case e.oldest <= s.bound:
			return upcoming{block: e.block, spill: e.spill}, true
		case e.lowest > s.bound:
			s.next = min(s.end, sealed)
			return upcoming{}, false
		}
	}
	return upcoming{}, false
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
