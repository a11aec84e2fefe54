package state

import (
	"cmp"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// WindowLength is how far past its entry's time ReserveTimestamps moves the counter. Timestamps lead the clock by up to
// so much after a window has been closed.
const WindowLength = 40 * time.Millisecond

// window is the timestamps that this process's own entries have reserved, and that it may hand out without the log.
// It is no part of the replicated state, to which they all count as used. So it closes with the first command that
// may take one of them for the past.
type window struct {
	// mu is taken inside the Machine's.
	mu sync.Mutex
	// It holds those above used, up to last. The zero value is closed.
	used, last region.Timestamp
	// ticked is what the last Tick took for the present. Retention counts that as the past from the next one on.
	ticked region.Timestamp
}

// reserveTimestamps is allocateTimestamps, and leaves some more for the proposer's window.
func (m *Machine) reserveTimestamps(s rules.Step, payload []byte) error {
	before := m.counters.LastTimestamp
	err := m.allocateTimestamps(s, payload)
	if err == nil && m.counters.LastTimestamp != before {
		m.counters.Pass(Floors{Timestamp: counters.Later(counters.TimestampAt(s.Now), WindowLength)})
	}
	return err
}

// moveWindow follows each command on the tables. This process's own requests are answered from the start of the window,
// since one above it would leave none of it to hand out.
func (m *Machine) moveWindow(s rules.Step, c *command, result *Result) {
	w := &m.window
	if c.kind != ReserveTimestamps || !m.explaining {
		switch {
		case w.last == 0:
		case c.kind == Tick:
			w.used, w.ticked = max(w.used, w.ticked), m.counters.LastTimestamp
		case !keepsWindow(c):
			w.used, w.last = 0, 0
		}
		return
	}
	answer, request := wire.Decode(result.Body), wire.Decode(c.payload)
	if first := region.Timestamp(answer.Uint()); first != 0 {
		w.used, w.last = cmp.Or(w.used, first-1), m.counters.LastTimestamp
		if first = m.takeFromWindow(request.Uint(), s.Now); first == 0 {
			w.used, w.last = 0, 0 // The log's own answer stands.
			return
		}
		start := len(m.replies)
		m.replies = wire.AppendUints(m.replies, uint64(first))
		result.Body = m.replies[start:]
	}
}

// keepsWindow lists the frequent commands that neither move the counter nor keep its value. A subscription keeps it
// only when it is created.
func keepsWindow(c *command) bool {
	switch c.kind {
	case AllocateIDs, ReportStore, RegisterFeedServer, RenewFeedLease, RenewPlannerLease, AddOrders:
		return true
	case SaveSubscription:
		var request quarryv1.SaveSubscriptionRequest
		return proto.Unmarshal(c.payload, &request) == nil && request.GetSubscription().GetFencingToken() != 0
	default:
		return false
	}
}

// windowAt returns the timestamp that the window's next one follows at a time, and how many are left.
func (m *Machine) windowAt(now int64) (used region.Timestamp, left uint64) {
	used = max(m.window.used, counters.TimestampAt(now))
	return used, uint64(max(m.window.last, used) - used)
}

func (m *Machine) takeFromWindow(count uint64, now int64) (first region.Timestamp) {
	used, left := m.windowAt(now)
	if count > left {
		return 0
	}
	m.window.used = used + region.Timestamp(count)
	return used + 1
}

// WindowLeft says for how long the window could answer a payload of ReserveTimestamps. It is 0 if that needs the log.
func (m *Machine) WindowLeft(payload []byte, now int64) (lasts time.Duration) {
	m.withWindow(payload, func(count uint64) {
		if _, left := m.windowAt(now); count <= left {
			lasts = m.window.last.Time().Sub(time.UnixMilli(now))
		}
	})
	return lasts
}

// TakeTimestamps answers a payload of ReserveTimestamps from the window, or returns 0 if it needs the log. The state must hold
// every entry that was committed when the request arrived. now only keeps timestamps near the clock.
func (m *Machine) TakeTimestamps(payload []byte, now int64) (first region.Timestamp) {
	m.withWindow(payload, func(count uint64) { first = m.takeFromWindow(count, now) })
	return first
}

// withWindow calls use if a request asks for timestamps, and would change nothing else. No fence can come in between.
func (m *Machine) withWindow(payload []byte, use func(count uint64)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.window.mu.Lock()
	defer m.window.mu.Unlock()
	d := wire.Decode(payload)
	if count := d.Uint(); count > 0 && count <= region.MaxTimestamps && m.window.last != 0 && m.registry.AdmitsUnchanged(payload) {
		use(count)
	}
}
