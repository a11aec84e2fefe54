package legacy

import (
	"maps"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// After a forced recovery a tool may change one label of a record that is the predecessor's. Only that change is to outlast the resume.

// labelEdit is when a tool last changed a label, or replaced them all if the name is empty.
type labelEdit struct {
	name string
	rank uint64
}

// editedAfter returns what s.edited is once a tool has changed some labels. None, or too many, count as all.
func (old *Table) editedAfter(at rules.Step, s *store, changed []string) []labelEdit {
	all := []labelEdit{{rank: at.Rank}}
	// Before any recovery, every registration that can be lost is later than this.
	if old.opened == 0 || len(changed) == 0 || len(changed) > rules.MaxLabels {
		return all
	}
	edits := slices.Clone(s.edited)
	for _, name := range changed {
		if len(name) > rules.MaxTextBytes {
			return all
		}
		edits = append(slices.DeleteFunc(edits, func(e labelEdit) bool { return e.name == name }), labelEdit{name, at.Rank})
	}
	if len(edits) > rules.MaxLabels+len(all) {
		return all
	}
	return edits
}

// applyEdits returns the labels of a registration that is resumed, as tools have changed them since its rank.
func (s *store) applyEdits(registered map[string]string, rank uint64) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, registered)
	for _, e := range s.edited {
		switch value, set := s.record.GetLabels()[e.name]; {
		case e.rank <= rank:
		case e.name == "":
			return s.record.GetLabels()
		case set:
			labels[e.name] = value
		default:
			delete(labels, e.name)
		}
	}
	if len(labels) > rules.MaxLabels {
		return s.record.GetLabels()
	}
	return labels
}

func (old *Table) saveEdited() (buf []byte) {
	for _, s := range old.stores.sorted {
		buf = wire.AppendUints(buf, uint64(len(s.edited)))
		for _, e := range s.edited {
			buf = wire.AppendUints(wire.AppendBytes(buf, []byte(e.name)), e.rank)
		}
	}
	return buf
}

func (old *Table) loadEdited(d *wire.Decoder) {
	for _, s := range old.stores.sorted {
		rules.ReadEach(d, func() { s.edited = append(s.edited, labelEdit{string(d.Bytes()), d.Uint()}) })
	}
}
