package legacy

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A forced recovery may lose a store's registration, and the numbers that it was given, while its process
// runs on. So answers with timestamps name the last one, and a client that sees a new one resumes: it registers
// its stores again, with its bounds.

// ErrUnknownSession refuses timestamps to a session that must first resume. Clients of that release know it by its cause.
var ErrUnknownSession = refusal.Fenced.Because("this process owns no store, perhaps since a forced recovery lost its registration, so it must stop writing")

// ranks has, by store and then by session, the rank of the last registration of each session that the store lists.
type ranks map[uint64]map[uint64]uint64

// claimAtRank is claimStore from version 5 on.
func (old *Table) claimAtRank(at rules.Step, request *quarryv1.RegisterStoreRequest, used counters.Floors, rank uint64) error {
	if err := old.claimStore(at, request, used); err != nil {
		return err
	}
	id, kept := request.GetStore().GetId(), map[uint64]uint64{}
	for _, session := range old.stores.byID[id].sessions {
		if kept[session] = old.ranks[id][session]; session == request.GetSession() {
			kept[session] = rank
		}
	}
	old.ranks[id] = kept
	return nil
}

// checkKnown refuses timestamps to a session whose registration may be lost, since nothing could fence it.
func (old *Table) checkKnown(s rules.Step, payload []byte) error {
	if s.Version < rules.Version5 || old.counters.Recovery == 0 {
		return nil
	}
	d := wire.Decode(payload)
	_, session := d.Uint(), d.Uint()
	if _, fenced := old.stores.fenced[session]; session != 0 && !fenced && old.stores.bound[session] == 0 {
		return ErrUnknownSession
	}
	return nil
}

// resumeStore changes nothing but the counters, if the state still has the registration.
func (old *Table) resumeStore(at rules.Step, request *quarryv1.RegisterStoreRequest, used counters.Floors) error {
	t, id, session := &old.stores, request.GetStore().GetId(), request.GetSession()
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
	case old.ranks[id][session] > old.opened && slices.Contains(s.sessions, session):
		return nil // It has registered since, and the slack in its bounds must not count twice.
	case slices.Contains(s.sessions, session) && request.GetRank() <= old.ranks[id][session]:
		// The timestamp by which it learnt of the recovery may have marked its bounds as known.
		forgotten, err := old.forgotten(nil, used, at.Now)
		if err == nil {
			old.counters.Pass(forgotten)
			s.boundsKnown = s.boundsKnown || used.Timestamp != 0
		}
		return err
	case slices.ContainsFunc(s.sessions, func(other uint64) bool { return other != session && rank <= old.ranks[id][other] }):
		t.fence(at.Version, session, id)
		return errReplaced(id)
	case s.labelled > rank:
		// An operator has set these since the registration.
		labels, edited := s.applyEdits(request.GetStore().GetLabels(), rank), s.edited
		if err := old.claimAtRank(at, request, used, rank); err != nil {
			return err
		}
		t.setLabels(at, s, labels)
		s.edited = edited
		return nil
	}
	return old.claimAtRank(at, request, used, rank)
}

func (old *Table) saveRanks() []byte {
	buf := wire.AppendUints(nil, old.opened)
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, s.labelled)
		for _, session := range s.sessions {
			buf = wire.AppendUints(buf, old.ranks[s.record.GetId()][session])
		}
	}
	return old.feeds.AppendRanks(buf)
}

func (old *Table) loadRanks(d *wire.Decoder) {
	old.opened = d.Uint()
	for _, s := range old.stores.sorted {
		s.labelled = d.Uint()
		kept := map[uint64]uint64{}
		for _, session := range s.sessions {
			kept[session] = d.Uint()
		}
		old.ranks[s.record.GetId()] = kept
	}
	old.feeds.LoadRanks(d)
}
