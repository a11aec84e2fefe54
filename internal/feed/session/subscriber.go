package session

import (
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/beat"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/source"
)

// longestRead is how long a subscriber may wait for the stores before those are blamed.
const longestRead = 2 * source.LaggingAfter

// ErrStranded is for a subscriber that is Stranded.
var ErrStranded = refusal.Unavailable.Because("this feed server is cut off from the replicas or the other feed servers, and another may serve this subscriber better")

// Subscriber is a session, and what it has been told.
type Subscriber struct {
	*session
	label         string
	sender        *Sender
	resolvedEvery time.Duration
	// Proxied says that it is a piece of a proxy, here or on another server. That is what counts as a subscriber.
	Proxied bool
	// asks says that it wants only the answers to a question.
	asks bool
	// release gives back its span and its memory.
	release func()
	// large is a change that is being sent in parts, or nil.
	large *largeChange

	// told is the last resolved timestamp sent, or what the subscriber knew already.
	told   region.Timestamp
	toldAt time.Time
	// moved says that the floor has risen, any of the past been sent, or credit come back, since the mesh's clock showed movedAt.
	moved   bool
	movedAt time.Duration
	// sentThrough is the floor as of the last message, told or not.
	sentThrough atomic.Uint64
	// unanswered says that the stores have kept its page for longer than longestRead.
	unanswered atomic.Bool
}

// Dismiss gives back all that it holds.
func (s *Subscriber) Dismiss() {
	s.large.letGo()
	s.close()
	if s.registry.subscribers.Delete(s); !s.Proxied {
		s.registry.SubscriberCount.Add(-1)
	}
	s.release()
}

// Read puts the next message's changes at the start of room. more says that another call would get further at once.
func (s *Subscriber) Read(room []byte, now time.Time) (m feedwire.Message, more bool, err error) {
	// A part goes as soon as its change is found, since the block may not stay until the next step.
	m, more, err = s.ReadWhole(room, now)
	more = err == nil && s.ReadPart(&m, room, now) || more
	return m, more, err
}

// ReadWhole is read, but gives nothing while a large change comes next.
func (s *Subscriber) ReadWhole(room []byte, now time.Time) (m feedwire.Message, more bool, err error) {
	if s.isOver() && len(s.large.unsent()) == 0 {
		if s.resolvedEvery = 0; s.large.left() == 0 {
			m.Resolved = s.Resolve(now)
		}
		if m.Resolved == 0 {
			return m, false, merge.ErrElsewhere
		}
		return m, true, nil
	}
	if m.Changes, more, err = s.nextBatch(room); err == nil && s.large.left() == 0 {
		m.Resolved = s.Resolve(now)
	}
	return m, more, err
}

// ReadPart makes m some more of a large change, if any is at hand.
func (s *Subscriber) ReadPart(m *feedwire.Message, room []byte, now time.Time) bool {
	part := s.nextPart(room, now)
	if len(part) > 0 {
		*m = feedwire.Message{Changes: part, Part: s.large.left() > 0}
	}
	return len(part) > 0
}

// Resolve returns the resolved timestamp that should follow what has been produced, or 0.
func (s *Subscriber) Resolve(now time.Time) region.Timestamp {
	if s.inContents() || s.floor <= s.told {
		return 0
	}
	if s.sentThrough.Swap(uint64(s.floor)) != uint64(s.floor) {
		s.moved = true
	}
	if s.resolvedEvery > 0 && now.Sub(s.toldAt) < s.resolvedEvery {
		return 0
	}
	s.told, s.toldAt = s.floor, now
	return s.floor
}

// produce is session.next, counted.
func (s *Subscriber) produce(out *changelog.Batch) (more bool, err error) {
	// Contents that end in a large value are not yet marked as ended, and no change may come before that.
	if s.told == 0 && !s.inContents() {
		return true, nil
	}
	if s.asks && !s.inContents() {
		return false, nil
	}
	if more, err = s.next(out); out.Size() > 0 {
		if s.registry.SentBytes.Add(uint64(out.Size())); s.query != nil {
			s.moved = true
		}
	}
	s.unanswered.Store(s.page != nil && !s.page.Ready.Load() && time.Since(s.waitingSince) > longestRead)
	return more, err
}

// Stranded says that the subscriber should go elsewhere.
func (s *Subscriber) Stranded() bool {
	source := s.registry.Source
	if !source.CutOff() {
		return false
	}
	now := source.Mesh.Clock.Now()
	if s.moved {
		s.moved, s.movedAt = false, now
	}
	if now-s.movedAt <= s.registry.Source.Timeouts.Stranded {
		return false
	}
	if source.LacksReplicas() {
		return true
	}
	// Keys that are live here, or wait for a transaction, need no other server. A read would only start afresh at one that may be cut off too.
	s.movedAt = now
	return s.Available() < source.View().Cutoff &&
		!slices.ContainsFunc(source.Capture.Holders(s.span.Keys, 1), func(h frontier.Holder) bool { return h.Cause == frontier.OpenWrite })
}

func (s *Subscriber) describe() *quarryv1.Subscriber {
	sent := region.Timestamp(s.sentThrough.Load())
	available, sightings := max(sent, s.Available()), &s.registry.Source.Sightings
	allowed, state := sightings.Overtaken(available), s.phase.Load()
	if since := s.sender.BlockedSince.Load(); since != 0 && time.Since(time.Unix(0, since)) > beat.LongestRound {
		state = &phaseStalled
	} else if s.unanswered.Load() {
		state = new(feedwire.StateUnanswered)
	}
	return &quarryv1.Subscriber{
		Label: s.label, Address: s.sender.Address, Range: wire.RangeToProto(s.span.Keys), State: *state,
		Resolved: uint64(sent), Available: uint64(available), UnreadMillis: sightings.Overtaken(sent) - allowed,
	}
}

// ask turns the contents that a subscriber is about to read into the answers to a question, unless that is nil.
func (s *Subscriber) ask(asked previous.Question, leavesOut bool) {
	if s.asks = asked != nil; s.asks {
		s.query.Inquiry, s.query.Through = history.NewInquiry(asked, leavesOut), max(s.floor, asked.Newest())
	}
}

// Keys returns the range that it subscribes to.
func (s *Subscriber) Keys() region.Range { return s.span.Keys }

// NoteCredit says that the subscriber has read on after it had run out of credit.
func (s *Subscriber) NoteCredit() { s.moved = true }

// NoteStall says that it has run out.
func (s *Subscriber) NoteStall() {
	s.phase.Store(&phaseStalled)
	s.unanswered.Store(false)
}

// Skip is next for a session that has nothing to read, and reports whether this is one. The range must
// have been resolved through available before the sweep began.
func (s *Subscriber) Skip(sweep *changelog.Sweep, available region.Timestamp) bool {
	if s.large != nil {
		return false
	}
	if s.awaitIfHeld(available); s.query != nil || s.span.Lost.Load() {
		return false
	}
	through, skipped := sweep.Skip(s.cursor, s.floor)
	if skipped {
		s.floor = max(s.floor, s.cursor.Resolve(available, through, s.floor))
	}
	return skipped
}
