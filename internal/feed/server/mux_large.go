package server

import (
	"bytes"
	"sync/atomic"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

var errLargeLost = refusal.Overloaded.Because("the subscriber stalled in a large value until the log had dropped it")

// largeChange is a change on its way in parts. Its session stays in front of it until the last has
// been sent. So if others need the memory, the session finds it again, and it goes on where it was.
type largeChange struct {
	key          []byte
	timestamp    region.Timestamp
	sent, length int
	// lost says that the session has come to another change instead.
	lost bool

	// encoded is nil while there is no pin, and once that is evicted.
	pin     *pin
	encoded *atomic.Pointer[[]byte]
}

func (l *largeChange) finished() bool { return l.sent == l.length }

// unsent returns what is left to send, if it is at hand. l may be nil.
func (l *largeChange) unsent() []byte {
	if l == nil || l.pin == nil {
		return nil
	}
	if encoded := l.encoded.Load(); encoded != nil {
		return (*encoded)[l.sent:]
	}
	return nil
}

// hold reports whether there was room to keep the change at hand.
func (l *largeChange) hold(pins *pins, block *changelog.Block, change []byte) bool {
	l.letGo()
	encoded := new(atomic.Pointer[[]byte])
	encoded.Store(&change)
	if l.pin = pins.pin(block, func() { encoded.Store(nil) }); l.pin != nil {
		l.encoded = encoded
	}
	return l.pin != nil
}

func (l *largeChange) letGo() {
	if l.pin != nil {
		l.pin.release()
		l.pin, l.encoded = nil, nil
	}
}

// offerLarge is a Batch's Pin. It lets the session pass only a change that has been sent.
func (sub *subscription) offerLarge(block *changelog.Block, encoded []byte) (sent bool) {
	var change region.Change
	feedwire.ReadChange(encoded, &change)
	if sub.large == nil {
		l := &largeChange{key: bytes.Clone(change.Key), timestamp: change.Timestamp, length: len(encoded)}
		if l.hold(sub.server.pins, block, encoded) {
			sub.large = l
		}
		return false
	}
	switch l, same := sub.large, sub.large.timestamp == change.Timestamp && bytes.Equal(sub.large.key, change.Key); {
	case l.finished():
		sub.large = nil
		return same
	case same:
		l.hold(sub.server.pins, block, encoded)
	default:
		l.lost = true
	}
	return false
}
