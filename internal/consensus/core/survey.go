package core

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Standing is where a replica is. An Offer holds only while that stays the same.
type Standing struct {
	Incarnation, LineageID, Term uint64
	Last, Commit                 wal.Position
}

// History is a replica's answer to a survey.
type History struct {
	Standing
	Lineage Lineage
	Terms   wal.Terms
	// Memberships are those of its own log: the committed one, and then any later.
	Memberships []Membership
	// Newest is the latest that it knows to be committed, from any source.
	Newest Membership
	// Led says that it follows a leader, or is one.
	Led bool
}

// written is the lineage of the log's last entry.
func (h *History) written() Lineage { return h.Lineage.at(h.Last.Term) }

func (h *History) compare(other *History) int {
	return cmp.Or(cmp.Compare(len(h.written()), len(other.written())), h.Last.Compare(other.Last))
}

// extends reports whether Raft can turn another log into this one. It takes entries of one term
// and index for the same, and never replaces a committed one.
func (h *History) extends(other *History) bool {
	switch commit := other.Commit; {
	case other.Last.Index == 0:
		return true
	case h.written().at(other.Last.Term).ID() != other.written().ID():
		return false
	case commit.Index < h.Terms[0].Index:
		return h.written().ID() == other.written().ID() || h.LineageID == other.LineageID
	default:
		return commit.Index <= h.Last.Index && h.Terms.At(commit.Index) == commit.Term
	}
}

// Offer asks the founders of a new lineage to enter it, with their logs.
type Offer struct {
	Lineage Lineage
	// Membership is committed in the log that it goes on from.
	Membership Membership
	Founders   map[uint64]Standing
}

// survey is the answers, by member, to one round of a forced recovery. They may be of any lineage. A
// member that runs a release without lineages has a nil History.
type survey map[uint64]*History

func (s survey) answered(id uint64) bool { _, ok := s[id]; return ok }

// source is the voter whose log a new lineage would go on from, or 0.
func (s survey) source() (best uint64) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		if h := s[id]; h != nil && h.Memberships[0].votes(id) && (best == 0 || h.compare(s[best]) > 0) {
			best = id
		}
	}
	return best
}

const asideAdvice = "move its data folder away, start it again with an empty one, and repeat this command"

// offer plans a lineage, or says what the operator must do first. known is the membership that was asked.
func (s survey) offer(id uint64, known Membership) (*Offer, error) {
	if old := known.voters(func(id uint64) bool { return s.answered(id) && s[id] == nil }); len(old) > 0 {
		return nil, fmt.Errorf("replicas %v run an earlier release of Quarry: start them with this one, and repeat this command", old)
	}
	sourceID := s.source()
	if sourceID == 0 {
		return nil, errors.New("no voter that answers holds any state; `quarry recover` founds a new cluster on a surviving data folder, such as a learner's")
	}
	source := s[sourceID]
	offer := &Offer{Membership: source.Memberships[0], Founders: map[uint64]Standing{}}
	fork := Fork{ID: id, Base: source.Last}
	for _, id := range slices.Sorted(maps.Keys(s)) {
		switch h := s[id]; {
		case h == nil:
		case h.Led:
			return nil, fmt.Errorf("replica %d has a leader, so nothing needs forcing: see that the replicas can reach each other", id)
		case source.extends(h):
			offer.Founders[id], fork.Term = h.Standing, max(fork.Term, h.Term+1)
		case h.Memberships[0].votes(id) && !source.written().includes(h.written()):
			return nil, fmt.Errorf("replicas %d and %d hold the writes of different forced recoveries: stop the one whose writes you give up, %s", sourceID, id, asideAdvice)
		}
	}
	offer.Lineage = append(slices.Clone(source.written()), fork)
	founds := func(id uint64) bool { _, ok := offer.Founders[id]; return ok }
	for _, m := range source.Memberships {
		switch {
		case m.hasMajority(founds):
		case m.hasMajority(s.answered):
			stale := m.voters(func(id uint64) bool { return s.answered(id) && !founds(id) })
			return nil, fmt.Errorf("replica %d holds a history that the others have given up: stop it, %s", stale[0], asideAdvice)
		default:
			return nil, errors.New("fewer than a majority of the voters answer; found a new cluster from a surviving data folder or a backup")
		}
	}
	for _, m := range s.membershipsAfter(source) {
		if absent := func(id uint64) bool { return !founds(id) }; m.hasMajority(absent) {
			return nil, fmt.Errorf("replicas %v are a majority since a change of members that this would lose, and could go on serving: "+
				"start them, or if they are gone for good, found a new cluster with `quarry recover`", m.voters(absent))
		}
	}
	return offer, nil
}

// membershipsAfter returns those that anyone knows of and the source's log lacks, unless they were given up before.
func (s survey) membershipsAfter(source *History) (later []Membership) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		if h := s[id]; h != nil && h.Lineage.includes(source.written()) {
			later = append(append(later, h.Newest), h.Memberships...)
		}
	}
	return slices.DeleteFunc(later, func(m Membership) bool { return m.Version <= source.Memberships[0].Version })
}
