package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/beat"
)

// While subscribers are few, a change need not wait for the beat: it is sealed as it comes, and every sender has an early round.
// See journal/early-rounds.md.
const (
	// A round takes senderCost of a core for each sender. Early ones may take one core in earlyShare, or half of one if that is less.
	senderCost, earlyShare = 10 * time.Microsecond, 8
	// They are at least leastGap apart. None are made if the budget puts them over longestGap apart, since they would gain little.
	leastGap, longestGap = time.Millisecond, beat.Every / 3
	// Nor are they for busyRest after one has found over busyChanges. The cores are then better spent on those.
	busyChanges, busyRest = 64, time.Second
)

// earlyRounds is a server's state for them.
type earlyRounds struct {
	// wanted says that there are subscribers, and that no server has too many. busy says that this one has too many changes.
	wanted, busy atomic.Bool
	// sealed is closed at the next early seal.
	sealed atomic.Pointer[chan struct{}]
}

// gapFor returns the time between early rounds that keeps so many senders within the budget.
func gapFor(senders int64) time.Duration {
	return max(time.Duration(senders)*senderCost*earlyShare/time.Duration(min(runtime.GOMAXPROCS(0), earlyShare/2)), leastGap)
}

// note goes by all the servers, since a relay's changes are for the others' subscribers too.
func (e *earlyRounds) note(servers []*quarryv1.FeedServer) {
	var most uint32
	for _, server := range servers {
		most = max(most, server.GetSubscribers())
	}
	e.wanted.Store(most > 0 && gapFor(int64(most)) <= longestGap)
}

func (e *earlyRounds) on() bool { return e.wanted.Load() && !e.busy.Load() }

// sealEarly is a chore, which waits for a change.
func (s *Server) sealEarly(ctx context.Context) error {
	before := s.source.changes.Load()
	select {
	case <-s.source.changed:
	case <-ctx.Done():
		return nil
	}
	gap := gapFor(s.senderCount.Load())
	if !s.early.wanted.Load() || gap > longestGap {
		wake.Sleep(ctx, refreshEvery)
		return nil
	}
	s.log.Seal()
	if last := s.early.sealed.Swap(new(make(chan struct{}))); last != nil {
		close(*last)
	}
	wake.Sleep(ctx, gap)
	for span := gap; s.source.changes.Load()-before > busyChanges*uint64(span/gap) && ctx.Err() == nil; span = busyRest {
		before = s.source.changes.Load()
		s.early.busy.Store(true)
		wake.Sleep(ctx, busyRest)
	}
	s.early.busy.Store(false)
	return nil
}

// nextEarly returns when a sender should next have an early round, or nil. It must be called before the round in hand.
func (s *Server) nextEarly(pace *pacer) <-chan struct{} {
	if sealed := s.early.sealed.Load(); sealed != nil && s.early.on() && pace.slowed <= pace.usual {
		return *sealed
	}
	return nil
}
