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

// openLineage allows for whatever the forced recovery has lost. Unlike after a restore, clients go on running.
func (m *Machine) openLineage(s step, payload []byte) error {
	d := wire.Decode(payload)
	m.recovery = d.Uint()
	// Feed servers and stores may know later layouts, orders and roll calls by the next numbers. None rises as fast as the clock.
	millis := uint64(max(s.now-EpochMillis, 0))
	m.feeds.shards.generation = max(m.feeds.shards.generation+1, millis)
	m.orders.lastID = max(m.orders.lastID, 1000*millis)
	lead := int64(d.Uint())
	m.allowForLoss(m.safeFloors(Floors{}, floorLead, s.now+lead), s.now)
	// Ranks count positions from here. No log grows as fast as this clock, so they are above all that were lost.
	m.opened = max(s.rank, uint64(timestampAt(s.now+lead)))
	return nil
}

// skipAhead is what stood for openLineage before version 5.
func (m *Machine) skipAhead(s step, payload []byte) error {
	d := wire.Decode(payload)
	if term := d.Uint(); term > m.recovery {
		m.raise(m.safeFloors(Floors{}, ClockMargin, s.now), s.now)
		m.recovery = term
		if s.version >= Version3 {
			m.feeds.restoredAt, m.feeds.lostPoint = m.lastTimestamp, 0
		}
	}
	return nil
}

// Recovery names the last forced recovery that the state has allowed for, or is 0. Names have no order.
func (m *Machine) Recovery() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.recovery
}
