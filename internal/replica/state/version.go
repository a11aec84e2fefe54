package state

import (
	"fmt"
	"math"
)

// Version is a cluster version: the commands and rules that every replica applies the log with.
//
// The leader writes into each entry the newest version that every member's binary knows, and the
// version in force is the highest in the log so far. So all replicas change rules at one position,
// and an old log is replayed under the rules that it was written for.
type Version uint8

// The versions. Each is also the format of the entries and snapshots written under it.
const (
	Version1 Version = 1
	Version2 Version = 2
	Version3 Version = 3
	Version4 Version = 4
	Version5 Version = 5
	// Newest is the last version that this binary knows.
	Newest = Version5
)

func (v Version) check() error {
	if v < Version1 || v > Newest {
		return fmt.Errorf("it has format %d, and this version of Quarry reads formats %d to %d", v, Version1, Newest)
	}
	return nil
}

// Version returns the cluster version in force. It takes no lock.
func (m *Machine) Version() Version { return max(Version(m.publishedVersion.Load()), Version1) }

// enterVersion puts a version in force, between two entries.
func (m *Machine) enterVersion(version Version) {
	if version == m.version {
		return
	}
	if m.version < Version2 {
		m.noteIDsInMap()
	}
	if m.version == Version2 {
		m.freeFutureIDs()
	}
	if m.version < Version5 && version >= Version5 {
		m.doubtEarlierVersions()
	}
	m.version = version
	m.publishedVersion.Store(uint32(version))
}

// doubtEarlierVersions allows for the resets, restores and forced recoveries after which no store was asked what it holds.
func (m *Machine) doubtEarlierVersions() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.feeds.restoredAt != 0 {
		m.doubt()
	} else if len(m.stores.sorted) > 0 {
		m.forget()
	}
}

// freeFutureIDs tells the map which IDs the counter has yet to hand out. Version 2 may have counted
// them among those that have left the map.
func (m *Machine) freeFutureIDs() {
	used := m.lastID
	m.reported.from(0, func(first, last uint64) bool {
		if first-1 > used {
			m.Map.MarkUnused(used+1, first-1)
		}
		used = max(used, last)
		return true
	})
	if used < math.MaxUint64 {
		m.Map.MarkUnused(used+1, math.MaxUint64)
	}
}
