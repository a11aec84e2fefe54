package core

import (
	"fmt"
	"maps"
	"slices"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// Ask is a recovering replica's question.
type Ask struct {
	// Nonce is new in each round.
	Nonce uint64
	// Term is a term to move to, and save, before answering.
	Term uint64
	// AcceptRisk passes the operator's force-recover on to others that recover.
	AcceptRisk bool
}

// Answer describes a replica at some moment after an Ask was sent. One that is
// sent unasked holds only Membership.
type Answer struct {
	Nonce, Life, Term uint64
	Last              wal.Position
	// Recovered says that the replica has caught up since it last started.
	Recovered bool
	// Damaged says that its disk is known to have lost something, or is empty.
	Damaged bool
	// Founding says that it holds the state the cluster was founded on, and
	// knows of nothing committed since.
	Founding bool
	// Membership is committed; Pending are later ones in its log.
	Membership Membership
	Pending    []Membership
}

// attempt is one try at learning what earlier lives of this replica may have
// promised. It goes in rounds, and counts only replicas that have answered
// every round without restarting. journal/recovery.md has the argument.
//
//  1. Learn the highest term.
//  2. Have them all save it. Repeat until none answers with a higher one.
//  3. Move them one term further: the fence. No earlier life got past that
//     term, and what one acknowledged can no longer gather a majority.
type attempt struct {
	ask      Ask
	fencing  bool
	began    int               // when this round began
	previous map[uint64]Answer // nil in the first round
	answers  map[uint64]Answer
}

// record returns false if the answer shows that the replica has restarted.
func (a *attempt) record(from uint64, answer Answer) bool {
	before, counted := a.previous[from]
	if counted && before.Life != answer.Life {
		return false
	}
	if counted || a.previous == nil {
		a.answers[from] = answer
	}
	return true
}

func (a *attempt) highestTerm() (term uint64) {
	for _, answer := range a.answers {
		term = max(term, answer.Term)
	}
	return term
}

// floor is the most advanced log among the voters. A learner cannot campaign, so
// its log might never be reached. Nor is it needed: no entry is committed with a
// new voter's help that does not also tell it of its promotion.
func (a *attempt) floor(committed Membership) (last wal.Position) {
	for _, id := range committed.voters(a.answered) {
		if log := a.answers[id].Last; log.Compare(last) > 0 {
			last = log
		}
	}
	return last
}

// nextRound follows a round that had enough answers and was not the fence.
func (a *attempt) nextRound(nonce uint64, now int) {
	term := a.highestTerm()
	if a.previous != nil && term <= a.ask.Term {
		a.fencing, term = true, a.ask.Term+1
	}
	a.ask, a.began = Ask{Nonce: nonce, Term: term}, now
	a.previous, a.answers = a.answers, map[uint64]Answer{}
}

// memberships lists every membership that a majority may now be counted in.
func (a *attempt) memberships(committed Membership) []Membership {
	all := []Membership{committed}
	for _, id := range slices.Sorted(maps.Keys(a.answers)) {
		for _, m := range a.answers[id].Pending {
			if m.Version > committed.Version {
				all = append(all, m)
			}
		}
	}
	return all
}

func (a *attempt) answered(id uint64) bool { _, ok := a.answers[id]; return ok }

// lacks says why this round's answers prove nothing, or "" if they are enough.
func (a *attempt) lacks(self uint64, committed Membership) string {
	if !a.answered(self) {
		return "waiting for its own disk"
	}
	if committed.Version == 0 {
		return "waiting for another replica to say who the members are"
	}
	for _, m := range a.memberships(committed) {
		if m.hasMajority(func(id uint64) bool { return id != self && a.answers[id].Recovered }) {
			continue
		}
		if silent := m.voters(func(id uint64) bool { return !a.answered(id) }); len(silent) > 0 {
			return fmt.Sprintf("cannot prove that its disk is up to date without an answer from replicas %v; "+
				"if they are gone for good, `quarry member force-recover` accepts the risk of losing what only they held", silent)
		}
		damaged := func(id uint64) bool { return a.answers[id].Damaged }
		if m.hasMajority(damaged) && !a.founding(m) {
			return fmt.Sprintf("replicas %v, a majority, have lost data; "+
				"`quarry member force-recover` accepts the risk and carries on with what is left", m.voters(damaged))
		}
	}
	// A removal may have been committed with the help of the replica that it removed.
	if a.floor(committed).Compare(committed.Entry) < 0 {
		return "no voter still holds the last change of membership, or perhaps the writes before it; " +
			"`quarry recover` founds a cluster on the folder of the replica that was removed, which does"
	}
	return ""
}

// founding reports whether the empty disks are empty because the cluster is new.
func (a *attempt) founding(m Membership) bool {
	return len(m.voters(func(id uint64) bool { return a.answers[id].Founding })) > 0 &&
		len(m.voters(func(id uint64) bool { return !a.answers[id].Founding && a.answers[id].Last.Index != 0 })) == 0
}

// enoughAtRisk is the operator's rule: all who can be reached, if a majority.
func (a *attempt) enoughAtRisk(self uint64, committed Membership, now int) bool {
	if !a.answered(self) || !committed.hasMajority(a.answered) {
		return false
	}
	if a.previous == nil {
		return now-a.began >= gatherTicks
	}
	return len(a.answers) == len(a.previous)
}
