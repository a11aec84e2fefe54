package storefeed

import (
	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
)

// A key can have more open writes than an answer has room for. Only the earliest holds it back. So the answer has that
// one alone, and the stream then names the next before it lets go of any.

// fewHolds is the most of one key that an answer lists.
const fewHolds = 16

func (s *Store) earliestHold(key string) (hold holdtree.Hold, some bool) {
	point := keymap.Point([]byte(key))
	for hold := range s.held.Before(point, s.held.Lowest(point)+1) {
		return hold, true
	}
	return hold, false
}

// announceNext follows a change to the holds of a key, and comes before its event.
func (s *Store) announceNext(key string) {
	if _, queued := s.queued.Get([]byte(key), 0); !queued {
		return
	}
	if next, some := s.earliestHold(key); some {
		s.announce(next)
	} else {
		s.queued.Delete([]byte(key), 0)
	}
}
