package client

import (
	"time"

	"quarry.example/quarry/region"
)

// resumePointEvery is the least often that resolved timestamps are asked for, whatever ResolvedEvery is.
// A feed resumes from the last one, and retention waits only for a point within a second of what was captured.
const resumePointEvery = 500 * time.Millisecond

// toldResolved thins resolved timestamps out to ResolvedEvery.
type toldResolved struct {
	// last is the last one that the caller was given, at the time at. held is a later one, or 0.
	last, held region.Timestamp
	at         time.Time
}

// next takes a batch's resolved timestamp, which may be 0, and returns the one that is due, or 0.
func (t *toldResolved) next(resolved region.Timestamp, every time.Duration) region.Timestamp {
	if t.held = max(t.held, resolved); t.held == 0 || every > resumePointEvery && time.Since(t.at) < every {
		return 0
	}
	t.last, t.held, t.at = t.held, 0, time.Now()
	return t.last
}

// due fires when the one that is held back should be given. It is nil if there is none.
func (t *toldResolved) due(every time.Duration) <-chan time.Time {
	if t.held == 0 {
		return nil
	}
	return time.After(every - time.Since(t.at))
}
