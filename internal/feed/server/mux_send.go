package server

import (
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// step sends a stream its next message, if it has one and the credit for it.
func (m *mux) step(st *stream, now time.Time) {
	if st.closed || st.credit <= 0 || m.err != nil {
		return
	}
	room := m.room()
	room = room[:0:min(int64(cap(room)), max(st.credit, feedwire.Overdraft))]
	var err error
	more := true
	if rest := st.large.unsent(); len(rest) > 0 {
		m.sendPart(st, rest, room, now)
	} else {
		more, err = m.sendBatch(st, room, now)
	}
	switch {
	case err != nil:
		m.remove(st)
		m.refuse(st.id, err)
	case st.credit <= 0:
		st.phase.Store(&phaseStalled)
	case more:
		m.enqueue(st)
	}
}

func (m *mux) sendBatch(st *stream, room []byte, now time.Time) (more bool, err error) {
	before := st.large
	if before != nil {
		room = room[:0:0] // so that the next change is offered, whatever its length
	}
	batch := changelog.Batch{Changes: room, Pin: st.offerLarge}
	more, err = st.produce(&batch)
	switch {
	case err != nil:
		return false, err
	case st.large != nil && st.large.lost:
		return false, errLargeLost
	case st.large == nil || st.large.finished():
		m.finishBatch(st, batch.Changes, now)
	}
	return more || st.large != before || len(st.large.unsent()) > 0, nil
}

func (m *mux) finishBatch(st *stream, changes []byte, now time.Time) {
	if resolved := st.resolve(now); resolved != 0 || len(changes) > 0 {
		st.credit -= int64(len(changes))
		m.send(st.id, feedwire.OpBatch, changes, resolved)
	}
}

func (m *mux) sendPart(st *stream, rest, room []byte, now time.Time) {
	part, op := room[:copy(room[:cap(room)], rest)], feedwire.OpPart
	st.large.pin.touch()
	if st.large.sent += len(part); st.large.finished() {
		st.large.letGo()
		op = feedwire.OpBatch
	}
	st.credit, st.movedAt = st.credit-int64(len(part)), now
	m.send(st.id, op, part, 0)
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
