package state

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// A forced recovery may lose a store's registration, and the numbers that it was given, while its process
// runs on. So a session gets no timestamp after one until it has resumed: registered its stores again, with its bounds.

// incumbents has the first session of each store at the last forced recovery. One that the state has never
// heard of registered later than that, so it may take the store over, unless another has done so since.
type incumbents map[uint64]uint64

func (t *storeTable) incumbents() incumbents {
	found := incumbents{}
	for _, s := range t.sorted {
		if len(s.sessions) > 0 {
			found[s.record.GetId()] = s.sessions[0]
		}
	}
	return found
}

// mustResume judges a request for timestamps. After its session that may name the last recovery
// that the session has resumed in. One that does not cannot be told to resume, so it must stop if it is unknown.
func (m *Machine) mustResume(s step, payload []byte) (bool, error) {
	if s.version < Version5 || m.recovery == 0 {
		return false, nil
	}
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	if d.More() {
		return d.Uint() != m.recovery, nil
	}
	if _, fenced := m.stores.fenced[session]; session != 0 && !fenced && m.stores.bound[session] == 0 {
		return false, refusal.Fenced.Because("this process owns no store, perhaps since a forced recovery lost its registration, so it must stop writing")
	}
	return false, nil
}

// resumeStore changes nothing but the counters, if the state still has the registration.
func (m *Machine) resumeStore(at step, request *quarryv1.RegisterStoreRequest, used Floors) error {
	t, id, session := &m.stores, request.GetStore().GetId(), request.GetSession()
	s := t.byID[id]
	switch lost, fenced := t.fenced[session]; {
	case session == 0:
		return refusal.Invalid.Because("only a session can resume")
	case fenced:
		return errReplaced(lost)
	case s == nil:
	case s.record.GetRemoved() && t.bound[session] > 0:
		return nil // The process goes on with its other stores.
	case slices.Contains(s.sessions, session):
		forgotten, err := m.forgotten(s, used, at.now)
		if err == nil {
			m.pass(forgotten)
			s.boundsKnown = s.boundsKnown || used.Timestamp != 0
		}
		return err
	case len(s.sessions) > 0 && s.sessions[0] != m.incumbents[id]:
		t.fence(at.version, session, id)
		return errReplaced(id)
	}
	return m.claimStore(at, request, used)
}

func saveIncumbents(all *tables) (buf []byte) {
	for _, id := range slices.Sorted(maps.Keys(all.incumbents)) {
		buf = wire.AppendUints(buf, id, all.incumbents[id])
	}
	return buf
}

func loadIncumbents(all *tables, d *wire.Decoder) {
	all.incumbents = incumbents{}
	for d.More() && d.Err() == nil {
		id := d.Uint()
		all.incumbents[id] = d.Uint()
	}
}
