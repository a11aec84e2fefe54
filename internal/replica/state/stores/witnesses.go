package stores

import (
	"slices"

	"quarry.example/quarry/server/internal/replica/state/rules"
)

// NoteLostWitness says that a restore does without some of what the lost cluster's stores had. Only that may have shown a jump
// of timestamps. It means nothing once the cluster is open, or if the operator has given the floors.
func (t *Table) NoteLostWitness(at rules.Step) {
	if at.Version >= rules.Version9 && t.gate.closed && !t.gate.vouched {
		t.feeds.NoteMayRepeat()
	}
}

// countWitnesses comes before the cluster opens. A store that returns later comes too late to raise the floors.
func (t *Table) countWitnesses(at rules.Step) {
	if t.gate.acceptsOld || slices.ContainsFunc(t.sorted, func(s *store) bool { return s.awaited && !s.removed }) {
		t.NoteLostWitness(at)
	}
}
