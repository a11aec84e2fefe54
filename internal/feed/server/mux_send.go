package server

import (
	"sync/atomic"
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
	if st.pin == nil {
		more, err = m.sendBatch(st, room, now)
	} else {
		err = m.sendPart(st, room)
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
	batch := changelog.Batch{Changes: room, Pin: st.pinLarge}
	if more, err = st.produce(&batch); err != nil || batch.Large != nil {
		return true, err
	}
	m.finishBatch(st, batch.Changes, now)
	return more, nil
}

func (st *stream) pinLarge(block *changelog.Block, change []byte) bool {
	left := new(atomic.Pointer[[]byte])
	left.Store(new(change))
	if st.pin = st.server.pins.pin(block, func() { left.Store(nil) }); st.pin != nil {
		st.large = left
	}
	return st.pin != nil
}

func (st *stream) unpin() {
	st.pin.release()
	st.pin, st.large = nil, nil
}

func (m *mux) finishBatch(st *stream, changes []byte, now time.Time) {
	if resolved := st.resolve(now); resolved != 0 || len(changes) > 0 {
		st.credit -= int64(len(changes))
		m.send(st.id, feedwire.OpBatch, changes, resolved)
	}
}

func (m *mux) sendPart(st *stream, room []byte) error {
	left := st.large.Load()
	if left == nil {
		return errEvicted
	}
	part, op := room[:copy(room[:cap(room)], *left)], feedwire.OpPart
	st.pin.touch()
	if *left = (*left)[len(part):]; len(*left) == 0 {
		st.unpin()
		op = feedwire.OpBatch
	}
	st.credit -= int64(len(part))
	m.send(st.id, op, part, 0)
	return nil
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
