package delivery

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/fairshare"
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
	// held is about how much memory each holder's have.
	held map[fairshare.Claimant]int64
}

// question is a reader that any goroutine can end.
type question struct {
	of       *questions
	wake     func()
	claimant fairshare.Claimant
	bytes    int64
	// The lock of the questions guards these two.
	place *list.Element
	used  time.Time

	mu sync.Mutex
	// answers is nil once it has ended.
	answers reader
}

// admit calls open until that finds the memory, or no other question stands still.
func (qs *questions) admit(request *quarryv1.SubscribeRequest, wake func(), open func() (reader, error)) (reader, error) {
	claimant := fairshare.Claimant(request.GetClaimant())
	answers, err := open()
	for errors.Is(err, session.ErrFull) && qs.endStillest(claimant) {
		answers, err = open()
	}
	if err != nil {
		return nil, err
	}
	q := &question{of: qs, wake: wake, claimant: claimant, bytes: session.ChargeFor(request), answers: answers, used: time.Now()}
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q.place = qs.byUse.PushBack(q)
	qs.held[claimant] += q.bytes
	return q, nil
}

func (qs *questions) endStillest(newcomer fairshare.Claimant) (ended bool) {
	q := qs.stillest(newcomer)
	if q != nil {
		q.Dismiss()
		q.wake()
	}
	return q != nil
}

// stillest passes over the holders that have less than the newcomer's. One that floods would otherwise end all their slow reads.
func (qs *questions) stillest(newcomer fairshare.Claimant) *question {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for place := qs.byUse.Front(); place != nil; place = place.Next() {
		if q := place.Value.(*question); time.Since(q.used) < history.StallTime {
			break
		} else if qs.held[q.claimant] >= qs.held[newcomer] {
			return q
		}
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
	if q.of.held[q.claimant] -= q.bytes; q.of.held[q.claimant] == 0 {
		delete(q.of.held, q.claimant)
	}
}
