package server

import (
	"time"

	"quarry.example/quarry/internal/feed/keymap"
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
	withheld *keymap.Map[bool]
	// missed says that a key which is withheld has changed. It then starts again, patience after it began.
	missed   bool
	began    time.Time
	patience time.Duration
}

// readAhead is next for a session that the log has nothing for before base, and history nothing whole.
func (s *session) readAhead(out *changelog.Batch, base region.Timestamp) (more bool) {
	a, patience := s.ahead, laggingAfter
	if a != nil && (!a.missed || time.Since(a.began) < a.patience) {
		out.Withhold = func(key []byte) bool {
			withheld := a.withheld.At(key)
			a.missed = a.missed || withheld
			return withheld
		}
		a.cursor.Require(s.span.gate(), max(a.base, s.floor))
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
	s.ahead = &ahead{cursor: s.server.log.Open(s.span.keys, cutoff), base: cutoff, withheld: keymap.New(false, nil), began: time.Now(), patience: patience}
	s.query = &query{Window: changelog.Window{Keys: s.span.keys, After: s.floor &^ (grain - 1), Through: cutoff}, from: changelog.Position{Key: s.span.keys.Start}, soFar: true}
	return true
}

func (s *session) dropAhead() {
	if s.ahead != nil {
		s.ahead.cursor.Close()
		s.ahead = nil
	}
}
