package state

// passLostIDs comes before the first entry of version 8. A cluster that comes from version 5 takes the same step by AdoptIDs.
func (m *Machine) passLostIDs(version Version) {
	if version >= Version8 && (m.version == Version6 || m.version == Version7) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.counters.PassLostIDs(m.stamp)
	}
}
