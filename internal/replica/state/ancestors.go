package state

import "quarry.example/quarry/internal/transport/wire"

// Descend notes, before Refound, which cluster the state was rescued from. It is not replicated.
func (m *Machine) Descend(cluster uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ancestors = append(m.ancestors, cluster)
}

func saveAncestors(t *tables) []byte { return wire.AppendUints(nil, t.ancestors...) }

func loadAncestors(t *tables, d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		t.ancestors = append(t.ancestors, d.Uint())
	}
}
