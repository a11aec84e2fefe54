package delivery

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/feed/history"
	"quarry.example/quarry/server/internal/feed/session"
)

var errQuestionEnded = refusal.Overloaded.Because("this question about previous values stood still, and another needed its memory")

// questions are the requests for previous values. Their subscribers can always ask again, so one that waits, for a store or for its
// socket, keeps its memory only until another needs it.
type questions struct {
	mu sync.Mutex // taken after a question's
	// byUse has the one that has longest sent nothing first.
	byUse list.List
}

// question is a reader that any goroutine can end.
type question struct {
	of   *questions
	wake func()
	// The lock of the questions guards these two.
	place *list.Element
	used  time.Time

	mu sync.Mutex
	// answers is nil once it has ended.
	answers reader
}

// admit calls open until that finds the memory, or no other question stands still.
func (qs *questions) admit(wake func(), open func() (reader, error)) (reader, error) {
	answers, err := open()
	for errors.Is(err, session.ErrFull) && qs.endStillest() {
		answers, err = open()
	}
	if err != nil {
		return nil, err
	}
	q := &question{of: qs, wake: wake, answers: answers, used: time.Now()}
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q.place = qs.byUse.PushBack(q)
	return q, nil
}

func (qs *questions) endStillest() (ended bool) {
	q := qs.stillest()
	if q != nil {
		q.Dismiss()
		q.wake()
	}
	return q != nil
}

func (qs *questions) stillest() *question {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if first := qs.byUse.Front(); first != nil && time.Since(first.Value.(*question).used) >= history.StallTime {
		return first.Value.(*question)
	}
	return nil
}

func (q *question) Read(room []byte, now time.Time) (m feedwire.Message, more bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.answers == nil {
		return m, false, errQuestionEnded
	}
	if m, more, err = q.answers.Read(room, now); len(m.Changes) > 0 {
		q.of.mu.Lock()
		defer q.of.mu.Unlock()
		q.used = now
		q.of.byUse.MoveToBack(q.place)
	} else if sub, direct := q.answers.(*session.Subscriber); direct && err == nil && !more && m.Resolved == 0 && sub.Stranded() {
		err = session.ErrStranded
	}
	return m, more, err
}

func (q *question) CatchingUp() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.answers != nil && q.answers.CatchingUp()
}

func (q *question) Dismiss() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.answers == nil {
		return
	}
	q.answers.Dismiss()
	q.answers = nil
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	q.of.byUse.Remove(q.place)
}
