package stores

import (
	"maps"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// SetLabels replaces a store's labels. Its process is unaffected.
func (t *Table) SetLabels(at rules.Step, request *quarryv1.SetStoreLabelsRequest) (*quarryv1.SetStoreLabelsResponse, error) {
	s, err := t.find(request.GetStore())
	if err == nil {
		err = t.checkLabels(s, request.GetLabels())
	}
	switch {
	case err != nil:
		return nil, err
	case request.GetCompare() && !maps.Equal(s.labels, request.GetExpected()):
		return &quarryv1.SetStoreLabelsResponse{Differed: true}, nil
	case !maps.Equal(s.labels, request.GetLabels()):
		s.setLabels(request.GetLabels())
		t.announce(at, s)
	}
	return &quarryv1.SetStoreLabelsResponse{}, nil
}

// LabelsOfStaying returns those of each store that is neither draining nor removed.
func (t *Table) LabelsOfStaying() (labels []map[string]string) {
	for _, s := range t.sorted {
		if !s.draining && !s.removed {
			labels = append(labels, s.labels)
		}
	}
	return labels
}

func (s *store) setLabels(labels map[string]string) {
	s.labels, s.labelBytes = labels, labelBytes(labels)
}

// checkLabels lets a store, which is nil if it is new, keep as much as it has, even in a table that is past the limit.
func (t *Table) checkLabels(own *store, labels map[string]string) error {
	size := labelBytes(labels)
	if err := rules.ValidateLabels(labels); err != nil || own != nil && size <= own.labelBytes {
		return err
	}
	return rules.CheckBulk("the store's labels", size, func(yield func(int) bool) {
		for _, s := range t.sorted {
			if s != own && !yield(s.labelBytes) {
				return
			}
		}
	})
}

func labelBytes(labels map[string]string) (bytes int) {
	for name, value := range labels {
		bytes += len(name) + len(value)
	}
	return bytes
}
