// Package session makes one subscriber's messages from the keys that this server captures: the contents if it wants them,
// then the stores' history, then the log.
//
// Nothing at or before a resolved timestamp follows it, and each key's changes first come in commit order. No call waits:
// one that can get no further returns, and the subscriber's wake function is called when it can. A Subscriber belongs to one
// goroutine at a time, which must dismiss it.
package session

import (
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/source"
)

// lateAfter is how long changes may have waited in the log for a subscriber that still counts as live.
const lateAfter = 500 * time.Millisecond

// session is one reader's way through the changes: the contents if it wants them, then the stores'
// history as far as the log begins, then the log. It knows nothing of transports or timers, and
// never waits.
type session struct {
	registry *Registry
	memory   fairshare.Account
	span     *source.Span
	// floor is how far everything has been produced. Nothing at or before it is ever produced again,
	// whatever the log repeats, and that alone is what keeps P8.
	floor  region.Timestamp
	cursor *changelog.Cursor
	history.Waiter

	// query is what is left of the contents or of a window of history, or nil. page begins it.
	query *history.Query
	page  *history.Page
	// mayScan says that the session has set scanBytes aside, so that its reads never wait for memory
	// that subscribers hold.
	mayScan bool
	history.Windows

	// ahead is nil unless the session is held behind the log.
	ahead *ahead
	// waitingSince is when it began, or asked for its page.
	waitingSince time.Time
	// overdueQuery and overduePage are set aside while the session reads ahead, until that page comes.
	overdueQuery *history.Query
	overduePage  *history.Page

	// late says that what comes next has been in the log for over lateAfter.
	late bool
	// phase is for Lag.
	phase atomic.Pointer[string]
}

var (
	phaseContents = "reading the contents"
	phasePrevious = "reading previous values"
	phaseHistory  = "reading the stores' history"
	phaseBehind   = "catching up"
	phaseLive     = "live"
	phaseStalled  = "not reading fast enough"
)

func (s *Registry) newSession(sp *source.Span, memory fairshare.Account, after region.Timestamp, wake func()) *session {
	n := &session{registry: s, memory: memory, span: sp, floor: after, Waiter: history.Waiter{Wake: wake}, Windows: history.NewWindows(), waitingSince: time.Now()}
	n.phase.Store(&phaseLive)
	// The cursor is opened even while history is read, so that the log keeps what will come next.
	n.cursor = s.Source.Log.Open(n.span.Keys, after)
	n.cursor.Wake = wake
	return n
}

func (s *session) close() {
	s.cursor.Close()
	s.dropAhead()
	s.dropOverdue()
	s.releaseScan()
	if s.page != nil {
		s.registry.Past.Leave(s.page, &s.Waiter)
	}
}

func (s *session) dropOverdue() {
	if s.overduePage != nil {
		s.registry.Past.Leave(s.overduePage, &s.Waiter)
		s.overdueQuery, s.overduePage = nil, nil
	}
}

// reserveScan reports whether the session may read the stores.
func (s *session) reserveScan() bool {
	s.mayScan = s.mayScan || s.memory.TryAcquire(scanBytes)
	return s.mayScan
}

func (s *session) releaseScan() {
	if s.mayScan {
		s.mayScan = false
		s.memory.Release(scanBytes)
	}
}

// startContents has the session begin with the contents as of its floor, from a key on.
func (s *session) startContents(from []byte) {
	s.query = &history.Query{Window: changelog.Window{Keys: s.span.Keys, Through: s.floor}, From: changelog.Position{Key: from}, Contents: true}
}

func (s *session) inContents() bool { return s.query != nil && s.query.Contents }

// CatchingUp says whether the next step must wait for a permit.
func (s *session) CatchingUp() bool { return s.query != nil || s.late }

// Available returns how far the session's range is resolved.
func (s *session) Available() region.Timestamp { return s.span.Resolved() }

// isOver says that the keys have left this server, and that its log has nothing more for the session. Their new
// server's log begins later, but it reads the stores as well as this one did.
func (s *session) isOver() bool {
	return s.span.Lost.Load() && (s.floor >= s.span.Last || s.query != nil || s.overduePage != nil)
}

// next fills out with the changes that come next, and moves the floor. It reports whether another
// step would get further at once.
func (s *session) next(out *changelog.Batch) (more bool, err error) {
	available := s.Available()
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
			return false, ErrFull
		}
		switch s.phase.Store(&phaseHistory); {
		case s.overduePage != nil && s.overduePage.Ready.Load():
			s.query, s.page, s.overdueQuery, s.overduePage = s.overdueQuery, s.overduePage, nil, nil
		// The stores' history is whole only as far as the range is resolved.
		case s.overduePage != nil || available <= s.floor:
			s.awaitStores()
			return s.readAhead(out, progress.Base), nil
		// Where keys were started is the same for all their readers, who then share the window. What the log has lost moves on.
		case progress.Base <= s.cursor.Started():
			s.startWindow(progress.Lacking, min(available, progress.Base))
		default:
			s.startWindow(progress.Lacking, min(available, (min(progress.Base, available)-1)|(history.Grain-1)+1))
		}
	}
	if !s.query.Contents {
		s.phase.Store(&phaseHistory)
	} else if s.query.Inquiry != nil {
		s.phase.Store(&phasePrevious)
	} else if s.phase.Store(&phaseContents); available < s.floor {
		// Until the range is resolved that far, a write that belongs in the contents may still be open.
		return false, nil
	}
	return s.nextPast(out)
}

// awaitStores keeps retention from passing a session that the stores hold up. Every reader of history waits a moment,
// but a server that is cut off keeps a session no longer than that.
func (s *session) awaitStores() {
	// A question about stuck keys may be one of several in a row, of which none lasts long.
	stuck := s.query != nil && s.query.Inquiry != nil && s.Available() < s.registry.Source.View().Cutoff
	if stuck || s.overduePage != nil || time.Since(s.waitingSince) > source.LaggingAfter || s.registry.Source.CutOff() {
		s.registry.Source.Await(s.floor)
	}
}

// awaitIfHeld is awaitStores for a session that has had all that is resolved here, if that lags. Only a shard's
// holder saves its progress, and it may be further on.
func (s *session) awaitIfHeld(available region.Timestamp) {
	if available <= s.floor && s.floor < s.registry.Source.View().Cutoff {
		s.awaitStores()
	}
}

func (s *session) startWindow(keys region.Range, through region.Timestamp) {
	window := changelog.Window{Keys: keys, After: s.floor &^ (history.Grain - 1), Through: s.BeginWindow(s.floor, through)}
	s.query = &history.Query{Window: s.registry.Past.Join(window), From: changelog.Position{Key: keys.Start}}
}

func (s *session) nextPast(out *changelog.Batch) (more bool, err error) {
	q, past := s.query, s.registry.Past
	if s.page == nil {
		s.page, s.waitingSince = past.Request(*q, &s.Waiter), time.Now()
	}
	p := s.page
	if !p.Ready.Load() {
		s.awaitStores()
		// The store that holds the range may be down, and then gives no history either.
		if !q.Contents && !q.SoFar && time.Since(s.waitingSince) > 2*source.LaggingAfter && s.Available() < s.registry.Source.View().Cutoff {
			s.overdueQuery, s.overduePage, s.query, s.page = q, p, nil, nil
		}
		return false, nil
	}
	block := p.Block.Load()
	if p.Err != nil && (q.Contents || q.After == s.floor) {
		return false, p.Err
	}
	if p.Err != nil {
		// What has expired may be only what rounding took in.
		q.After, block = s.floor, nil
	}
	if block == nil {
		s.page = nil
		return true, nil
	}
	for _, keys := range p.Skipped {
		s.ahead.withheld.Add(keys)
	}
	wanted := q.Window
	if !q.Contents {
		wanted.After = s.floor
	}
	var done bool
	q.From, done = block.ReadFrom(out, wanted, q.From)
	s.Given += out.Size()
	// A reader that takes nothing is waiting for something else, and the page may go to others meanwhile.
	if more = done || out.Size() > 0; more {
		past.Touch(p)
	}
	if done {
		s.nextPage()
	}
	return more, nil
}

// keepPage says that the session has taken this fraction of a large change. If that is in a page, it counts as
// a use only at a pace that takes it all within pageTurn, since the parts go no faster than the subscriber's link.
func (s *session) keepPage(now time.Time, taken float64) {
	if p := s.page; p != nil && p.Ready.Load() && now.Sub(p.ReadyAt).Seconds() < taken*history.PageTurn.Seconds() {
		s.registry.Past.Touch(p)
	}
}

func (s *session) nextPage() {
	q, p, windowBytes := s.query, s.page, s.registry.Past.WindowBytes
	s.page, q.From, s.Waited = nil, p.Next, s.Waited+p.ReadyAt.Sub(p.AskedAt)
	switch {
	case p.Last && q.SoFar:
		s.query = nil
	case p.Last:
		if s.query = nil; !q.Contents {
			s.EndWindow(s.floor, q.Through, windowBytes)
		}
		if q.Contents || q.Keys.Equal(s.span.Keys) {
			s.floor = q.Through
		} else {
			// The log has the other keys, and the floor rises as those are read.
			s.cursor.Supply(changelog.Window{Keys: q.Keys, After: s.floor, Through: q.Through})
		}
	case !q.Contents && !q.SoFar:
		q.Through = s.ShortenWindow(s.floor, q.Through, windowBytes)
	}
}
