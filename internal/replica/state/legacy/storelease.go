package legacy

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// storeLease is how long, in uptime, a report or a request for timestamps keeps others from
	// registering a store at another address.
	storeLease = 3 * rules.TickMillis
	// MaxStoreSessions allows for tools that change a store's labels.
	MaxStoreSessions = 4
)

// sessionTable follows the processes that have registered stores. Each goes by a random number.
//
// Feed servers follow whichever process answers at a store's address, and would miss the writes of any
// other. Hence a live store cannot be moved, and only one of a store's sessions gets timestamps: a
// newer one fences the older when it registers or, if it may be a tool, when it first takes one.
type sessionTable struct {
	uptime int64
	// leases has the uptime until which each session is live.
	leases map[uint64]int64
	// fenced has the store that each deposed session lost, and fencedOrder those sessions, oldest first.
	// From version 4 on it has 0 for one that never owned the store, which may be a tool and can still change labels.
	fenced      map[uint64]uint64
	fencedOrder []uint64
	// bound counts, for each session, the stores that list it, and claims those of them that it does not own yet.
	bound, claims map[uint64]int
}

func (t *sessionTable) tick(uptime int64) {
	t.uptime = uptime
	maps.DeleteFunc(t.leases, func(_ uint64, until int64) bool { return until <= uptime })
}

func (t *sessionTable) live(session uint64) bool { return t.leases[session] > t.uptime }

func (t *sessionTable) renew(session uint64) {
	if len(t.leases) < MaxStores || t.live(session) {
		t.leases[session] = t.uptime + storeLease
	}
}

// renewSession runs before timestamps are handed out. Their request may name a session after the count.
// From version 3 on, the answer to such a request ends with the cluster version.
func (t *storeTable) renewSession(s rules.Step, payload []byte) (answerEnd []uint64, err error) {
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	if s.Version < rules.Version2 || session == 0 {
		return nil, nil
	}
	if id, lost := t.fenced[session]; lost {
		return nil, errReplaced(id)
	}
	t.renew(session)
	if s.Version < rules.Version3 {
		return nil, nil
	}
	if s.Version >= rules.Version4 {
		return []uint64{uint64(s.Version)}, t.prove(s, session)
	}
	for i := 0; t.claims[session] > 0; i++ {
		t.fenceOldest(t.sorted[i], max(slices.Index(t.sorted[i].sessions, session), 0))
	}
	return []uint64{uint64(s.Version)}, nil
}

func errReplaced(store uint64) error {
	if store == 0 {
		return refusal.Fenced.Because("another process has registered a store after this one did, so this one must not write")
	}
	return refusal.Fenced.Because("another process has registered store %d, so this one must stop writing", store)
}

// checkSilent says why the session cannot take the store from another process now, if it cannot.
func (t *sessionTable) checkSilent(s *store, session uint64) error {
	if slices.Contains(s.sessions, session) || s.leasedUntil.Load() <= t.uptime && !slices.ContainsFunc(s.sessions, t.live) {
		return nil
	}
	return refusal.Unavailable.Because("store %d is live at %s, and this process can register it once it has been silent for %d s",
		s.record.GetId(), s.record.GetAddress(), storeLease/1000)
}

// confirm binds a session that registered a store at version 1, unless another has done so since.
func (t *storeTable) confirm(at rules.Step, record *quarryv1.Store, session uint64) error {
	s := t.byID[record.GetId()]
	lost, fenced := t.fenced[session]
	switch {
	case !t.exists(record.GetId()) || session == 0:
		return refusal.Invalid.Because("only a registered store can be confirmed, and only with its session")
	case slices.Contains(s.sessions, session):
	case at.Version >= rules.Version4 && fenced:
		return errReplaced(lost)
	case len(s.sessions) == 0 && s.record.GetAddress() == record.GetAddress():
		t.setOwner(s, []uint64{session}, ownership{})
		if at.Version >= rules.Version4 {
			t.amend(at, s, func(*quarryv1.Store) {})
		}
	default:
		return errReplaced(record.GetId())
	}
	return nil
}

// bind notes that the session, which may be 0, has registered the store, and fences those that it replaces.
func (t *sessionTable) bind(version rules.Version, s *store, session uint64, replaces bool) {
	if replaces {
		t.fenceOldest(s, len(s.sessions))
	}
	if session == 0 || slices.Contains(s.sessions, session) {
		return
	}
	if _, lost := t.fenced[session]; lost {
		delete(t.fenced, session)
		t.fencedOrder = slices.DeleteFunc(t.fencedOrder, func(other uint64) bool { return other == session })
	}
	sessions := slices.Clone(s.sessions)
	if len(sessions) == MaxStoreSessions {
		dropped := max(slices.IndexFunc(sessions, func(other uint64) bool { return !t.live(other) }), 0)
		if version >= rules.Version3 {
			// The first may be writing, even if it is idle. No other has taken a timestamp yet, nor now can.
			dropped = 1
			t.fence(version, sessions[dropped], s.record.GetId()*rules.Bit(version < rules.Version4))
		}
		sessions = slices.Delete(sessions, dropped, dropped+1)
	}
	t.setSessions(s, append(sessions, session))
}

// fenceOldest is for the versions before 4.
func (t *sessionTable) fenceOldest(s *store, count int) {
	for _, session := range s.sessions[:count] {
		t.fence(rules.Version3, session, s.record.GetId())
	}
	t.setSessions(s, s.sessions[count:])
}

func (t *sessionTable) setSessions(s *store, sessions []uint64) { t.setOwner(s, sessions, s.owner) }

func (t *sessionTable) setOwner(s *store, sessions []uint64, owner ownership) {
	count := func(change int) {
		for i, session := range s.sessions {
			tally(t.bound, session, change)
			if i > 0 || s.owner.unproven {
				tally(t.claims, session, change)
			}
		}
	}
	count(-1)
	s.sessions, s.owner = sessions, owner
	count(1)
}

func tally(counts map[uint64]int, key uint64, change int) {
	if counts[key] += change; counts[key] == 0 {
		delete(counts, key)
	}
}

func (t *sessionTable) fence(version rules.Version, session, store uint64) {
	if _, already := t.fenced[session]; already {
		return
	}
	for tries := len(t.fencedOrder); tries > 0 && len(t.fencedOrder) >= MaxStores; tries-- {
		oldest := t.fencedOrder[0]
		t.fencedOrder = t.fencedOrder[1:]
		// One that a store still lists would pass for its process.
		if version >= rules.Version5 && t.bound[oldest] > 0 {
			t.fencedOrder = append(t.fencedOrder, oldest)
		} else {
			delete(t.fenced, oldest)
		}
	}
	t.keepFenced(session, store)
}

func (t *sessionTable) keepFenced(session, store uint64) {
	t.fenced[session], t.fencedOrder = store, append(t.fencedOrder, session)
}

// checkRemembered refuses a session that has registered a store, if its fence may have been dropped to make room.
func (t *sessionTable) checkRemembered(session uint64) error {
	if len(t.fencedOrder) >= MaxStores && t.bound[session] == 0 {
		return refusal.Fenced.Because("this process owns no store, and may be one that was replaced long ago, so it must stop writing")
	}
	return nil
}

// saveSessions writes uptime, the leases and the fenced sessions, and then each store's lease and sessions.
func (old *Table) saveSessions() []byte {
	t := &old.stores
	buf := wire.AppendUints(nil, uint64(t.uptime), uint64(len(t.leases)))
	for _, session := range slices.Sorted(maps.Keys(t.leases)) {
		buf = wire.AppendUints(buf, session, uint64(t.leases[session]))
	}
	buf = wire.AppendUints(buf, uint64(len(t.fencedOrder)))
	for _, session := range t.fencedOrder {
		buf = wire.AppendUints(buf, session, t.fenced[session])
	}
	for _, s := range t.sorted {
		buf = wire.AppendUints(wire.AppendUints(buf, uint64(s.leasedUntil.Load()), uint64(len(s.sessions))), s.sessions...)
	}
	return buf
}

func (old *Table) loadSessions(d *wire.Decoder) {
	t := &old.stores
	t.uptime = int64(d.Uint())
	rules.ReadEach(d, func() {
		session := d.Uint()
		t.leases[session] = int64(d.Uint())
	})
	rules.ReadEach(d, func() { t.keepFenced(d.Uint(), d.Uint()) })
	for _, s := range t.sorted {
		s.leasedUntil.Store(int64(d.Uint()))
		rules.ReadEach(d, func() { t.setSessions(s, append(s.sessions, d.Uint())) })
	}
}
