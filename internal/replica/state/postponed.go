package state

import (
	"slices"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Stores that are back from an outage send entries full of outdated beats. Telling each what the map holds takes three times
// as long as judging it, and needs only the map as the entry left it. So whoever answers does that, while later entries are applied.

// explainedAtOnce is how many of an entry's unsaved beats are explained before any more are postponed.
const explainedAtOnce = 128

// postponed is the exceptions that a command's answer still lacks.
type postponed struct {
	unsaved []unsavedBeat
	held    regionmap.Held
}

// postpone takes the command's unsaved beats, if they may wait.
func (m *Machine) postpone() *postponed {
	early := m.unsavedInEntry < explainedAtOnce
	m.unsavedInEntry += len(m.unsaved)
	// Only the tree knows why a beat was invalid.
	if early && len(m.unsaved) < explainedAtOnce || len(m.unsaved) == 0 || !m.Postpones ||
		slices.ContainsFunc(m.unsaved, func(u unsavedBeat) bool { return u.verdict == region.Invalid }) {
		return nil
	}
	return &postponed{unsaved: slices.Clone(m.unsaved)}
}

// holdForPostponed follows the entry's changes to the map.
func (m *Machine) holdForPostponed() {
	for i := 0; i < len(m.results) && m.unsavedInEntry >= explainedAtOnce; i++ {
		if rest := m.results[i].rest; rest != nil {
			rest.held = m.Map.Hold()
		}
	}
}

// Complete adds to the Body what was postponed. Any goroutine may call it, for one copy of the Result.
func (r *Result) Complete() {
	if r.rest == nil {
		return
	}
	unsaved, held := r.rest.unsaved, r.rest.held
	queries := make([]region.Query, len(unsaved))
	for i, u := range unsaved {
		queries[i] = region.Query{By: region.ByID, ID: u.id}
	}
	r.Body, r.rest = slices.Clip(r.Body), nil
	held.Read(func(reader *regionmap.Reader) {
		reader.Lookup(queries, func(span *region.Span) {
			e := wire.Exception{Index: unsaved[0].index, Verdict: region.SendInFull}
			if span != nil && unsaved[0].verdict == region.Outdated {
				e.Verdict, e.Held = region.Outdated, *span
			}
			e.Abridge(len(r.Body))
			r.Body, unsaved = wire.AppendException(r.Body, &e), unsaved[1:]
		})
	})
}
