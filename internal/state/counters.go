package state

import (
	"math"
	"time"

	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

// counters are the highest region ID and timestamp that may have been handed out.
type counters struct {
	lastID        uint64
	lastTimestamp region.Timestamp
}

func (m *Machine) allocateIDs(_ step, payload []byte) error {
	return m.allocate(payload, region.MaxIDs, &m.lastID)
}

func (m *Machine) allocateTimestamps(s step, payload []byte) error {
	m.catchUpTimestamps(s.now)
	return m.allocate(payload, region.MaxTimestamps, (*uint64)(&m.lastTimestamp))
}

// catchUpTimestamps keeps timestamps near the clock. They follow it forwards only.
func (m *Machine) catchUpTimestamps(now int64) {
	m.lastTimestamp = max(m.lastTimestamp, m.feeds.retention, region.TimestampAt(time.UnixMilli(now)))
}

func (m *Machine) allocate(payload []byte, most uint64, last *uint64) error {
	d := wire.Decode(payload)
	count := d.Uint()
	if count == 0 || count > most {
		return refusal.Invalid.Because("the count must be from 1 to %d, not %d", most, count)
	}
	if count > math.MaxUint64-*last {
		return refusal.Invalid.Because("fewer than %d numbers are left", count)
	}
	m.replies = wire.AppendUints(m.replies, *last+1)
	*last += count
	return nil
}

// Issued returns the highest region ID and timestamp that may have been handed out.
func (m *Machine) Issued() (id uint64, timestamp region.Timestamp) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.lastID, m.lastTimestamp
}

// RaiseFloors makes every later ID and timestamp exceed the ones given. It is not replicated, so
// it is only for state that is about to found a new cluster.
func (m *Machine) RaiseFloors(id uint64, timestamp region.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastID, m.lastTimestamp = max(m.lastID, id), max(m.lastTimestamp, timestamp)
}
