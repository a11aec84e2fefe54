package surveying

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// markSuperseded finds the copies that former peers still have. Since the map can be wrong, its word is not enough: such a copy
// must have no leader, and too few fellows to elect one. Its own word that its store has no vote does as well as the map's, which a
// reset erases. The answers' lists are replaced, and not changed.
func markSuperseded(answers []plan.Answer, regions *regionmap.Map) {
	type holder struct{ region, store uint64 }
	leaderless := map[holder]region.Epoch{}
	for _, a := range answers {
		for _, c := range a.Claims {
			if _, found := a.Leaderless[c.ID]; found {
				leaderless[holder{c.ID, a.Store}] = c.Epoch
			}
		}
	}
	for i, a := range answers {
		if len(a.Leaderless) == 0 {
			continue
		}
		answers[i].Claims = slices.Clone(a.Claims)
		for j, c := range a.Claims {
			peers := a.Leaderless[c.ID]
			// A later copy votes for no earlier one, and is judged by its own peers.
			fellows := slices.DeleteFunc(slices.Clone(peers), func(id uint64) bool {
				theirs, found := leaderless[holder{c.ID, id}]
				return !found || theirs.Compare(c.Epoch) > 0
			})
			answers[i].Claims[j].Superseded = len(peers) > 0 && 2*len(fellows) <= len(peers) &&
				(wentOnWithout(regions, a.Store, &c) || !slices.Contains(peers, a.Store) && !votesSince(regions, a.Store, &c))
		}
	}
}

// votesSince says whether the map has a store as a peer for a copy's first key, at a later epoch. It may have caught up since it answered.
func votesSince(regions *regionmap.Map, store uint64, c *plan.Claim) (votes bool) {
	regions.Walk(c.Range, func(span *region.Span) bool {
		votes = span.Epoch.Compare(c.Epoch) > 0 && (span.Leader == store || slices.Contains(span.Peers, store))
		return false
	})
	return votes
}

// wentOnWithout says whether the map has all of a copy's keys at later epochs, none of which names its store.
func wentOnWithout(regions *regionmap.Map, store uint64, c *plan.Claim) (without bool) {
	regions.Walk(c.Range, func(span *region.Span) bool {
		without = !span.IsGap() && span.Epoch.Compare(c.Epoch) > 0 && !span.Names(store)
		return without
	})
	return without
}
