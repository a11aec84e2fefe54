package server

import (
	"context"
	"errors"
	"sync/atomic"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// flushBytes is about the most that a subscriber is sent at once.
const flushBytes = 128 << 10

// session is one reader's way through the changes: the contents if it wants them, then the stores'
// history as far as the log begins, then the log. It knows nothing of transports or timers, and
// never waits for a store.
type session struct {
	server *Server
	span   *span
	// floor is how far everything has been produced. Nothing at or before it is ever produced again,
	// whatever the log repeats, and that alone is what keeps P8.
	floor region.Timestamp

	contents *contents
	cursor   *changelog.Cursor
	// logAfter is where the cursor takes over from history.
	logAfter region.Timestamp
	round    *round
	// reach is how much history to ask for at once.
	reach region.Timestamp

	// phase is for Lag.
	phase atomic.Pointer[string]
}

var (
	phaseContents = "reading the contents"
	phaseHistory  = "reading the stores' history"
	phaseBehind   = "catching up"
	phaseLive     = "live"
)

// step is what a session has produced.
type step struct {
	// complete is the highest that any range may be said to be resolved by now. The range's own
	// resolved timestamp must have been read before the step.
	complete region.Timestamp
	// more says that the next step need not wait.
	more bool
}

func (s *Server) newSession(keys region.Range, after region.Timestamp) *session {
	n := &session{server: s, span: s.spans.acquire(keys), floor: after, reach: changelog.Never}
	n.phase.Store(&phaseLive)
	// The cursor is opened even while history is read, so that the log keeps what will come next.
	n.cursor, n.logAfter = s.log.Open(n.span.keys, after)
	return n
}

func (s *session) close() {
	s.cursor.Close()
	s.server.spans.release(s.span)
	if s.round != nil {
		s.server.history.leave(s.round)
	}
	if s.contents != nil {
		s.contents.close()
	}
}

// next appends the changes that come next, and moves the floor.
func (s *session) next(ctx context.Context, buf []byte) ([]byte, step, error) {
	resolved := s.server.spans.resolved(s.span)
	switch {
	case s.contents != nil:
		s.phase.Store(&phaseContents)
		return s.nextContents(buf, resolved)
	case s.floor < s.logAfter:
		s.phase.Store(&phaseHistory)
		return s.nextHistory(buf, resolved)
	}
	start := len(buf)
	buf, progress, err := s.cursor.Read(ctx, buf, s.floor, flushBytes)
	if errors.Is(err, changelog.ErrDropped) && ctx.Err() == nil {
		s.cursor.Close()
		s.cursor, s.logAfter = s.server.log.Open(s.span.keys, s.floor)
		return buf[:start], step{complete: s.floor}, nil
	}
	s.floor = max(s.floor, min(resolved, progress.Through))
	if s.phase.Store(&phaseLive); progress.More {
		s.phase.Store(&phaseBehind)
	}
	return buf, step{complete: progress.Through, more: progress.More}, err
}

func (s *session) nextHistory(buf []byte, resolved region.Timestamp) ([]byte, step, error) {
	if err := s.collectRound(); err != nil {
		return buf, step{}, err
	}
	buf, through := s.server.history.next(buf, s.span.keys, s.floor)
	if through > s.floor {
		s.floor = through
		return buf, step{complete: through, more: true}, nil
	}
	// The stores' history is whole only as far as the range is resolved.
	if through = min(s.logAfter, resolved); s.round == nil && through > s.floor {
		wanted := window{keys: s.span.keys, after: s.floor, through: s.floor + min(through-s.floor, s.reach)}
		s.round = s.server.history.request(wanted, wanted.through <= s.server.spans.resolved(s.server.spans.whole))
	}
	return buf, step{complete: s.floor}, nil
}

// collectRound lets go of the round that the session waited for, if it is done. It returns the
// round's error if trying again would not help.
func (s *session) collectRound() error {
	r := s.round
	if r == nil {
		return nil
	}
	select {
	case <-r.done:
	default:
		return nil
	}
	s.server.history.leave(r)
	s.round = nil
	switch {
	case r.err != nil:
		// A round that began earlier may have expired for another subscriber only.
		if !refusal.Retryable(r.err) && r.after == s.floor {
			return r.err
		}
	case r.cut:
		s.reach = r.through - r.after
	case s.reach < changelog.Never/2:
		s.reach += s.reach/2 + 1
	}
	return nil
}
