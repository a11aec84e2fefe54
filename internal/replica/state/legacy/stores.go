package legacy

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Limits on the store table.
const (
	MaxStores = 1 << 16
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
	return nil, refusal.NotFound.If(rules.UnknownStore(id))
}

// hear notes that a store has reported, and says whether it exists.
func (t *storeTable) hear(at rules.Step, id uint64) bool {
	s := t.byID[id]
	if s != nil {
		s.heard.Store(at.Now)
		if until := t.uptime + storeLease; at.Version >= rules.Version2 && s.leasedUntil.Load() != until {
			s.leasedUntil.Store(until)
		}
	}
	return s != nil && !s.record.GetRemoved()
}

// Register takes a registration.
func (old *Table) Register(s rules.Step, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	response := &quarryv1.RegisterStoreResponse{SessionKept: true}
	if s.Version < rules.Version3 {
		return response, old.stores.register(s, request)
	}
	if request.GetConfirm() {
		return response, old.stores.confirm(s, request.GetStore(), request.GetSession())
	}
	used := counters.Floors{ID: request.GetHighestRegionId(), Timestamp: region.Timestamp(request.GetHighestTimestamp())}
	if s.Version >= rules.Version5 && request.GetResume() {
		return response, old.resumeStore(s, request, used)
	}
	if s.Version >= rules.Version5 {
		response.Rank = s.Rank
		return response, old.claimAtRank(s, request, used, response.GetRank())
	}
	if s.Version >= rules.Version4 {
		return response, old.claimStore(s, request, used)
	}
	if err := old.counters.CheckUsed(used, counters.TimestampAt(s.Now+counters.MaxStoreLead.Milliseconds()), s.Now); err != nil {
		return nil, err
	}
	if err := old.stores.register(s, request); err != nil {
		return nil, err
	}
	old.counters.Pass(used)
	return response, nil
}

func (old *Table) claimStore(s rules.Step, request *quarryv1.RegisterStoreRequest, used counters.Floors) error {
	id := request.GetStore().GetId()
	forgotten, err := old.forgotten(old.stores.byID[id], used, s.Now)
	if err != nil {
		return err
	}
	process, err := old.stores.claim(s, request)
	if process && used.Timestamp != 0 {
		old.stores.byID[id].boundsKnown = true
	}
	if process {
		old.counters.Pass(forgotten)
	}
	return err
}

func (t *storeTable) checkRecord(version rules.Version, record *quarryv1.Store) error {
	if err := validateStore(version, record); err != nil {
		return err
	}
	if version >= rules.Version5 {
		if err := t.checkRoomForLabels(record); err != nil {
			return err
		}
	}
	return t.checkRoomFor(record.GetId())
}

func (t *storeTable) checkRoomFor(id uint64) error {
	if t.byID[id] == nil && len(t.sorted) == MaxStores {
		return refusal.Invalid.Because("the cluster already has its limit of %d stores", MaxStores)
	}
	return nil
}

// register is for the versions before 4.
func (t *storeTable) register(s rules.Step, request *quarryv1.RegisterStoreRequest) error {
	record, session := request.GetStore(), request.GetSession()
	if err := t.checkRecord(s.Version, record); err != nil {
		return err
	}
	old := t.byID[record.GetId()]
	moved := old != nil && old.record.GetAddress() != record.GetAddress()
	// A process that was replaced must not take the store back from a live successor.
	_, replaced := t.fenced[session]
	if moved && s.Version >= rules.Version2 || old != nil && replaced && s.Version >= rules.Version3 {
		if err := t.checkSilent(old, session); err != nil {
			return err
		}
	}
	changed := old == nil || moved || !maps.Equal(old.record.GetLabels(), record.GetLabels())
	// Watches are told of a new process at the same address too, so that feed servers leave the old one.
	newcomer := s.Version >= rules.Version3 && old != nil && session != 0 && !slices.Contains(old.sessions, session)
	if changed || newcomer {
		t.put(&quarryv1.Store{Id: record.GetId(), Address: record.GetAddress(), Labels: record.GetLabels(), Position: s.Position})
	}
	registered := t.byID[record.GetId()]
	registered.heard.Store(s.Now)
	// A tool gives other labels than the store's own, and may give them again.
	restarted := newcomer && !changed && len(old.sessions) == 1
	if s.Version >= rules.Version2 {
		t.bind(s.Version, registered, session, moved || restarted)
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
	t.removed += int(rules.Bit(record.GetRemoved())) - int(rules.Bit(s.record.GetRemoved()))
	s.record, t.changed = record, max(t.changed, record.GetPosition())
	s.labelBytes = labelBytes(record)
	s.heard.Store(record.GetHeardMillis())
}

// amend replaces a store's record by a changed copy, of which watches are told.
func (t *storeTable) amend(at rules.Step, s *store, change func(*quarryv1.Store)) {
	record := s.current().describe()
	record.Position = at.Position
	change(record)
	t.put(record)
}

func validateStore(version rules.Version, record *quarryv1.Store) error {
	if record.GetId() == 0 {
		return refusal.Invalid.Because("store ID 0 is not allowed")
	}
	return cmp.Or(rules.ValidateLabels(record.GetLabels()), rules.ValidateAddress(version, record.GetAddress()))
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

// Page returns, in order, up to limit of the stores whose ID is above afterID and whose record changed after
// the position changedAfter, and whether there are more.
func (old *Table) Page(afterID, changedAfter uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool) {
	// A watch hears of every removal.
	listsRemoved := changedAfter != 0 || withRemoved
	if old.stores.changed <= changedAfter {
		return nil, false
	}
	sorted := old.stores.sorted
	for _, s := range sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].record.GetId() > afterID }):] {
		if s.record.GetPosition() <= changedAfter || s.record.GetRemoved() && !listsRemoved {
			continue
		}
		if len(page) == limit {
			return page, true
		}
		record := old.list(s)
		if withRemoved {
			record.Kept, record.Displaced, record.ForgottenAt = s.roll.kept, old.listDisplaced(s), old.roll.forgot
			record.LostAt, record.Restored, record.RestoredAt = s.lostAt(), old.roll.missingFrom != 0, unusedAfter(old.feeds.RestoredAt)
		}
		page = append(page, record)
	}
	return page, false
}

// Count returns how many stores are registered.
func (old *Table) Count() int {
	return len(old.stores.sorted) - old.stores.removed
}

// checkRoomForLabels lets a store keep what it has, even in a table that is past the limit.
func (t *storeTable) checkRoomForLabels(record *quarryv1.Store) error {
	own, size := t.byID[record.GetId()], labelBytes(record)
	if own != nil && size <= own.labelBytes {
		return nil
	}
	return rules.CheckBulk("the store's labels", size, func(yield func(int) bool) {
		for _, s := range t.sorted {
			if s != own && !yield(s.labelBytes) {
				return
			}
		}
	})
}

func labelBytes(record *quarryv1.Store) (bytes int) {
	for name, value := range record.GetLabels() {
		bytes += len(name) + len(value)
	}
	return bytes
}
