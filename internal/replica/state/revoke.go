package state

import (
	"bufio"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/revocations"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func (m *Machine) revoke(s rules.Step, payload []byte) error {
	defer m.publishRevocations()
	return runMessage(m, s, payload, m.revocations.Revoke)
}

func (m *Machine) publishRevocations() {
	m.lastRevocation.Store(m.revocations.Last())
	m.Revoked.Raise()
}

// LastRevocation returns the number of the last revocation, or 0. It takes no lock.
func (m *Machine) LastRevocation() uint64 { return m.lastRevocation.Load() }

// Revocations returns one page of them, whose records must not be changed.
func (m *Machine) Revocations(request *quarryv1.ListRevocationsRequest) *quarryv1.ListRevocationsResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.revocations.Page(request.GetAfter())
}

// RevocationsIn reads them from the start of a snapshot, and leaves the machine as it is.
func (m *Machine) RevocationsIn(snapshot *bufio.Reader) (*revocations.Table, error) {
	t, err := readTables(snapshot, m.Map)
	if err != nil {
		return nil, err
	}
	return t.revocations, nil
}

// RevocationOf returns a name's, which must not be changed, or nil.
func (m *Machine) RevocationOf(name string) *quarryv1.Revocation {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.revocations.Of(name)
}
