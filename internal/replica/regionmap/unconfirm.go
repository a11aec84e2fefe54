package regionmap

// Unconfirm marks every region, between entries, as one that no report has confirmed. Readers wait while it visits them all.
func (m *Map) Unconfirm() {
	m.lock()
	defer m.unlock()
	m.tree.Unconfirm()
}

// TrustedVersion returns the highest version that the map's history accounts for.
func (r *Reader) TrustedVersion() uint64 { return r.m.tree.TrustedVersion() }
