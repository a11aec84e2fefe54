package state

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// A forced recovery may lose a store's registration, and the numbers that it was given, while its process
// runs on. So answers with timestamps name the last one, and a client that sees a new one resumes: it registers
// its stores again, with its bounds.

// ranks has, by store and then by session, the rank of the last registration of each session that the store lists.
type ranks map[uint64]map[uint64]uint64

// claimAtRank is claimStore from version 5 on.
func (m *Machine) claimAtRank(at step, request *quarryv1.RegisterStoreRequest, used Floors, rank uint64) error {
	if err := m.claimStore(at, request, used); err != nil {
		return err
	}
	id, kept := request.GetStore().GetId(), map[uint64]uint64{}
	for _, session := range m.stores.byID[id].sessions {
		if kept[session] = m.ranks[id][session]; session == request.GetSession() {
			kept[session] = rank
		}
	}
	m.ranks[id] = kept
	return nil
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
	// One from before version 5 has no rank, and is later only than others from then.
	s, rank := t.byID[id], max(request.GetRank(), 1)
	switch lost, fenced := t.fenced[session]; {
	case session == 0:
		return refusal.Invalid.Because("only a session can resume")
	case fenced:
		return errReplaced(lost)
	case s == nil:
	case s.record.GetRemoved() && t.bound[session] > 0:
		return nil // The process goes on with its other stores.
	case m.ranks[id][session] > m.opened && slices.Contains(s.sessions, session):
		return nil // It has registered since, and the slack in its bounds must not count twice.
	case slices.Contains(s.sessions, session) && request.GetRank() <= m.ranks[id][session]:
		// The timestamp by which it learnt of the recovery may have marked its bounds as known.
		forgotten, err := m.forgotten(nil, used, at.now)
		if err == nil {
			m.pass(forgotten)
			s.boundsKnown = s.boundsKnown || used.Timestamp != 0
		}
		return err
	case slices.ContainsFunc(s.sessions, func(other uint64) bool { return other != session && rank <= m.ranks[id][other] }):
		t.fence(at.version, session, id)
		return errReplaced(id)
	case s.labelled > rank:
		// An operator has set these since the registration.
		labels, edited := s.applyEdits(request.GetStore().GetLabels(), rank), s.edited
		if err := m.claimAtRank(at, request, used, rank); err != nil {
			return err
		}
		t.setLabels(at, s, labels)
		s.edited = edited
		return nil
	}
	return m.claimAtRank(at, request, used, rank)
}

func saveRanks(all *tables) []byte {
	buf := wire.AppendUints(nil, all.opened)
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, s.labelled)
		for _, session := range s.sessions {
			buf = wire.AppendUints(buf, all.ranks[s.record.GetId()][session])
		}
	}
	for _, s := range all.feeds.subscriptions.Values() {
		buf = wire.AppendUints(buf, all.feeds.leases[s.GetName()].rank)
	}
	return buf
}

func loadRanks(all *tables, d *wire.Decoder) {
	all.opened = d.Uint()
	for _, s := range all.stores.sorted {
		s.labelled = d.Uint()
		kept := map[uint64]uint64{}
		for _, session := range s.sessions {
			kept[session] = d.Uint()
		}
		all.ranks[s.record.GetId()] = kept
	}
	for _, s := range all.feeds.subscriptions.Values() {
		lease := all.feeds.leases[s.GetName()]
		lease.rank = d.Uint()
		all.feeds.leases[s.GetName()] = lease
	}
}
