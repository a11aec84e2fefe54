package server

import (
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// ahead gives a session changes while its resolved timestamp is held before the log begins. It reads as much
// of the history between as is whole, and then the log, less the keys that history left out. The floor
// stays where it is, so when the hold ends the session goes the usual way, and repeats all that.
type ahead struct {
	// cursor reads the log after base.
	cursor   *changelog.Cursor
	base     region.Timestamp
	withheld withheld
	// probe, unless it is nil, asks the stores which keys are held now. The last one ended at probed.
	probe  *page
	probed time.Time
	// freed says that a withheld key is no longer held. It then starts again, patience after it began.
	freed    bool
	began    time.Time
	patience time.Duration
}

// readAhead is next for a session that the log has nothing for before base, and history nothing whole.
func (s *session) readAhead(out *changelog.Batch, base region.Timestamp) (more bool) {
	a, patience := s.ahead, laggingAfter
	if a != nil && (!s.findFreed() || time.Since(a.began) < a.patience) {
		out.Withhold = a.withheld.has
		progress := a.cursor.Read(out, max(a.base, s.floor))
		if s.late = progress.More && time.Since(progress.Since) > lateAfter; progress.Base == 0 {
			return progress.More && !progress.Blocked
		}
	}
	// Every healthy store has ticked past the cutoff.
	cutoff := s.server.source.view.Load().cutoff
	if base > cutoff || time.Since(s.waitingSince) < laggingAfter {
		return false
	}
	if s.dropAhead(); a != nil {
		patience = 2 * a.patience
	}
	s.ahead = &ahead{cursor: s.server.log.Open(s.span.keys, cutoff), base: cutoff, began: time.Now(), patience: patience}
	s.ahead.cursor.Wake = s.wake
	s.query = &query{Window: changelog.Window{Keys: s.span.keys, After: s.floor &^ (grain - 1), Through: cutoff}, from: changelog.Position{Key: s.span.keys.Start}, soFar: true}
	return true
}

// findFreed reports whether a withheld key could be read now. The log cannot tell: a write may abort, or commit
// before base, and a store may return with nothing new. So it reads an empty window, and sees what that leaves out.
func (s *session) findFreed() bool {
	a := s.ahead
	switch {
	case a.freed:
	case a.probe == nil && time.Since(a.probed) >= laggingAfter:
		a.probed = time.Now()
		if n := len(a.withheld); n > 0 {
			keys := region.Range{Start: a.withheld[0].Start, End: a.withheld[n-1].End}
			cutoff := s.server.source.view.Load().cutoff
			a.probe = s.server.past.request(query{Window: changelog.Window{Keys: keys, After: cutoff, Through: cutoff}, from: changelog.Position{Key: keys.Start}, soFar: true}, s)
		}
	case a.probe != nil && a.probe.ready.Load():
		a.freed = a.probe.err == nil && a.withheld.exceeds(a.probe.skipped)
		a.probe, a.probed = nil, time.Now()
	}
	return a.freed
}

func (s *session) dropAhead() {
	if s.ahead == nil {
		return
	}
	if s.ahead.cursor.Close(); s.ahead.probe != nil {
		s.server.past.leave(s.ahead.probe, s)
	}
	s.ahead = nil
}
