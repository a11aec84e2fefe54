package frontier

import (
	"quarry.example/quarry/region"
)

// Keys that a store may own, and may not have yet, are deferred: they are wanted again once it has ticked, which shows that it
// still owns what it has not left. A deposed store cannot tick, and so cannot keep asking for what it has lost.
//
// Keys that wait, as for a late report, are all remembered, within the store's room for offers. Keys that it has lost to
// another seldom come back, so only a few of those are. If it loses more and then ticks, it lists what it owns.

// postpone defers keys that the store has answered for, or that have been stopped on it.
func (s *Stream) postpone(keys region.Range) {
	if s.source.lost.isAll() {
		return
	}
	s.waiting.add(keys, offered)
	s.source.waits.Store(true)
	if s.waiting.bytes > s.frontier.wantedRoom() {
		s.waiting = rangeSet{}
		s.source.lost.addAll()
	}
}

// lose defers keys that have been taken from the source, if that can advance.
func (s *source) lose(keys region.Range) {
	if s.wake != nil {
		s.lost.add(keys)
	}
}

// defers reports whether any keys may be deferred.
func (s *source) defers() bool { return s.waits.Load() || !s.lost.isEmpty() }

// nudge says that keys need not wait for the tick. If too many are nudged at once, they do.
func (s *source) nudge(keys region.Range) {
	s.nudged.add(keys)
	s.wake(Urgent)
}

func (s *Stream) forgetDeferred(keys region.Range) {
	s.waiting.remove(keys)
	s.source.lost.remove(keys)
}

// wantDeferred is for a store that has ticked.
func (s *Stream) wantDeferred() {
	if !s.source.defers() {
		return
	}
	s.wantLost()
	s.offerWaiting(region.Range{})
	s.waiting = rangeSet{}
	s.source.waits.Store(false)
}

func (s *Stream) wantNudged() {
	nudged, _ := s.source.nudged.take()
	if len(nudged) > 0 && !s.source.lost.isAll() {
		s.wantLost()
	}
	for _, keys := range nudged {
		s.offerWaiting(keys)
		s.waiting.remove(keys)
	}
}

func (s *Stream) wantLost() {
	named, all := s.source.lost.take()
	if all {
		s.want(Backlog, region.Range{}, survey)
	}
	for _, keys := range named {
		s.offer(keys)
	}
}

func (s *Stream) offerWaiting(among region.Range) {
	if s.waiting.isEmpty() {
		return
	}
	for keys, n := range s.waiting.needs.Pieces(among) {
		if n != none {
			s.offer(keys)
		}
	}
}
