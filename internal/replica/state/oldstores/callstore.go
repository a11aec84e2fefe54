package oldstores

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// CallStore begins a roll call for one store.
func (old *Table) CallStore(_ rules.Step, payload []byte) error {
	d := wire.Decode(payload)
	s, err := old.stores.find(d.Uint())
	if err == nil {
		old.orders.LastID++
		s.roll.called = old.orders.LastID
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
func (old *Table) Attendance(store uint64) Attendance {
	s, err := old.stores.find(store)
	if err != nil {
		return Attendance{}
	}
	return Attendance{s.roll.answers && !old.stores.isDown(s), s.roll.called, s.roll.answered, s.roll.accounted}
}
