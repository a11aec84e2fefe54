package core

import (
	"maps"
	"slices"
)

// provedSeals returns the answers of the voters whose seals this round proves. A sealed witness
// counts only if it is proved too, so seals are struck off until the rest stand.
func (a *recoveryAttempt) provedSeals(committed Membership) map[uint64]RecoveryResponse {
	// Witnesses speak for the majorities of one membership.
	if len(a.memberships(committed)) > 1 {
		return nil
	}
	sealed := maps.Clone(a.answers)
	maps.DeleteFunc(sealed, func(id uint64, answer RecoveryResponse) bool {
		return answer.Seal == nil || answer.Seal.Version != committed.Version || !committed.votes(id)
	})
	for before := 0; before != len(sealed); {
		before = len(sealed)
		maps.DeleteFunc(sealed, func(id uint64, _ RecoveryResponse) bool { return !a.witnessed(id, committed, sealed) })
	}
	return sealed
}

// witnessed reports whether a later incarnation of a sealed voter would have been seen by one of
// the answers. It would have asked a majority of the others, or else the seal's own witnesses.
func (a *recoveryAttempt) witnessed(id uint64, m Membership, sealed map[uint64]RecoveryResponse) bool {
	claim := a.answers[id]
	isSealed := func(other uint64) bool { _, ok := sealed[other]; return ok }
	vouches := func(other uint64) bool {
		answer := a.answers[other]
		return other != id && (answer.Fenced || isSealed(other)) && answer.Testimony.vouchesFor(id, claim)
	}
	if !m.hasMajority(vouches) && slices.ContainsFunc(claim.Seal.Witnesses, func(named uint64) bool { return !vouches(named) }) {
		return false
	}
	voters, witnesses := len(m.voters(everyone)), m.voters(vouches)
	// A majority of the others leaves this many of them out.
	unasked := voters - 1 - (voters/2 + 1)
	// If this disk is an old copy, then so may these be, and have forgotten what they saw.
	otherCopies := min(len(m.voters(func(other uint64) bool { return vouches(other) && isSealed(other) })), max((voters-1)/2-1, 0))
	return len(witnesses)-otherCopies > unasked
}
