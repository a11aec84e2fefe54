package server

import (
	"bytes"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

var errLargeLost = refusal.Overloaded.Because("the subscriber stalled in a large value until the log had dropped it")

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

func (l *largeChange) finished() bool { return l.sent == l.length }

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

func (l *largeChange) hold(pins *pins, block *changelog.Block, change []byte) {
	l.letGo()
	l.found, l.pin = block.Weak(change), pins.pin(block, func() {})
}

func (l *largeChange) letGo() {
	if l.pin != nil {
		l.pin.release()
		l.pin = nil
	}
}

// offerLarge is a Batch's Pin. It lets the session pass only a change that has been sent.
func (sub *subscription) offerLarge(block *changelog.Block, encoded []byte) (sent bool) {
	var change region.Change
	feedwire.ReadChange(encoded, &change)
	if sub.large == nil {
		sub.large = &largeChange{key: bytes.Clone(change.Key), timestamp: change.Timestamp, length: len(encoded)}
		sub.large.hold(sub.server.sparePins, block, encoded)
		return false
	}
	switch l, same := sub.large, sub.large.timestamp == change.Timestamp && bytes.Equal(sub.large.key, change.Key); {
	case l.finished():
		sub.large = nil
		return same
	case same:
		l.hold(sub.server.sparePins, block, encoded)
	default:
		l.lost = true
	}
	return false
}
