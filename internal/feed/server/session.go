package server

import (
	"sync/atomic"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// session is one reader's way through the changes: the contents if it wants them, then the stores'
// history as far as the log begins, then the log. It knows nothing of transports or timers, and
// never waits.
type session struct {
	server *Server
	span   *span
	// floor is how far everything has been produced. Nothing at or before it is ever produced again,
	// whatever the log repeats, and that alone is what keeps P8.
	floor  region.Timestamp
	cursor *changelog.Cursor
	// wake asks for a step soon. It is called on other goroutines, and must not wait.
	wake func()

	// query is what is left of the contents or of a window of history, or nil. page begins it.
	query *query
	page  *page
	// againBytes is the length of the change that comes next, if it has been read before, and otherwise 0.
	againBytes int
	// mayScan says that the session has set scanBytes aside, so that its reads never wait for memory
	// that subscribers hold.
	mayScan bool
	windows

	// ahead is nil unless the session is held behind the log.
	ahead *ahead
	// waitingSince is when it began, or asked for its page.
	waitingSince time.Time
	// overdueQuery and overduePage are set aside while the session reads ahead, until that page comes.
	overdueQuery *query
	overduePage  *page

	// late says that what comes next has been in the log for over lateAfter.
	late bool
	// phase is for Lag.
	phase atomic.Pointer[string]
}

var (
	phaseContents = "reading the contents"
	phaseHistory  = "reading the stores' history"
	phaseBehind   = "catching up"
	phaseLive     = "live"
	phaseStalled  = "not reading fast enough"
)

func (s *Server) newSession(sp *span, after region.Timestamp, wake func()) *session {
	n := &session{server: s, span: sp, floor: after, wake: wake, windows: windows{reach: longestReach}, waitingSince: time.Now()}
	n.phase.Store(&phaseLive)
	// The cursor is opened even while history is read, so that the log keeps what will come next.
	n.cursor = s.log.Open(n.span.keys, after)
	n.cursor.Wake = wake
	return n
}

func (s *session) close() {
	s.cursor.Close()
	s.dropAhead()
	s.dropOverdue()
	s.releaseScan()
	if s.page != nil {
		s.server.past.leave(s.page, s)
	}
}

func (s *session) dropOverdue() {
	if s.overduePage != nil {
		s.server.past.leave(s.overduePage, s)
		s.overdueQuery, s.overduePage = nil, nil
	}
}

// reserveScan reports whether the session may read the stores.
func (s *session) reserveScan() bool {
	s.mayScan = s.mayScan || s.server.memory.subscribers.TryAcquire(scanBytes)
	return s.mayScan
}

func (s *session) releaseScan() {
	if s.mayScan {
		s.mayScan = false
		s.server.memory.subscribers.Release(scanBytes)
	}
}

// startContents has the session begin with the contents as of its floor, from a key on.
func (s *session) startContents(from []byte) {
	s.query = &query{Window: changelog.Window{Keys: s.span.keys, Through: s.floor}, from: changelog.Position{Key: from}, contents: true}
}

func (s *session) inContents() bool { return s.query != nil && s.query.contents }

// catchingUp says whether the next step must wait for a turn.
func (s *session) catchingUp() bool { return s.query != nil || s.late }

// available returns how far the session's range is resolved.
func (s *session) available() region.Timestamp { return s.span.resolved() }

// isOver says that the keys have left this server, and that its log has nothing more for the session. Their new
// server's log begins later, but it reads the stores as well as this one did.
func (s *session) isOver() bool {
	return s.span.lost.Load() && (s.floor >= s.span.last || s.query != nil || s.overduePage != nil)
}

// next fills out with the changes that come next, and moves the floor. It reports whether another
// step would get further at once.
func (s *session) next(out *changelog.Batch) (more bool, err error) {
	available := s.available()
	if s.awaitIfHeld(available); s.query == nil {
		progress := s.cursor.Read(out, s.floor)
		s.late = progress.More && time.Since(progress.Since) > lateAfter
		if progress.Base == 0 {
			s.releaseScan()
			s.dropAhead()
			s.dropOverdue()
			s.floor = max(s.floor, s.cursor.Resolve(available, progress.Through, s.floor))
			if s.phase.Store(&phaseLive); progress.More {
				s.phase.Store(&phaseBehind)
			}
			return progress.More && !progress.Blocked, nil
		}
		if !s.reserveScan() {
			return false, errFull
		}
		switch s.phase.Store(&phaseHistory); {
		case s.overduePage != nil && s.overduePage.ready.Load():
			s.query, s.page, s.overdueQuery, s.overduePage = s.overdueQuery, s.overduePage, nil, nil
		// The stores' history is whole only as far as the range is resolved.
		case s.overduePage != nil || available <= s.floor:
			s.awaitStores()
			return s.readAhead(out, progress.Base), nil
		// Where keys were started is the same for all their readers, who then share the window. What the log has lost moves on.
		case progress.Base <= s.cursor.Started():
			s.startWindow(progress.Lacking, min(available, progress.Base))
		default:
			s.startWindow(progress.Lacking, min(available, (min(progress.Base, available)-1)|(grain-1)+1))
		}
	}
	if !s.query.contents {
		s.phase.Store(&phaseHistory)
	} else if s.phase.Store(&phaseContents); available < s.floor && s.query.inquiry == nil {
		// Until the range is resolved that far, a write that belongs in the contents may still be open.
		return false, nil
	}
	return s.nextPast(out)
}

// skip is next for a session that has nothing to read, and reports whether this is one. The range must
// have been resolved through available before the sweep began.
func (s *session) skip(sweep *changelog.Sweep, available region.Timestamp) bool {
	if s.awaitIfHeld(available); s.query != nil || s.span.lost.Load() {
		return false
	}
	through, skipped := sweep.Skip(s.cursor, s.floor)
	if skipped {
		s.floor = max(s.floor, s.cursor.Resolve(available, through, s.floor))
	}
	return skipped
}

// awaitStores keeps retention from passing a session that the stores hold up. Every reader of history waits a moment,
// but a server that is cut off keeps a session no longer than that.
func (s *session) awaitStores() {
	if s.overduePage != nil || time.Since(s.waitingSince) > laggingAfter || s.server.source.cutOff() {
		s.server.lease.await(s.floor, s.server.source.view.Load().retention)
	}
}

// awaitIfHeld is awaitStores for a session that has had all that is resolved here, if that lags. Only a shard's
// holder saves its progress, and it may be further on.
func (s *session) awaitIfHeld(available region.Timestamp) {
	if available <= s.floor && s.floor < s.server.source.view.Load().cutoff {
		s.awaitStores()
	}
}

func (s *session) startWindow(keys region.Range, through region.Timestamp) {
	window := changelog.Window{Keys: keys, After: s.floor &^ (grain - 1), Through: s.beginWindow(s.floor, through)}
	s.query = &query{Window: s.server.past.join(window), from: changelog.Position{Key: keys.Start}}
}

func (s *session) nextPast(out *changelog.Batch) (more bool, err error) {
	q, past := s.query, s.server.past
	if s.page == nil {
		s.page, s.waitingSince = past.request(*q, s), time.Now()
	}
	p := s.page
	if !p.ready.Load() {
		s.awaitStores()
		// The store that holds the range may be down, and then gives no history either.
		if !q.contents && !q.soFar && time.Since(s.waitingSince) > 2*laggingAfter && s.available() < s.server.source.view.Load().cutoff {
			s.overdueQuery, s.overduePage, s.query, s.page = q, p, nil, nil
		}
		return false, nil
	}
	block := p.block.Load()
	if p.err != nil && (q.contents || q.After == s.floor) {
		return false, p.err
	}
	if p.err != nil {
		// What has expired may be only what rounding took in.
		q.After, block = s.floor, nil
	}
	if block == nil {
		s.page = nil
		return true, nil
	}
	for _, keys := range p.skipped {
		s.ahead.withheld.add(keys)
	}
	wanted := q.Window
	if !q.contents {
		wanted.After = s.floor
	}
	var done bool
	q.from, done = block.ReadFrom(out, wanted, q.from)
	s.given += out.Size()
	// A reader that takes nothing is waiting for something else, and the page may go to others meanwhile.
	if more = done || out.Size() > 0; more && p.holding != nil {
		past.memory.pages.touch(p.holding)
	}
	if done {
		s.nextPage()
	}
	return more, nil
}

// keepPage says that the session has taken this fraction of a large change. If that is in a page, it counts as
// a use only at a pace that takes it all within pageTurn, since the parts go no faster than the subscriber's link.
func (s *session) keepPage(now time.Time, taken float64) {
	if p := s.page; p != nil && p.ready.Load() && p.holding != nil && now.Sub(p.readyAt).Seconds() < taken*pageTurn.Seconds() {
		s.server.past.memory.pages.touch(p.holding)
	}
}

func (s *session) nextPage() {
	q, p, windowBytes := s.query, s.page, s.server.past.windowBytes
	s.page, q.from, s.waited = nil, p.next, s.waited+p.readyAt.Sub(p.askedAt)
	switch {
	case p.last && q.soFar:
		s.query = nil
	case p.last:
		if s.query = nil; !q.contents {
			s.endWindow(s.floor, q.Through, windowBytes)
		}
		if q.contents || q.Keys.Equal(s.span.keys) {
			s.floor = q.Through
		} else {
			// The log has the other keys, and the floor rises as those are read.
			s.cursor.Supply(changelog.Window{Keys: q.Keys, After: s.floor, Through: q.Through})
		}
	case !q.contents && !q.soFar:
		q.Through = s.shortenWindow(s.floor, q.Through, windowBytes)
	}
}
