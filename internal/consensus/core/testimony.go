package core

import (
	"maps"
	"slices"
)

// Testimony bounds the terms at which the other replicas can have been fenced with this one's
// help. Values are never changed in place.
type Testimony struct {
	// Floor is the bound for a replica that is not in Seen.
	Floor uint64
	Seen  map[uint64]Sighting
	// Exact says that a Sighting's Term stands for its Incarnation alone, and covers a round that is yet to come.
	// Neither held in earlier releases.
	Exact bool `json:",omitempty"`
}

// Sighting is the bound for one Incarnation of a replica, and for all the Earlier ones.
type Sighting struct{ Incarnation, Term, Earlier uint64 }

// and returns the bounds that cover both.
func (s Sighting) and(other Sighting) Sighting {
	s.Earlier = max(s.Earlier, other.Earlier)
	switch {
	case other.Incarnation != 0 && other.Incarnation == s.Incarnation:
		s.Term = max(s.Term, other.Term)
	case other.Term <= s.Term: // It may be late, so it displaces nobody.
		s.Earlier = max(s.Earlier, other.Term)
	default:
		s = Sighting{Incarnation: other.Incarnation, Term: other.Term, Earlier: max(s.Earlier, s.Term)}
	}
	return s
}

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
	fence := request.Term
	if fence != 0 && !request.Fencing {
		fence++ // Others may have answered the last round before this replica is asked.
	}
	next := &Testimony{Floor: t.Floor, Seen: maps.Clone(t.Seen), Exact: t.Exact}
	next.Seen[id] = seen.and(Sighting{Incarnation: request.Incarnation, Term: fence})
	return next
}

// vouchesFor reports whether no incarnation of a replica was seen between its seal and its answer.
func (t *Testimony) vouchesFor(id uint64, answer RecoveryResponse) bool {
	return t.sawNoneBut(id, answer.Incarnation, answer.Seal.Term)
}

// sawNoneBut reports whether at most one incarnation of a replica can have been fenced above a term.
func (t *Testimony) sawNoneBut(id, incarnation, term uint64) bool {
	if t == nil {
		return false
	}
	seen := t.of(id)
	return seen.Earlier <= term && (seen.Incarnation == incarnation || seen.Term <= term)
}
