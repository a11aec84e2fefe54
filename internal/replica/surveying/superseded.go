package surveying

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// markSuperseded finds the copies that former peers still have. Since the map can be wrong, its word is not enough: such a copy
// must have no leader, and too few fellows to elect one. The answers' lists are replaced, and not changed.
func markSuperseded(answers []plan.Answer, regions *regionmap.Map) {
	holders := map[uint64][]uint64{}
	for _, a := range answers {
		for id := range a.Leaderless {
			holders[id] = append(holders[id], a.Store)
		}
	}
	for i, a := range answers {
		if len(a.Leaderless) == 0 {
			continue
		}
		answers[i].Claims = slices.Clone(a.Claims)
		for j, c := range a.Claims {
			peers := a.Leaderless[c.ID]
			fellows := slices.DeleteFunc(slices.Clone(peers), func(id uint64) bool { return !slices.Contains(holders[c.ID], id) })
			answers[i].Claims[j].Superseded = len(peers) > 0 && 2*len(fellows) <= len(peers) && wentOnWithout(regions, a.Store, &c)
		}
	}
}

// wentOnWithout says whether the map has all of a copy's keys at later epochs, in which its store has no part.
func wentOnWithout(regions *regionmap.Map, store uint64, c *plan.Claim) (without bool) {
	regions.Walk(c.Range, func(span *region.Span) bool {
		without = !span.IsGap() && span.Epoch.Compare(c.Epoch) > 0 && !span.Names(store)
		return without
	})
	return without
}
