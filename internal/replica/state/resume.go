package state

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// A forced recovery may lose a store's registration, and the numbers that it was given, while its process
// runs on. So answers with timestamps name the last one, and a client that sees a new one resumes: it registers
// its stores again, with its bounds.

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

// checkKnown refuses timestamps to a session whose registration may be lost, since nothing could fence it.
func (m *Machine) checkKnown(s step, payload []byte) error {
	if s.version < Version5 || m.recovery == 0 {
		return nil
	}
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	if _, fenced := m.stores.fenced[session]; session != 0 && !fenced && m.stores.bound[session] == 0 {
		return wire.ErrUnknownSession
	}
	return nil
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
		// The timestamp by which it learnt of the recovery may have marked its bounds as known.
		forgotten, err := m.forgotten(nil, used, at.now)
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
