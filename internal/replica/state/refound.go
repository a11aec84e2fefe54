package state

import (
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// Floors are a region ID and a timestamp above which a cluster hands out new ones.
type Floors = counters.Floors

// EpochMillis is the start of 2020. A clock before it is wrong.
const EpochMillis = counters.EpochMillis

// Founding is what the operator has said of a restore.
type Founding = stores.Founding

// Issued returns the highest region ID and timestamp that this state knows to have been handed out.
func (m *Machine) Issued() Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Floors{ID: m.counters.LastID, Timestamp: m.counters.LastTimestamp}
}

// SafeFloors returns floors of at least least, and above all that can have been handed out until now
// by any cluster that went on from this state. That includes one founded on an earlier result.
func (m *Machine) SafeFloors(least Floors, now time.Time) Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.counters.SafeFloors(least, counters.FloorLead, now.UnixMilli())
}

// Refound readies the state to found a new cluster, which starts closed and hands out only IDs and timestamps above
// floors. It is not replicated, and the cluster will need the newest version.
func (m *Machine) Refound(floors Floors, how Founding, now time.Time) {
	m.enterVersion(Newest)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counters.AdoptIDs(m.counters.UnsharedIDs(), m.Map)
	m.counters.Refound(floors, now.UnixMilli(), m.feeds.Uptime)
	m.counters.Recovery = 0
	m.registry.NoteKin(stores.Kin{Replicas: m.rescuedFrom})
	m.registry.Refound(how)
	m.surveys.Refound()
	m.feeds.ForgetServers()
	m.feeds.NoteRestore()
	m.feeds.NoteLoss(m.counters.LastTimestamp)
	// Stores may know later orders by the next numbers. No cluster has given out one for each microsecond.
	unused := uint64(max(m.counters.LastTimestamp.Time().UnixMilli()-EpochMillis, 0)) * 1000
	m.orders.LastID, m.orders.EndCount = max(m.orders.LastID, unused), max(m.orders.EndCount, unused)
	m.planning.Refound(unused)
	for _, o := range m.orders.Pending() {
		m.orders.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the cluster was restored: the step may have happened")
	}
	m.Map.Unconfirm()
	m.publishClosure()
}

// closed says whether the cluster has yet to open after a restore.
func (t *tables) closed() bool { return t.registry.Closed() }

// publishClosure follows whatever may have changed the tables.
func (m *Machine) publishClosure() {
	if hides := m.closed() && m.registry.HasClaims(); hides != m.hidesMap.Load() {
		m.hidesMap.Store(hides)
	}
}

// CheckRoutes refuses any use of the map while its routes are only a backup's, and the stores have yet to say who owns
// what. It takes no lock.
func (m *Machine) CheckRoutes() error {
	if m.hidesMap.Load() {
		return refusal.ErrClosed
	}
	return nil
}

// Closure returns what a closed cluster waits for, or nil.
func (m *Machine) Closure() *quarryv1.Closure {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.registry.Closure()
}

// Roll returns what a store of this cluster is to keep, or nil. The state does not know its cluster's ID.
func (m *Machine) Roll(cluster, store uint64) *quarryv1.Roll {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.version <= LastLegacy || m.closed() {
		return nil
	}
	roll := m.registry.Roll(store)
	roll.Clusters = append(slices.Clone(m.ancestors), cluster)
	return roll
}

// Ancestors returns the IDs of the clusters that this one was restored from. They never change.
func (m *Machine) Ancestors() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.ancestors
}

// Kin returns the IDs of the ancestors, and of the other clusters that are known to come from them.
func (m *Machine) Kin() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.kin()
}

// Predecessors is what a restored cluster knows of the clusters that must not run beside it.
type Predecessors struct {
	stores.Kin
	// Unrelated are those of the addresses at which the operator has said that some other server listens.
	Unrelated []string
	// Strays says that a store which has been left out may still be serving in one of them.
	Strays bool
}

// Predecessors is empty unless the cluster has been restored.
func (m *Machine) Predecessors() Predecessors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Predecessors{stores.Kin{Clusters: m.kin(), Replicas: m.registry.Kin().Replicas}, m.registry.Unrelated(), m.registry.MayHaveStrays()}
}

// OpensByItself says that the cluster is closed, and needs no further word from the operator to open.
func (m *Machine) OpensByItself() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.registry.OpensByItself()
}

func (m *Machine) noteSighting(rules.Step, []byte) error {
	m.registry.NoteSighting()
	return nil
}

func onSearch(note func(*stores.Table, uint64)) handler {
	return func(m *Machine, _ rules.Step, payload []byte) error {
		d := wire.Decode(payload)
		note(m.registry, d.Uint())
		return nil
	}
}

// IsLate says that a cluster without claims has opened before this store came from an earlier one.
func (m *Machine) IsLate(store uint64, folder *quarryv1.Folder) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.registry.IsLate(store, folder)
}

func (t *tables) kin() []uint64 {
	return slices.Concat(t.ancestors, t.registry.Kin().Clusters)
}

// setRetention takes no word on discarded history while feeds expire for another reason.
func (m *Machine) setRetention(s rules.Step, request *quarryv1.SetRetentionRequest) (*quarryv1.SetRetentionResponse, error) {
	if request.GetLostPoint() != 0 && m.registry.FeedsExpiredUntil() >= max(m.feeds.RestoredAt, m.feeds.Retention+1) {
		return nil, refusal.Invalid.Because("no feed can go on from before the restore, since the stores were not named with --keep-feeds")
	}
	return m.feeds.SetRetention(s, request)
}

// Descend notes, before Refound, which cluster the state was rescued from, and where that ran. It is not replicated.
func (m *Machine) Descend(cluster uint64, replicas []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ancestors, m.rescuedFrom = append(m.ancestors, cluster), replicas
}

func (t *tables) ancestrySections() []rules.Section {
	return []rules.Section{{Number: 81, Save: t.saveAncestors, Load: t.loadAncestors}}
}

func (t *tables) saveAncestors() []byte { return wire.AppendUints(nil, t.ancestors...) }

func (t *tables) loadAncestors(d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		t.ancestors = append(t.ancestors, d.Uint())
	}
}
