package session

import (
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/source"
)

// ahead gives a session changes while its resolved timestamp is held before the log begins. It reads as much
// of the history between as is whole, and then the log, less the keys that history left out. The floor
// stays where it is, so when the hold ends the session goes the usual way, and repeats all that.
type ahead struct {
	// cursor reads the log after base.
	cursor   *changelog.Cursor
	base     region.Timestamp
	withheld history.Withheld
	// probe, unless it is nil, asks the stores which keys are held now. The last one ended at probed.
	probe  *history.Page
	probed time.Time
	// freed says that a withheld key is no longer held. It then starts again, patience after it began.
	freed    bool
	began    time.Time
	patience time.Duration
}

// readAhead is next for a session that the log has nothing for before base, and history nothing whole.
func (s *session) readAhead(out *changelog.Batch, base region.Timestamp) (more bool) {
	a, patience := s.ahead, source.LaggingAfter
	if a != nil && (!s.findFreed() || time.Since(a.began) < a.patience) {
		out.Withhold = a.withheld.Has
		progress := a.cursor.Read(out, max(a.base, s.floor))
		if s.late = progress.More && time.Since(progress.Since) > lateAfter; progress.Base == 0 {
			return progress.More && !progress.Blocked
		}
	}
	// Every healthy store has ticked past the cutoff.
	cutoff := s.registry.Source.View().Cutoff
	if base > cutoff || time.Since(s.waitingSince) < source.LaggingAfter {
		return false
	}
	if s.dropAhead(); a != nil {
		patience = 2 * a.patience
	}
	s.ahead = &ahead{cursor: s.registry.Source.Log.Open(s.span.Keys, cutoff), base: cutoff, began: time.Now(), patience: patience}
	s.ahead.cursor.Wake = s.Wake
	s.query = &history.Query{Window: changelog.Window{Keys: s.span.Keys, After: s.floor &^ (history.Grain - 1), Through: cutoff}, From: changelog.Position{Key: s.span.Keys.Start}, SoFar: true}
	return true
}

// findFreed reports whether a withheld key could be read now. The log cannot tell: a write may abort, or commit
// before base, and a store may return with nothing new. So it reads an empty window, and sees what that leaves out.
func (s *session) findFreed() bool {
	a := s.ahead
	switch {
	case a.freed:
	case a.probe == nil && time.Since(a.probed) >= source.LaggingAfter:
		a.probed = time.Now()
		if n := len(a.withheld); n > 0 {
			keys := region.Range{Start: a.withheld[0].Start, End: a.withheld[n-1].End}
			cutoff := s.registry.Source.View().Cutoff
			a.probe = s.registry.Past.Request(history.Query{Window: changelog.Window{Keys: keys, After: cutoff, Through: cutoff}, From: changelog.Position{Key: keys.Start}, SoFar: true}, &s.Waiter)
		}
	case a.probe != nil && a.probe.Ready.Load():
		a.freed = a.probe.Err == nil && a.withheld.Exceeds(a.probe.Skipped)
		a.probe, a.probed = nil, time.Now()
	}
	return a.freed
}

func (s *session) dropAhead() {
	if s.ahead == nil {
		return
	}
	if s.ahead.cursor.Close(); s.ahead.probe != nil {
		s.registry.Past.Leave(s.ahead.probe, &s.Waiter)
	}
	s.ahead = nil
}
