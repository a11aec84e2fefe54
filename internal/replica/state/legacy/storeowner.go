package legacy

import (
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// From version 4 on, a store's owner is the last session to register it and then take a timestamp.
// Every session before the owner is fenced for good, and feeds follow only a store that has an owner.

// ownership is what is kept of the first of a store's sessions.
type ownership struct {
	// unproven says that it has yet to take a timestamp, so nothing shows that a fence would stop it.
	unproven bool
	// labels is a digest of those that it gave the store, or 0 if they are not known.
	labels uint64
}

func digest(labels map[string]string) uint64 {
	hash := fnv.New64a()
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		_, _ = hash.Write(wire.AppendBytes(wire.AppendBytes(nil, []byte(name)), []byte(labels[name])))
	}
	return binary.BigEndian.Uint64(hash.Sum(nil)) | 1
}

func (s *store) hasOwner() bool { return len(s.sessions) > 0 && !s.owner.unproven }

// claim is register from version 4 on. It reports whether the caller may be the store's process.
func (t *storeTable) claim(at rules.Step, request *quarryv1.RegisterStoreRequest) (process bool, err error) {
	record, session := request.GetStore(), request.GetSession()
	s := t.byID[record.GetId()]
	if err := t.checkClaim(at, request); err != nil {
		return false, err
	}
	moved := s == nil || s.record.GetAddress() != record.GetAddress()
	// A call that changes only labels, or shows other signs of it, may be a tool's, so it fences nobody yet.
	signs := signsOf(at.Version, request)
	relabels := !moved && (signs != 0 || !maps.Equal(s.record.GetLabels(), record.GetLabels()) || s.relabelled(record.GetLabels()))
	lost, fenced := t.fenced[session]
	switch {
	case relabels && (session == 0 || fenced && lost == 0):
		t.setLabels(at, s, record.GetLabels())
		return false, nil
	case fenced:
		return false, errReplaced(lost)
	// A registration that is resumed has waited once, and its process's own reports keep the store live.
	case s != nil && moved && (at.Version < rules.Version5 || !request.GetResume()):
		if err := t.checkSilent(s, session); err != nil {
			return false, err
		}
	case session == 0 && s != nil && len(s.sessions) > 0:
		return false, refusal.Invalid.Because("store %d was registered with a session, and a process without one cannot replace it: give one, or call SetStoreLabels", record.GetId())
	}

	if moved || !slices.Contains(s.sessions, session) && session != 0 ||
		!maps.Equal(s.record.GetLabels(), record.GetLabels()) || s.record.GetInheritsExpiry() != record.GetInheritsExpiry() {
		t.put(&quarryv1.Store{
			Id: record.GetId(), Address: record.GetAddress(), Labels: record.GetLabels(), InheritsExpiry: record.GetInheritsExpiry(), Position: at.Position,
			Draining: s != nil && s.record.GetDraining(),
		})
	}
	s = t.noteRegistration(at, record.GetId(), s == nil)
	first := len(s.sessions) > 0 && s.sessions[0] == session
	if !relabels && !first {
		t.depose(at.Version, s, len(s.sessions), session)
	}
	if !first && (len(s.sessions) == 0 || !relabels) {
		t.setOwner(s, nil, ownership{unproven: true})
		s.status.takesOrders = false
	}
	t.bind(at.Version, s, session, false)
	s.noteTool(session, signs)
	if len(s.sessions) > 0 && s.sessions[0] == session {
		s.owner.labels = digest(record.GetLabels())
	}
	return true, nil
}

// checkClaim refuses a registration that nobody could make, or that comes from a session whose fence has been dropped.
func (t *storeTable) checkClaim(at rules.Step, request *quarryv1.RegisterStoreRequest) error {
	record, session := request.GetStore(), request.GetSession()
	if err := t.checkRecord(at.Version, record); err != nil {
		return err
	}
	if s := t.byID[record.GetId()]; s != nil && s.record.GetRemoved() {
		return errRemoved(record.GetId())
	}
	if _, fenced := t.fenced[session]; !fenced && at.Version >= rules.Version5 && request.GetRegisteredBefore() {
		return t.checkRemembered(session)
	}
	return nil
}

// noteRegistration counts only the first since a report as a sign of life, so that a store which keeps failing to start is down.
func (t *storeTable) noteRegistration(at rules.Step, id uint64, isNew bool) *store {
	s := t.byID[id]
	s.heard.Store(at.Now)
	if isNew || at.Version < rules.Version5 || s.status.registered <= s.leasedUntil.Load()-storeLease {
		s.status.registered = t.uptime
	}
	return s
}

// relabelled says whether labels are not the ones that the store gave itself.
func (s *store) relabelled(labels map[string]string) bool {
	if s.owner.labels == 0 {
		return len(s.sessions) > 1
	}
	return s.owner.labels != digest(labels)
}

// depose fences a store's oldest sessions, but for one. The caller takes them off its list.
func (t *sessionTable) depose(version rules.Version, s *store, count int, spared uint64) {
	for i, session := range s.sessions[:count] {
		switch {
		case session == spared:
		case i == 0 && !s.owner.unproven:
			t.fence(version, session, s.record.GetId())
		default:
			t.fence(version, session, 0)
		}
	}
}

// checkSession refuses a caller that is not a process of the store.
func (t *sessionTable) checkSession(s *store, session uint64) error {
	if lost, fenced := t.fenced[session]; fenced {
		return errReplaced(lost)
	}
	if len(s.sessions) > 0 && !slices.Contains(s.sessions, session) {
		return refusal.Invalid.Because("only the session that registered store %d can report on it", s.record.GetId())
	}
	return nil
}

// prove runs when a session takes a timestamp. It then owns each store that it has registered.
func (t *storeTable) prove(at rules.Step, session uint64) error {
	if err := t.checkRemembered(session); err != nil {
		return err
	}
	for i := 0; t.claims[session] > 0; i++ {
		s := t.sorted[i]
		place := slices.Index(s.sessions, session)
		if place < 0 || place == 0 && !s.owner.unproven {
			continue
		}
		if place > 0 && t.spares(s, session) {
			return refusal.Unavailable.Because("this client has registered store %d, which is live, and a timestamp would stop that: a tool calls SetStoreLabels", s.record.GetId())
		}
		owner := ownership{labels: s.owner.labels}
		if place > 0 {
			owner.labels, s.status.takesOrders = digest(s.record.GetLabels()), false
		}
		t.depose(at.Version, s, place, session)
		t.setOwner(s, s.sessions[place:], owner)
		s.boundsKnown = true
		t.amend(at, s, func(*quarryv1.Store) {})
	}
	return nil
}

// SetLabels replaces a store's labels.
func (old *Table) SetLabels(at rules.Step, request *quarryv1.SetStoreLabelsRequest) (*quarryv1.SetStoreLabelsResponse, error) {
	s, err := old.stores.find(request.GetStore())
	if err == nil {
		err = rules.ValidateLabels(request.GetLabels())
	}
	if err != nil {
		return nil, err
	}
	if at.Version >= rules.Version5 && request.GetCompare() && !maps.Equal(s.record.GetLabels(), request.GetExpected()) {
		return &quarryv1.SetStoreLabelsResponse{Differed: true}, nil
	}
	edited := old.editedAfter(at, s, request.GetChanged())
	if old.stores.setLabels(at, s, request.GetLabels()); at.Version >= rules.Version5 {
		s.edited = edited
	}
	return &quarryv1.SetStoreLabelsResponse{}, nil
}

func (t *storeTable) setLabels(at rules.Step, s *store, labels map[string]string) {
	if at.Version >= rules.Version5 {
		s.labelled, s.edited = at.Rank, []labelEdit{{rank: at.Rank}}
	}
	if !maps.Equal(s.record.GetLabels(), labels) {
		t.amend(at, s, func(record *quarryv1.Store) { record.Labels = labels })
	}
}

// saveOwners writes what version 4 added to each store's sessions.
func (old *Table) saveOwners() (buf []byte) {
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, s.owner.labels, rules.Bit(s.owner.unproven), rules.Bit(s.boundsKnown))
	}
	return buf
}

func (old *Table) loadOwners(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		old.stores.setOwner(s, s.sessions, ownership{labels: d.Uint(), unproven: d.Uint() != 0})
		s.boundsKnown = d.Uint() != 0
	}
}
