package client

import (
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/changefeed/room"
	"quarry.example/quarry/region"
)

// waitingBytes is about how much of a feed waits for its previous values at once.
const waitingBytes = 8 << 20

// lookback is a subscription's state for SubscribeOptions.PreviousValues.
type lookback struct {
	waiting previous.Waiting
	// answers is nil unless the feed servers have been asked about what waits. The feed itself is not read meanwhile.
	answers merge.Reader
	parts   feedwire.Parts
}

// close ends the question, if there is one. l may be nil.
func (l *lookback) close() {
	if l != nil && l.answers != nil {
		l.answers.Close()
		l.answers = nil
	}
}

// idle reports whether no change is held. l may be nil.
func (l *lookback) idle() bool { return l == nil || l.waiting.Empty() }

// readWithPrevious is read, for SubscribeOptions.PreviousValues. It asks about all that has come, so the more that does while
// one question is answered, the longer the next.
func (s *Subscription) readWithPrevious() (Batch, error) {
	l, contents := s.lookback, s.feed.InContents()
	if l.answers != nil {
		return s.readAnswers()
	}
	batch, some, err := s.readFeed()
	switch {
	case err != nil:
		return Batch{}, err
	case !some && l.idle():
		s.await(s.feed)
		return Batch{}, nil
	case contents || len(batch.Changes) == 0 && l.idle():
		for i := range batch.Changes {
			batch.Changes[i].Before = &region.Before{Contents: true}
		}
		return batch, nil
	}
	most := waitingBytes
	if s.room != nil {
		most = room.ShortBytes
	}
	if l.waiting.Add(batch.Changes, batch.Resolved); !some || l.waiting.Full(most) {
		question, after := l.waiting.Ask()
		l.answers = s.follow(merge.Config{After: after, Contents: true, PreviousOf: question})
	}
	return Batch{}, nil
}

func (s *Subscription) readAnswers() (batch Batch, _ error) {
	l := s.lookback
	if !l.answers.InContents() {
		return Batch{}, previous.ErrUnanswered
	}
	answers, some, err := s.decode(l.answers, &l.parts)
	if err == nil && !some {
		s.await(l.answers)
	} else if err == nil {
		batch.Changes, batch.Resolved, err = l.waiting.Answer(answers.Changes)
	}
	if l.idle() {
		l.close()
	}
	return batch, err
}
