package surveying

import (
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// markSuperseded finds the copies that former peers still have. Since the map can be wrong, its word is not enough: such a copy
// must have no leader, and too few fellows to elect one. Its own word that its store has no vote does as well as the map's, which a
// reset erases. The map is asked only once, so that the claims stay the same.
func markSuperseded(claims plan.Claims, regions *regionmap.Map) plan.Claims {
	// suspect has the claims against which the map or their own word stands, and regionsOf their IDs.
	var suspect []bool
	regionsOf := map[uint64]bool{}
	for h := range claims {
		left := len(h.Peers) > 0 && (wentOnWithout(regions, h.Store, h.Claim) || !slices.Contains(h.Peers, h.Store) && !votesSince(regions, h.Store, h.Claim))
		if suspect = append(suspect, left); left {
			regionsOf[h.ID] = true
		}
	}
	if len(regionsOf) == 0 {
		return claims
	}
	leaderless := map[holder]region.Epoch{}
	for h := range claims {
		if h.Doubted && regionsOf[h.ID] {
			leaderless[holder{h.ID, h.Store}] = h.Epoch
		}
	}
	return func(yield func(plan.Held) bool) {
		at := 0
		for h := range claims {
			if h.Superseded = at < len(suspect) && suspect[at] && 2*countFellows(h.Claim, leaderless) <= len(h.Peers); !yield(h) {
				return
			}
			at++
		}
	}
}

type holder struct{ region, store uint64 }

// countFellows counts the peers that could vote for a copy. A later copy votes for no earlier one, and is judged by its own peers.
func countFellows(c *plan.Claim, leaderless map[holder]region.Epoch) (fellows int) {
	for _, peer := range c.Peers {
		if theirs, found := leaderless[holder{c.ID, peer}]; found && theirs.Compare(c.Epoch) <= 0 {
			fellows++
		}
	}
	return fellows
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
