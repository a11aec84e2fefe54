package core

import (
	"maps"
	"slices"
)

// provedSeals returns the answers of the voters whose seals this round proves. One may rest
// on another's being proved, so seals are struck off until the rest stand.
func (a *recoveryAttempt) provedSeals(committed Membership) map[uint64]RecoveryResponse {
	// Witnesses speak for the majorities of one set of voters.
	if slices.ContainsFunc(a.memberships(committed), func(m Membership) bool { return !m.hadVotersAt(committed.Version) }) {
		return nil
	}
	sealed := maps.Clone(a.answers)
	maps.DeleteFunc(sealed, func(id uint64, answer RecoveryResponse) bool {
		return answer.Seal == nil || !committed.hadVotersAt(answer.Seal.Version) || !committed.votes(id)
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
	vouches := func(other uint64) bool { return other != id && a.answers[other].Testimony.vouchesFor(id, claim) }
	trusted := func(other uint64) bool {
		_, proved := sealed[other]
		return vouches(other) && (a.answers[other].Fenced || proved)
	}
	// The named witnesses cannot all be old copies as well as this disk, but one of them can.
	named := claim.Seal.Witnesses
	allNamed := !slices.ContainsFunc(named, func(other uint64) bool { return !vouches(other) })
	reached := allNamed || m.hasMajority(vouches) && slices.ContainsFunc(named, trusted)
	return reached && meetEveryMajority(m, m.voters(vouches), a.answers)
}

// meetEveryMajority reports whether any majority that a voter can have asked, itself left out, includes
// one of the witnesses that remembers, given that one disk besides theirs is an old copy.
func meetEveryMajority(m Membership, witnesses []uint64, answers map[uint64]RecoveryResponse) bool {
	voters := len(m.voters(everyone))
	unasked := voters - 1 - (voters/2 + 1)
	// Those that are only sealed may be old copies too, as far as the damaged disks stay a minority.
	sealed := m.voters(func(id uint64) bool { return slices.Contains(witnesses, id) && !answers[id].Fenced })
	return len(witnesses)-min(len(sealed), max((voters-1)/2-1, 0)) > unasked
}
