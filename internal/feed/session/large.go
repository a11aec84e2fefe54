package session

import (
	"bytes"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// ErrLargeLost ends a subscriber whose change can no longer be finished.
var ErrLargeLost = refusal.Overloaded.Because("the subscriber stalled in a large value until the log had dropped it")

// largeChange is a change on its way in parts. Each is copied from its block, so it waits for no room, and
// keeps none from others. Its session stays in front of it until the last has been sent. So if the block
// leaves memory, the session finds it again, and it goes on where it was.
type largeChange struct {
	key          []byte
	timestamp    region.Timestamp
	sent, length int
	// lost says that the session has come to another change instead.
	lost bool

	found changelog.WeakChange
	// pin, unless it is nil, keeps the block for as long as nobody else wants the room.
	pin *pin
}

// left returns how many bytes are yet to be sent. l may be nil.
func (l *largeChange) left() int {
	if l == nil {
		return 0
	}
	return l.length - l.sent
}

// unsent returns what is left to send, if it is at hand. l may be nil.
func (l *largeChange) unsent() []byte {
	if l == nil {
		return nil
	}
	if encoded := l.found.Encoded(); encoded != nil {
		return encoded[l.sent:]
	}
	return nil
}

func (l *largeChange) hold(pins *Pins, block *changelog.Block, change []byte) {
	l.letGo()
	l.found, l.pin = block.Weak(change), pins.pin(block)
}

func (l *largeChange) letGo() {
	if l != nil && l.pin != nil {
		l.pin.release()
		l.pin = nil
	}
}

// nextBatch fills room with the changes that come next. It gives none while a large change is left to
// send, and then puts that at hand if it can.
func (s *Subscriber) nextBatch(room []byte) (changes []byte, more bool, err error) {
	before := s.large
	if len(before.unsent()) > 0 {
		return room, true, nil
	}
	batch := changelog.Batch{Changes: room, Pin: s.offerLarge}
	if s.AgainBytes = 0; before != nil {
		batch.Changes, s.AgainBytes = room[:0:0], before.length // so that the next change is offered, whatever its length
	}
	if more, err = s.produce(&batch); err == nil && s.large != nil && (s.large.lost || s.asks && !s.inContents()) {
		err = ErrLargeLost
	}
	return room[:len(batch.Changes)], more || s.large != before, err
}

// nextPart fills room with some more of the large change, if that is at hand.
func (s *Subscriber) nextPart(room []byte, now time.Time) []byte {
	l := s.large
	part := room[:copy(room[:cap(room)], l.unsent())]
	if len(part) == 0 {
		return nil
	}
	if l.sent, s.moved = l.sent+len(part), true; l.pin != nil {
		l.pin.touch()
	}
	if s.keepPage(now, float64(l.sent)/float64(l.length)); l.left() > 0 {
		return part
	}
	// A query's place is only a position, so its page need not be found again to pass the change.
	if l.letGo(); s.query != nil {
		s.query.From, s.Given, s.large = changelog.Position{Key: l.key, After: l.timestamp}, s.Given+l.length, nil
		s.registry.SentBytes.Add(uint64(l.length))
	}
	return part
}

// offerLarge is a Batch's Pin. It lets the session pass only a change that has been sent.
func (s *Subscriber) offerLarge(block *changelog.Block, encoded []byte) (sent bool) {
	var change region.Change
	feedwire.ReadChange(encoded, &change)
	if s.large == nil {
		s.large = &largeChange{key: bytes.Clone(change.Key), timestamp: change.Timestamp, length: len(encoded)}
		s.large.hold(s.registry.Pins, block, encoded)
		return false
	}
	switch l, same := s.large, s.large.timestamp == change.Timestamp && bytes.Equal(s.large.key, change.Key); {
	case l.left() == 0:
		s.large = nil
		return same
	case same:
		l.hold(s.registry.Pins, block, encoded)
	default:
		l.lost = true
	}
	return false
}
