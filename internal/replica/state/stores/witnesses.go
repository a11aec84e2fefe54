package stores

import (
	"slices"

	"quarry.example/quarry/region"
)

// AmbiguousAfter returns when the cluster was restored, if it is open and does without a store of the lost one. Only that store
// may have seen timestamps jump, so later ones may have been handed out twice. Otherwise, or if the operator gave the
// floors, it returns 0.
func (t *Table) AmbiguousAfter() region.Timestamp {
	lost := func(s *store) bool { return s.awaited || s.givenUp }
	if t.gate.restored && !t.gate.closed && !t.gate.vouched && (t.gate.granted || slices.ContainsFunc(t.sorted, lost)) {
		return t.feeds.RestoredAt
	}
	return 0
}
