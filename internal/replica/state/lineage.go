package state

import "quarry.example/quarry/internal/transport/wire"

// Opening returns the first entry of the lineage that a forced recovery begins. Like a restore, it
// raises the cluster version: the consensus node lets no earlier release into a lineage.
// aheadMillis is how far another member's clock has been seen to be ahead of the one given.
func Opening(lineage uint64, nowMillis int64, aheadMillis uint64) []byte {
	entry := AppendCommand(nil, OpenLineage, wire.AppendUints(nil, lineage, aheadMillis))
	Stamp(entry, Version5, nowMillis)
	return entry
}

// Recovery names the last forced recovery that the state has allowed for, or is 0. Names have no order.
func (m *Machine) Recovery() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.counters.Recovery
}
