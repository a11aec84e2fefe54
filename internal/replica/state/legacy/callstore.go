package legacy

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
