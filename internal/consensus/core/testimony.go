package core

import (
	"maps"
	"slices"
)

// Testimony bounds the terms that the other replicas have asked this one to save while they
// recovered. Values are never changed in place.
type Testimony struct {
	// Floor is the bound for a replica that is not in Seen.
	Floor uint64
	Seen  map[uint64]Sighting
	// Exact says that a Sighting's Term stands for its Incarnation alone. In earlier releases it could cover later ones.
	Exact bool `json:",omitempty"`
}

// Sighting is the bound for one Incarnation of a replica, and for all the Earlier ones.
type Sighting struct{ Incarnation, Term, Earlier uint64 }

func (t *Testimony) of(id uint64) Sighting {
	if seen, ok := t.Seen[id]; ok {
		return seen
	}
	return Sighting{Earlier: t.Floor}
}

// with returns the testimony after a request.
func (t *Testimony) with(id uint64, request RecoveryRequest) *Testimony {
	if t == nil {
		return nil
	}
	seen := t.of(id)
	if t.Exact && slices.Contains(request.Unfenced, seen.Incarnation) {
		seen = Sighting{Earlier: seen.Earlier}
	}
	switch {
	case request.Incarnation != 0 && request.Incarnation == seen.Incarnation:
		seen.Term = max(seen.Term, request.Term)
	case request.Term <= seen.Term: // It may be late, so it displaces nobody.
		seen.Earlier = max(seen.Earlier, request.Term)
	default:
		seen = Sighting{Incarnation: request.Incarnation, Term: request.Term, Earlier: max(seen.Earlier, seen.Term)}
	}
	next := &Testimony{Floor: t.Floor, Seen: maps.Clone(t.Seen), Exact: t.Exact}
	next.Seen[id] = seen
	return next
}

// vouchesFor reports whether no incarnation of a replica was seen between its seal and its answer.
func (t *Testimony) vouchesFor(id uint64, answer RecoveryResponse) bool {
	if t == nil {
		return false
	}
	seen := t.of(id)
	return seen.Earlier <= answer.Seal.Term && (seen.Incarnation == answer.Incarnation || seen.Term <= answer.Seal.Term)
}
