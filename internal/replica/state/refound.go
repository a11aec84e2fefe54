package state

import (
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// Floors are a region ID and a timestamp above which a cluster hands out new ones.
type Floors = counters.Floors

// What a restore assumes of clocks.
const (
	ClockMargin = counters.ClockMargin
	EpochMillis = counters.EpochMillis
)

// Issued returns the highest region ID and timestamp that this state knows to have been handed out.
func (m *Machine) Issued() Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Floors{ID: m.counters.LastID, Timestamp: m.counters.LastTimestamp}
}

// LastClock returns the latest reading of a leader's clock that the state has seen.
func (m *Machine) LastClock() time.Time {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return time.UnixMilli(max(m.feeds.Swept, m.counters.LastClock()))
}

// SafeFloors returns floors of at least least, and above all that can have been handed out until now
// by any cluster that went on from this state. That includes one founded on an earlier result.
func (m *Machine) SafeFloors(least Floors, now time.Time) Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.counters.SafeFloors(least, counters.FloorLead, now.UnixMilli())
}

// Refound readies the state to found a new cluster, which hands out only IDs and timestamps above
// floors. It is not replicated, and the cluster will need the newest version, which keeps the rates.
func (m *Machine) Refound(floors Floors, now time.Time) {
	m.enterVersion(Newest)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counters.Refound(floors, now.UnixMilli(), m.feeds.Uptime)
	m.counters.Recovery = 0
	m.feeds.NoteLoss(m.counters.LastTimestamp)
	m.stores.Refound()
}

// Descend notes, before Refound, which cluster the state was rescued from. It is not replicated.
func (m *Machine) Descend(cluster uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ancestors = append(m.ancestors, cluster)
}

func (t *tables) saveAncestors() []byte { return wire.AppendUints(nil, t.ancestors...) }

func (t *tables) loadAncestors(d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		t.ancestors = append(t.ancestors, d.Uint())
	}
}
