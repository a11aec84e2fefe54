package state

import "quarry.example/quarry/server/internal/replica/state/rules"

// Version is a cluster version.
type Version = rules.Version

// The versions.
const (
	Version1 = rules.Version1
	Version2 = rules.Version2
	Version3 = rules.Version3
	Version4 = rules.Version4
	Version5 = rules.Version5
	Version6 = rules.Version6
	Version7 = rules.Version7
	Version8 = rules.Version8
	Version9 = rules.Version9

	LastLegacy = rules.LastLegacy
	OldestLive = rules.OldestLive
	Newest     = rules.Newest
)

// Version returns the cluster version in force. It takes no lock.
func (m *Machine) Version() Version { return max(Version(m.publishedVersion.Load()), Version1) }

// Blank says that the cluster has applied no command yet, and so has no version of its own.
func (m *Machine) Blank() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.version == Version1 && m.feeds.Swept == 0
}

// IDsToShare returns the payload of the AdoptIDs command that the leader is to propose, or nil. It fits in room bytes.
func (m *Machine) IDsToShare(room int, nowMillis int64) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.counters.IDsToShare(room, nowMillis)
}

func (m *Machine) adoptIDs(s rules.Step, payload []byte) error {
	m.counters.DateAdoption(s.Now)
	m.counters.AdoptIDs(payload, m.Map)
	return nil
}

// reaches says whether entering next puts a version's rules in force for the first time.
func (m *Machine) reaches(version, next Version) bool { return m.version < version && version <= next }

// prepareForVersion comes before the log's first entry of a version.
func (m *Machine) prepareForVersion(version Version, position uint64) {
	if !m.reaches(Version8, version) {
		return
	}
	// A cluster that comes from version 5 takes this step by AdoptIDs.
	if m.legacy == nil {
		m.mu.Lock()
		m.counters.PassLostIDs(m.stamp)
		m.mu.Unlock()
	}
	// Replicas of version 7 gave watchers a backup's regions as routes, and did not count the report that confirms one as a
	// change. Only a restore or a forced recovery leaves such regions, so other clusters' watchers go on.
	if m.feeds.RestoredAt != 0 || m.counters.Recovery != 0 {
		m.Map.ForgetChangesBefore(position)
	}
}

// enterVersion puts a later version in force, between two entries.
func (m *Machine) enterVersion(version Version) {
	if version == m.version {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version <= LastLegacy {
		m.leaveLegacy(version)
	}
	if m.reaches(Version8, version) {
		m.feeds.EnterVersion8(m.version)
	}
	if m.reaches(Version9, version) {
		m.feeds.ForgetLostPoint()
		m.feeds.EnterVersion9()
	}
	m.surveys.EnterVersion()
	m.orders.Enter(version)
	m.version, m.handlings = version, commandsOf(version)
	m.publishedVersion.Store(uint32(version))
}
