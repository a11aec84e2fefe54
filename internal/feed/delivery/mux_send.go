package delivery

import (
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// step sends a subscription its next message, if it has one and the credit for it.
func (m *mux) step(sub *subscription, now time.Time) {
	if sub.closed || sub.credit <= 0 || m.err != nil {
		return
	}
	room := m.room()
	room = room[:0:min(int64(cap(room)), max(sub.credit, min(sub.least, feedwire.Overdraft)))]
	message, more, err := sub.Read(room, now)
	if err != nil {
		m.remove(sub)
		m.refuse(sub.id, m.Limits.ScreenFeedEnd(err))
		return
	}
	if m.sendMessage(sub, message); sub.credit > 0 && more {
		m.enqueue(sub)
	} else if sub.credit <= 0 && sub.direct != nil {
		sub.direct.NoteStall()
	}
}

// sendMessage sends one whose changes have been put in the room, unless it is empty.
func (m *mux) sendMessage(sub *subscription, message feedwire.Message) {
	op, size := feedwire.OpBatch, int64(len(message.Changes))
	if message.Part {
		op = feedwire.OpPart
	}
	if message.Resolved != 0 || size > 0 {
		sub.credit, sub.spent = sub.credit-size, sub.spent+size
		m.send(sub.id, op, message.Changes, message.Resolved)
	}
}

// returnCredit hands back what a subscription would not use in a second, for its client's others.
func (m *mux) returnCredit(sub *subscription) bool {
	spare := sub.credit - max(sub.spent*int64(time.Second/feedwire.KeepAlive), sub.least)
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
		m.buf = m.server.framedBuffers.borrow()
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
	m.write(wire.AppendRefusal(nil, id, m.call.LogIfDenied(err)))
}

func (m *mux) flush() {
	if m.buf != nil {
		m.write(*m.buf)
		m.server.framedBuffers.giveBack(m.buf, true)
		m.buf = nil
	}
}

func (m *mux) write(frames []byte) {
	if m.err == nil && len(frames) > 0 {
		m.permit.end()
		m.written += len(frames)
		m.BlockedSince.Store(time.Now().UnixNano())
		for m.err == nil && len(frames) > 0 {
			n := m.window.take(len(frames))
			_, m.err = m.conn.Write(frames[:n])
			frames = frames[n:]
		}
		m.BlockedSince.Store(0)
	}
}
