package state

import "quarry.example/quarry/internal/transport/wire"

// callStore begins a roll call for one store.
func (m *Machine) callStore(_ step, payload []byte) error {
	d := wire.Decode(payload)
	s, err := m.stores.find(d.Uint())
	if err == nil {
		m.orders.lastID++
		s.roll.called = m.orders.lastID
	}
	return err
}

// Attendance is where a store stands in roll calls. Each is named by its number.
type Attendance struct {
	// Answers says that it is up, and answers them itself.
	Answers bool
	// Called is the last that was for this store alone. Accounted is the last to which it named no other copy.
	Called, Answered, Accounted uint64
}

// Attendance is zero for a store that is unknown or removed.
func (m *Machine) Attendance(store uint64) Attendance {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s, err := m.stores.find(store)
	if err != nil {
		return Attendance{}
	}
	return Attendance{s.roll.answers && !m.stores.isDown(s), s.roll.called, s.roll.answered, s.roll.accounted}
}
