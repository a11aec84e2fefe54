package surveying

import (
	"slices"

	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// markMissed finds the claims that never reached a taker which has been given up. It copies the lists that it changes.
func markMissed(answers []plan.Answer, lost map[uint64]stores.Taken) {
	missed := func(c plan.Claim) bool { return lost[c.Taker].Lacks(c.Released) }
	for i, a := range answers {
		if !slices.ContainsFunc(a.Claims, missed) {
			continue
		}
		answers[i].Claims = slices.Clone(a.Claims)
		for j, c := range a.Claims {
			answers[i].Claims[j].Missed = missed(c)
		}
	}
}
