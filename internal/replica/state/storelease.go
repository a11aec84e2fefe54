package state

import (
	"maps"
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// storeLease is how long, in uptime, a report or a request for timestamps keeps others from
	// registering a store at another address.
	storeLease = 3 * tickMillis
	// maxStoreSessions allows for restarts in place, and for tools that change a store's labels.
	maxStoreSessions = 4
)

// sessionTable follows the processes that have registered stores. Each goes by a random number.
//
// Feed servers follow a store's address, so they would miss the writes of a process left at an old
// one. Hence a live store cannot be moved, and a process whose store has moved gets no timestamps.
type sessionTable struct {
	uptime int64
	// leases has the uptime until which each session is live.
	leases map[uint64]int64
	// fenced has the store that each deposed session lost, and fencedOrder those sessions, oldest first.
	fenced      map[uint64]uint64
	fencedOrder []uint64
}

func (t *sessionTable) tick(uptime int64) {
	t.uptime = uptime
	maps.DeleteFunc(t.leases, func(_ uint64, until int64) bool { return until <= uptime })
}

func (t *sessionTable) live(session uint64) bool { return t.leases[session] > t.uptime }

// renewSession runs before timestamps are handed out. Their request may name a session after the count.
func (t *sessionTable) renewSession(s step, payload []byte) error {
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	if s.version < Version2 || session == 0 {
		return nil
	}
	if id, lost := t.fenced[session]; lost {
		return refusal.Fenced.Because("another process has registered store %d at another address, so this one must stop writing", id)
	}
	if len(t.leases) < maxStores || t.live(session) {
		t.leases[session] = t.uptime + storeLease
	}
	return nil
}

// checkMove says why the session cannot register the store at a new address now, if it cannot.
func (t *sessionTable) checkMove(s *store, session uint64) error {
	if slices.Contains(s.sessions, session) || s.leasedUntil <= t.uptime && !slices.ContainsFunc(s.sessions, t.live) {
		return nil
	}
	return refusal.Unavailable.Because("store %d is live at %s, and can be registered at another address once it has been silent for %d s",
		s.record.GetId(), s.record.GetAddress(), storeLease/1000)
}

// bind notes that the session, which may be 0, has registered the store. A move fences the others.
func (t *sessionTable) bind(s *store, session uint64, moved bool) {
	if moved {
		for _, other := range s.sessions {
			t.fence(other, s.record.GetId())
		}
		s.sessions = nil
	}
	if session == 0 || slices.Contains(s.sessions, session) {
		return
	}
	if _, lost := t.fenced[session]; lost {
		delete(t.fenced, session)
		t.fencedOrder = slices.DeleteFunc(t.fencedOrder, func(other uint64) bool { return other == session })
	}
	if len(s.sessions) == maxStoreSessions {
		idle := max(slices.IndexFunc(s.sessions, func(other uint64) bool { return !t.live(other) }), 0)
		s.sessions = slices.Delete(s.sessions, idle, idle+1)
	}
	s.sessions = append(s.sessions, session)
}

func (t *sessionTable) fence(session, store uint64) {
	if _, already := t.fenced[session]; already {
		return
	}
	if len(t.fencedOrder) == maxStores {
		delete(t.fenced, t.fencedOrder[0])
		t.fencedOrder = t.fencedOrder[1:]
	}
	t.fenced[session], t.fencedOrder = store, append(t.fencedOrder, session)
}

// saveSessions writes uptime, the leases and the fenced sessions, and then each store's lease and sessions.
func saveSessions(all *tables) []byte {
	t := &all.stores
	buf := wire.AppendUints(nil, uint64(t.uptime), uint64(len(t.leases)))
	for _, session := range slices.Sorted(maps.Keys(t.leases)) {
		buf = wire.AppendUints(buf, session, uint64(t.leases[session]))
	}
	buf = wire.AppendUints(buf, uint64(len(t.fencedOrder)))
	for _, session := range t.fencedOrder {
		buf = wire.AppendUints(buf, session, t.fenced[session])
	}
	for _, s := range t.sorted {
		buf = wire.AppendUints(wire.AppendUints(buf, uint64(s.leasedUntil), uint64(len(s.sessions))), s.sessions...)
	}
	return buf
}

func loadSessions(all *tables, d *wire.Decoder) {
	t := &all.stores
	t.uptime = int64(d.Uint())
	readEach(d, func() {
		session := d.Uint()
		t.leases[session] = int64(d.Uint())
	})
	readEach(d, func() { t.fence(d.Uint(), d.Uint()) })
	for _, s := range t.sorted {
		s.leasedUntil = int64(d.Uint())
		readEach(d, func() { s.sessions = append(s.sessions, d.Uint()) })
	}
}
