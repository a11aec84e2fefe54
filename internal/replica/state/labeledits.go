package state

import (
	"maps"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
)

// After a forced recovery a tool may change one label of a record that is the predecessor's. Only that change is to outlast the resume.

// editedAfter returns what s.edited is once a tool has changed some labels, or all if it names none. Too many count as all.
func (m *Machine) editedAfter(s *store, changed []string) []string {
	again := s.labelled > m.opened
	if m.opened == 0 || len(changed) == 0 || again && len(s.edited) == 0 {
		return nil
	}
	names := slices.Clone(changed)
	if again {
		names = append(names, s.edited...)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > maxLabels || slices.ContainsFunc(names, func(name string) bool { return len(name) > maxTextBytes }) {
		return nil
	}
	return slices.Clone(names)
}

// applyEdits returns the labels of a registration that is resumed, as tools have changed them since.
func (s *store) applyEdits(registered map[string]string) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, registered)
	for _, name := range s.edited {
		if value, set := s.record.GetLabels()[name]; set {
			labels[name] = value
		} else {
			delete(labels, name)
		}
	}
	if len(s.edited) == 0 || len(labels) > maxLabels {
		return s.record.GetLabels()
	}
	return labels
}

func saveEdited(all *tables) (buf []byte) {
	for _, s := range all.stores.sorted {
		buf = wire.AppendUints(buf, uint64(len(s.edited)))
		for _, name := range s.edited {
			buf = wire.AppendBytes(buf, []byte(name))
		}
	}
	return buf
}

func loadEdited(all *tables, d *wire.Decoder) {
	for _, s := range all.stores.sorted {
		readEach(d, func() { s.edited = append(s.edited, string(d.Bytes())) })
	}
}
