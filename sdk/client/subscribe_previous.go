package client

import (
	"errors"
	"slices"
	"time"

	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// waitingBytes is about how much of a feed waits for its previous values at once, and how much more for stores that do not answer.
	waitingBytes = 8 << 20
	// Those are asked about after pauses that double, up to longestHeldPause.
	longestHeldPause = 5 * time.Second
	// watchPause is well within the time for which a feed server remembers that the retention point must wait.
	watchPause = 200 * time.Millisecond
	// A question that finds no memory is followed by one that is shrink times shorter, after a pause that doubles. One that ends, by a longer.
	shrink, shortestAskPause, longestAskPause = 4, 20 * time.Millisecond, time.Second
)

// lookback is a subscription's state for SubscribeOptions.PreviousValues.
type lookback struct {
	// fresh is asked about as it comes, and the feed itself is not read meanwhile. held is what the answers have left out,
	// and the later changes to the same keys. The others go on beside it.
	fresh, held inquiry
	// watch is about the oldest of held, and waits for its store. That keeps the retention point waiting, and tells when the store is back.
	// It is nil until watchDue, and watchAfter is just before its change.
	watch      *question
	watchDue   time.Time
	watchAfter region.Timestamp
	// givenUp is a start of a question that the retention point was found to have passed.
	givenUp region.Timestamp
	// gathered says that fresh takes no more until it is empty.
	gathered bool
	// resolved is the feed's, and told the last that has been passed on.
	resolved, told region.Timestamp
}

// question is a feed of answers. While it waits for a store, so does the retention point, at its start.
type question struct {
	merge.Reader
	// lowered, unless it is 0, is a start that is earlier than its own changes need.
	lowered region.Timestamp
}

// inquiry asks about some changes, one question at a time.
type inquiry struct {
	previous.Waiting
	// answers is nil between questions. The last was about asked changes, and the next may be about most.
	answers     *question
	parts       shelf.Parts
	asked, most int
	// due is when the next may be asked.
	due   time.Time
	pause time.Duration
}

func newLookback(after region.Timestamp) *lookback {
	return &lookback{fresh: inquiry{most: previous.MostChanges}, held: inquiry{most: previous.MostChanges}, resolved: after, told: after}
}

// close ends its questions. l may be nil.
func (l *lookback) close() {
	if l != nil {
		l.fresh.hangUp()
		l.held.hangUp()
		l.endWatch()
	}
}

// idle reports whether no change is held. l may be nil.
func (l *lookback) idle() bool { return l == nil || l.fresh.Empty() && l.held.Empty() }

func (q *inquiry) hangUp() {
	if q.answers != nil {
		q.answers.Close()
		q.answers, q.parts = nil, shelf.Parts{}
	}
}

// neededValues yields those that the subscription has yet to give.
func (s *Subscription) neededValues(yield func([]byte) bool) {
	if !yield(s.parts.Ticket()) || s.lookback == nil {
		return
	}
	for _, q := range []*inquiry{&s.lookback.fresh, &s.lookback.held} {
		if !yield(q.parts.Ticket()) {
			return
		}
		for value := range q.Values() {
			if !yield(value) {
				return
			}
		}
	}
}

// readWithPrevious is read, for SubscribeOptions.PreviousValues. It asks about all that has come, so the more that does while
// one question is answered, the longer the next.
func (s *Subscription) readWithPrevious() (Batch, error) {
	l := s.lookback
	s.shelf.FitRoom(l.fresh.Bytes() + l.held.Bytes())
	if err := s.watchHeld(); err != nil {
		return Batch{}, err
	}
	batch, some, err := s.inquire(&l.held)
	reads := !l.gathered && !s.isFull(&l.held)
	switch {
	case some || err != nil:
	case reads:
		batch, some, err = s.gather()
	case !l.fresh.Empty():
		l.gathered = true
		batch, some, err = s.inquire(&l.fresh)
	}
	if l.fresh.Empty() && batch.Resolved == 0 {
		l.gathered, batch.Resolved = false, l.resolve()
	}
	if !some && err == nil && batch.Resolved == 0 {
		due := slices.Concat(l.fresh.dueAt(), l.held.dueAt())
		if l.watch != nil {
			due = append(due, l.watch.Due())
		} else if !l.held.Empty() {
			due = append(due, l.watchDue)
		}
		if reads {
			due = append(due, s.feed.Due())
		}
		s.awaitUntil(slices.MinFunc(due, time.Time.Compare))
	}
	return batch, err
}

// isFull reports whether no more may be added to an inquiry.
func (s *Subscription) isFull(q *inquiry) bool {
	if s.shelf == nil {
		return q.Full(waitingBytes)
	}
	room := shelf.ShortBytes
	if q == &s.lookback.fresh {
		room = min(s.shelf.Room(), waitingBytes)
	}
	return q.Full(room) || !q.Empty() && s.parts.Ticket() == nil && s.shelf.Bytes() >= waitingBytes
}

// gather reads the feed. Contents pass at once, and changes wait until no more have come.
func (s *Subscription) gather() (Batch, bool, error) {
	l, contents := s.lookback, s.feed.InContents()
	batch, some, err := s.readFeed()
	if contents || err != nil {
		for i := range batch.Changes {
			batch.Changes[i].Before = &region.Before{Contents: true}
		}
		return batch, some, err
	}
	l.fresh.Add(batch.Changes...)
	l.resolved, l.gathered = max(l.resolved, batch.Resolved), !l.fresh.Empty() && (!some || s.isFull(&l.fresh))
	return Batch{}, some || l.gathered, nil
}

// resolve returns the resolved timestamp to give now that nothing fresh waits, or 0.
func (l *lookback) resolve() region.Timestamp {
	resolved := l.resolved
	if !l.held.Empty() {
		resolved = min(resolved, l.held.Before())
	}
	if resolved <= l.told {
		return 0
	}
	l.told = resolved
	return resolved
}

// dueAt returns when it has something to do, unless that is never.
func (q *inquiry) dueAt() []time.Time {
	switch {
	case q.Empty():
		return nil
	case q.answers == nil:
		return []time.Time{q.due}
	default:
		return []time.Time{q.answers.Due()}
	}
}

// inquire takes an inquiry one step further, if it can without waiting.
func (s *Subscription) inquire(q *inquiry) (_ Batch, some bool, _ error) {
	l := s.lookback
	if q.answers == nil {
		if some = !q.Empty() && !time.Now().Before(q.due); some {
			s.ask(q)
		}
		return Batch{}, some, nil
	}
	answers, some, err := s.decode(q.answers, &q.parts)
	switch {
	case q.answers.startedTooEarly(err):
		l.givenUp = max(l.givenUp, q.answers.lowered)
		l.end(q, false)
		return Batch{}, true, nil
	case errors.Is(err, refusal.Overloaded):
		q.most = max(q.asked/shrink, 1)
		l.end(q, false)
		q.pauseUpTo(longestAskPause)
		return Batch{}, true, nil
	case err != nil || !some:
		return Batch{}, false, err
	}
	changes, err := q.Answer(answers.Changes)
	if q.Answered() || !q.answers.InContents() {
		q.most = min(q.most*shrink, previous.MostChanges)
		if leftOut := l.end(q, true); leftOut && q == &l.held {
			q.pauseUpTo(longestHeldPause)
		} else {
			q.hurry()
		}
	}
	return Batch{Changes: changes}, true, err
}

func (s *Subscription) ask(q *inquiry) {
	if held := &s.lookback.held; q != held {
		q.Follow(&held.Waiting)
	}
	if !q.Empty() {
		var asked previous.Question
		asked, q.asked = q.Ask(q.most)
		q.answers = s.pose(merge.Config{After: q.Before(), PreviousOf: asked, LeavesOut: true})
	}
}

// pose opens a question, which starts before all that the subscription may yet ask about. Older changes than
// its own may lie unread in the feed for as long as it waits, as those of a transaction that was open.
func (s *Subscription) pose(config merge.Config) *question {
	l, q := s.lookback, new(question)
	needed := []region.Timestamp{s.feed.Resolved()}
	for _, waiting := range []*inquiry{&l.fresh, &l.held} {
		if !waiting.Empty() {
			needed = append(needed, waiting.Before())
		}
	}
	for _, after := range needed {
		if l.givenUp < after && after < config.After {
			config.After, q.lowered = after, after
		}
	}
	config.Contents = true
	q.Reader = s.follow(config)
	return q
}

// startedTooEarly reports whether a question should be asked again from later on.
// The retention point waits only so long for an open transaction, and the feed goes on.
func (q *question) startedTooEarly(err error) bool {
	return q.lowered != 0 && errors.Is(err, refusal.Expired)
}

// end ends a question, and has held take what it has left out.
func (l *lookback) end(q *inquiry, ranOut bool) (leftOut bool) {
	q.hangUp()
	if leftOut = q.End(ranOut, &l.held.Waiting) > 0; leftOut && q != &l.held {
		l.held.hurry() // These may be stuck for much less long than the others.
	}
	return leftOut
}

func (q *inquiry) pauseUpTo(longest time.Duration) {
	q.pause = min(max(2*q.pause, shortestAskPause), longest)
	q.due = time.Now().Add(q.pause)
}

func (q *inquiry) hurry() { q.due, q.pause = time.Time{}, 0 }

// watchHeld keeps the watch open while anything is held. Its answer is only a sign, and comes again with the others.
func (s *Subscription) watchHeld() error {
	l, now := s.lookback, time.Now()
	if l.held.Empty() || l.held.Before() != l.watchAfter {
		l.endWatch()
	}
	if l.held.Empty() || l.watch == nil && now.Before(l.watchDue) {
		return nil
	}
	if l.watch == nil {
		l.watchAfter = l.held.Before()
		l.watch = s.pose(merge.Config{After: l.watchAfter, PreviousOf: l.held.AskOldest()})
	}
	for {
		switch m, some, err := l.watch.Read(now); {
		case l.watch.startedTooEarly(err):
			l.givenUp = max(l.givenUp, l.watch.lowered)
			l.endWatch()
			return nil
		case len(m.Changes) > 0:
			l.held.hurry()
			fallthrough
		case errors.Is(err, refusal.Overloaded):
			l.endWatch()
			l.watchDue = now.Add(watchPause)
			return nil
		case err != nil || !some:
			return err
		case !l.watch.InContents():
			return previous.ErrUnanswered
		}
	}
}

func (l *lookback) endWatch() {
	if l.watch != nil {
		l.watch.Close()
		l.watch = nil
	}
}
