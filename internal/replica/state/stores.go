package state

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// Limits on the store table.
const (
	maxStores    = 1 << 16
	maxLabels    = 32
	maxTextBytes = 256 // an address, a name, or either half of a label
)

type storeTable struct {
	byID   map[uint64]*store
	sorted []*store
	// removed counts those of them that have been removed.
	removed int
	// changed is the last position at which any store's address, labels or process changed.
	changed uint64
	sessionTable
}

type store struct {
	// record is replaced, never changed, so that readers and snapshots can share it.
	record *quarryv1.Store
	// labelBytes is the size of record's labels.
	labelBytes int
	heard      atomic.Int64
	// leasedUntil is the uptime until which its last report shows it to be live.
	leasedUntil atomic.Int64
	// sessions have registered it at its present address, oldest first. Only setOwner changes them.
	sessions []uint64
	owner    ownership
	// labelled is the rank at which a tool last set its labels, from version 5 on.
	labelled uint64
	// edited has the tools' changes to them. It is replaced, and never changed.
	edited []labelEdit
	// tools are the sessions that registered it as a tool would, each with the signs of that.
	tools map[uint64]toolSigns
	// boundsKnown says that the counters are past all that the store has used. A restore clears it.
	boundsKnown bool
	status      storeStatus
	roll        attendance
	displaced   displacement
}

func newStoreTable() storeTable {
	return storeTable{byID: map[uint64]*store{}, sessionTable: sessionTable{
		leases: map[uint64]int64{}, fenced: map[uint64]uint64{}, bound: map[uint64]int{}, claims: map[uint64]int{},
	}}
}

// exists says whether a store has been registered, and not removed.
func (t *storeTable) exists(id uint64) bool {
	return t.byID[id] != nil && !t.byID[id].record.GetRemoved()
}

func (t *storeTable) find(id uint64) (*store, error) {
	if t.exists(id) {
		return t.byID[id], nil
	}
	return nil, refusal.NotFound.If(unknownStore(id))
}

// hear notes that a store has reported, and says whether it exists.
func (t *storeTable) hear(at step, id uint64) bool {
	s := t.byID[id]
	if s != nil {
		s.heard.Store(at.now)
		if until := t.uptime + storeLease; at.version >= Version2 && s.leasedUntil.Load() != until {
			s.leasedUntil.Store(until)
		}
	}
	return s != nil && !s.record.GetRemoved()
}

func (m *Machine) registerStore(s step, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	response := &quarryv1.RegisterStoreResponse{SessionKept: s.version >= Version2}
	if s.version < Version3 {
		return response, m.stores.register(s, request)
	}
	if request.GetConfirm() {
		return response, m.stores.confirm(s, request.GetStore(), request.GetSession())
	}
	used := Floors{request.GetHighestRegionId(), region.Timestamp(request.GetHighestTimestamp())}
	if s.version >= Version5 && request.GetResume() {
		return response, m.resumeStore(s, request, used)
	}
	if s.version >= Version5 {
		response.Rank = s.rank
		return response, m.claimAtRank(s, request, used, response.GetRank())
	}
	if s.version >= Version4 {
		return response, m.claimStore(s, request, used)
	}
	if err := m.checkUsed(used, timestampAt(s.now+maxStoreLead.Milliseconds()), s.now); err != nil {
		return nil, err
	}
	if err := m.stores.register(s, request); err != nil {
		return nil, err
	}
	m.pass(used)
	return response, nil
}

func (m *Machine) claimStore(s step, request *quarryv1.RegisterStoreRequest, used Floors) error {
	id := request.GetStore().GetId()
	forgotten, err := m.forgotten(m.stores.byID[id], used, s.now)
	if err != nil {
		return err
	}
	process, err := m.stores.claim(s, request)
	if process && used.Timestamp != 0 {
		m.stores.byID[id].boundsKnown = true
	}
	if process {
		m.pass(forgotten)
	}
	return err
}

func (t *storeTable) checkRecord(version Version, record *quarryv1.Store) error {
	if err := validateStore(version, record); err != nil {
		return err
	}
	if version >= Version5 {
		if err := t.checkRoomForLabels(record); err != nil {
			return err
		}
	}
	return t.checkRoomFor(record.GetId())
}

func (t *storeTable) checkRoomFor(id uint64) error {
	if t.byID[id] == nil && len(t.sorted) == maxStores {
		return refusal.Invalid.Because("the cluster already has its limit of %d stores", maxStores)
	}
	return nil
}

// register is for the versions before 4.
func (t *storeTable) register(s step, request *quarryv1.RegisterStoreRequest) error {
	record, session := request.GetStore(), request.GetSession()
	if err := t.checkRecord(s.version, record); err != nil {
		return err
	}
	old := t.byID[record.GetId()]
	moved := old != nil && old.record.GetAddress() != record.GetAddress()
	// A process that was replaced must not take the store back from a live successor.
	_, replaced := t.fenced[session]
	if moved && s.version >= Version2 || old != nil && replaced && s.version >= Version3 {
		if err := t.checkSilent(old, session); err != nil {
			return err
		}
	}
	changed := old == nil || moved || !maps.Equal(old.record.GetLabels(), record.GetLabels())
	// Watches are told of a new process at the same address too, so that feed servers leave the old one.
	newcomer := s.version >= Version3 && old != nil && session != 0 && !slices.Contains(old.sessions, session)
	if changed || newcomer {
		t.put(&quarryv1.Store{Id: record.GetId(), Address: record.GetAddress(), Labels: record.GetLabels(), Position: s.position})
	}
	registered := t.byID[record.GetId()]
	registered.heard.Store(s.now)
	// A tool gives other labels than the store's own, and may give them again.
	restarted := newcomer && !changed && len(old.sessions) == 1
	if s.version >= Version2 {
		t.bind(s.version, registered, session, moved || restarted)
	}
	return nil
}

func (t *storeTable) put(record *quarryv1.Store) {
	s := t.byID[record.GetId()]
	if s == nil {
		s = new(store)
		t.byID[record.GetId()] = s
		at, _ := slices.BinarySearchFunc(t.sorted, record.GetId(), func(s *store, id uint64) int { return cmp.Compare(s.record.GetId(), id) })
		t.sorted = slices.Insert(t.sorted, at, s)
	}
	t.removed += int(bit(record.GetRemoved())) - int(bit(s.record.GetRemoved()))
	s.record, t.changed = record, max(t.changed, record.GetPosition())
	s.labelBytes = labelBytes(record)
	s.heard.Store(record.GetHeardMillis())
}

// amend replaces a store's record by a changed copy, of which watches are told.
func (t *storeTable) amend(at step, s *store, change func(*quarryv1.Store)) {
	record := s.current().describe()
	record.Position = at.position
	change(record)
	t.put(record)
}

func validateStore(version Version, record *quarryv1.Store) error {
	if record.GetId() == 0 {
		return refusal.Invalid.Because("store ID 0 is not allowed")
	}
	return cmp.Or(validateLabels(record.GetLabels()), validateAddress(version, record.GetAddress()))
}

func validateLabels(labels map[string]string) error {
	if len(labels) > maxLabels {
		return refusal.Invalid.Because("%d labels are past the limit of %d", len(labels), maxLabels)
	}
	for name, value := range labels {
		if name == "" || len(name) > maxTextBytes || len(value) > maxTextBytes {
			return refusal.Invalid.Because("a label has a name of 1 to %d bytes and a value of at most as many", maxTextBytes)
		}
	}
	return nil
}

func validateAddress(version Version, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || len(address) > maxTextBytes {
		return refusal.Invalid.Because("the address %.64q is not a host:port of at most %d bytes", address, maxTextBytes)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if version >= Version2 && (err != nil || number == 0 || strings.ContainsAny(host, " \t\r\n/")) {
		return refusal.Invalid.Because("the address %.64q needs a host name or IP address, and a port from 1 to 65535", address)
	}
	return nil
}

// heardStore is a store at one moment. Taking it allocates nothing.
type heardStore struct {
	record *quarryv1.Store
	heard  int64
}

func (s *store) current() heardStore { return heardStore{s.record, s.heard.Load()} }

// describe returns a record of its own, whose labels are shared.
func (s heardStore) describe() *quarryv1.Store {
	r := s.record
	return &quarryv1.Store{
		Id: r.GetId(), Address: r.GetAddress(), Labels: r.GetLabels(), Position: r.GetPosition(), HeardMillis: s.heard,
		InheritsExpiry: r.GetInheritsExpiry(), Draining: r.GetDraining(), Removed: r.GetRemoved(),
	}
}

// Stores returns, in order, up to limit of the stores whose ID is above afterID and whose record
// changed after the position changedAfter, and whether there are more. At position 0 it leaves out those that have been removed.
func (m *Machine) Stores(afterID, changedAfter uint64, limit int) (page []*quarryv1.Store, more bool) {
	return m.pageOfStores(afterID, changedAfter, false, limit)
}

// ListStores is Stores for every record, whenever it changed.
func (m *Machine) ListStores(afterID uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool) {
	return m.pageOfStores(afterID, 0, withRemoved, limit)
}

func (m *Machine) pageOfStores(afterID, changedAfter uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	// A watch hears of every removal. Nodes act on one in the whole list, so there it waits for the roll call,
	// which says whether the map is whole.
	listsRemoved := changedAfter != 0 || withRemoved && m.version >= Version5
	if m.stores.changed <= changedAfter {
		return nil, false
	}
	sorted := m.stores.sorted
	for _, s := range sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].record.GetId() > afterID }):] {
		if s.record.GetPosition() <= changedAfter || s.record.GetRemoved() && !listsRemoved {
			continue
		}
		if len(page) == limit {
			return page, true
		}
		record := m.list(s)
		if withRemoved {
			record.Kept, record.Displaced, record.ForgottenAt = s.roll.kept, m.listDisplaced(s), m.roll.forgot
			record.LostAt, record.Restored, record.RestoredAt = s.lostAt(), m.roll.missingFrom != 0, unusedAfter(m.feeds.restoredAt)
		}
		page = append(page, record)
	}
	return page, false
}

// StoreCount returns how many stores are registered.
func (m *Machine) StoreCount() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.stores.sorted) - m.stores.removed
}
