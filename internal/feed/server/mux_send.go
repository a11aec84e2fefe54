package server

import (
	"errors"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// step sends a subscription its next message, if it has one and the credit for it.
func (m *mux) step(sub *subscription, now time.Time) {
	if sub.closed || sub.credit <= 0 || m.err != nil {
		return
	}
	room := m.room()
	room = room[:0:min(int64(cap(room)), max(sub.credit, feedwire.Overdraft))]
	changes, more, err := sub.nextBatch(room)
	if base, skips := errors.AsType[beforeLogError](err); skips && sub.large == nil && region.Timestamp(base) != changelog.Never {
		sub.floor, more, err = region.Timestamp(base), true, nil
		m.send(sub.id, feedwire.OpSkip, nil, sub.floor)
	} else if err == nil && sub.large.left() == 0 {
		m.finishBatch(sub, changes, now)
	}
	// A part goes as soon as its change is found, since the block may not stay until the next step.
	// A peer gets the parts together, or it might have to hold one such change for each import.
	for err == nil && m.sendPart(sub, room, now) {
		if more = true; !sub.peer {
			break
		}
		room = m.room()
	}
	switch {
	case err != nil:
		m.remove(sub)
		m.refuse(sub.id, err)
	case sub.credit <= 0:
		sub.phase.Store(&phaseStalled)
	case more:
		m.enqueue(sub)
	}
}

func (m *mux) finishBatch(sub *subscription, changes []byte, now time.Time) {
	if resolved := sub.resolve(now); resolved != 0 || len(changes) > 0 {
		sub.credit, sub.spent = sub.credit-int64(len(changes)), sub.spent+int64(len(changes))
		m.send(sub.id, feedwire.OpBatch, changes, resolved)
	}
}

// sendPart sends some more of a large change, and reports whether any was at hand.
func (m *mux) sendPart(sub *subscription, room []byte, now time.Time) bool {
	part, op := sub.nextPart(room, now), feedwire.OpPart
	if len(part) == 0 {
		return false
	}
	if sub.large.left() == 0 {
		op = feedwire.OpBatch
	}
	sub.credit, sub.spent = sub.credit-int64(len(part)), sub.spent+int64(len(part))
	m.send(sub.id, op, part, 0)
	return true
}

// returnCredit hands back what a subscription would not use in a second, for its client's others.
func (m *mux) returnCredit(sub *subscription) bool {
	spare := sub.credit - max(sub.spent*int64(time.Second/feedwire.KeepAlive), feedwire.InitialCredit)
	if sub.spent = 0; spare > 0 && sub.returnsCredit {
		m.room()
		*m.buf, sub.credit = feedwire.AppendCredit(*m.buf, sub.id, int(spare)), sub.credit-spare
	}
	return true
}

// room returns the place in the send buffer for the next frame's changes, of at least leastRoom.
func (m *mux) room() []byte {
	if m.buf != nil && cap(*m.buf)-len(*m.buf) < feedwire.HeaderBytes+max(leastRoom, cap(*m.buf)/4) {
		m.flush()
	}
	if m.buf == nil {
		m.buf = m.server.memory.framed.borrow()
	}
	start := len(*m.buf) + feedwire.HeaderBytes
	return (*m.buf)[start:start]
}

// send completes the frame whose changes have been put in the room.
func (m *mux) send(id uint32, op wire.Op, changes []byte, resolved region.Timestamp) {
	start := len(*m.buf)
	*m.buf = (*m.buf)[:start+feedwire.HeaderBytes+len(changes)]
	feedwire.PutHeader((*m.buf)[start:], id, op, resolved)
}

// refuse writes at once, since a refusal may not fit in the send buffer.
func (m *mux) refuse(id uint32, err error) {
	m.flush()
	m.write(wire.AppendRefusal(nil, id, err))
}

func (m *mux) flush() {
	if m.buf != nil {
		m.write(*m.buf)
		m.server.memory.framed.giveBack(m.buf, true)
		m.buf = nil
	}
}

func (m *mux) write(frames []byte) {
	if m.err == nil && len(frames) > 0 {
		m.turn.end()
		m.wrote = true
		m.blockedSince.Store(time.Now().UnixNano())
		_, m.err = m.conn.Write(frames)
		m.blockedSince.Store(0)
	}
}
