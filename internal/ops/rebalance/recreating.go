package rebalance

import (
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// maxGaps is how many gaps of one part of the range a plan looks at.
const maxGaps = 1024

// The replicas decide whether keys may be made anew. What follows only keeps a plan from asking in vain.

func confirmedGiveUp(s client.Store) bool { return s.GivenUp && !s.GiveUpUnconfirmed }

// whyNotLost says what keeps a gap or an unconfirmed region from being made anew.
func (p *planner) whyNotLost(span *region.Span) Obstacle {
	switch {
	case !slices.ContainsFunc(p.removed, func(s client.Store) bool { return confirmedGiveUp(s) && span.MayHide(s.Unaccounted) }):
		return unreported
	case slices.ContainsFunc(p.stores, func(s client.Store) bool { return s.Down }):
		return keeperDown
	default:
		return noObstacle
	}
}

// lostWithLeader says whether a region's leader has been given up, and its other peers can be asked if they have a copy.
func (p *planner) lostWithLeader(r *entry) bool {
	return int(r.leader) >= len(p.stores) &&
		slices.ContainsFunc(p.removed, func(s client.Store) bool { return s.ID == p.ids[r.leader] && confirmedGiveUp(s) }) &&
		!slices.ContainsFunc(p.peersOf(r), func(at place) bool { return int(at) < len(p.stores) && !p.loads[at].obeys })
}

func (p *planner) recreate(index int) {
	r := &p.regions[index]
	if store := p.bestTaker(nil, int64(r.bytes)); store >= 0 {
		p.set(index, Recreate, []place{store}, store)
	} else {
		r.obstacle = noTaker
	}
}

// recreateGaps adds the gaps that a lost store has left to a plan. Others are none of its business.
func (p *planner) recreateGaps(plan *Plan) {
	var moves []Move
	var blocked [obstacles]uint64
	lost := slices.DeleteFunc(slices.Concat(p.stores, p.removed), func(s client.Store) bool { return !s.GivenUp && (!s.Down || s.Removed) })
	for i := range p.gaps {
		gap := &p.gaps[i]
		if !slices.ContainsFunc(lost, func(s client.Store) bool { return gap.MayHide(s.Unaccounted) }) {
			continue
		}
		switch obstacle, store := p.whyNotLost(gap), p.bestTaker(nil, 0); {
		case slices.ContainsFunc(p.orders, func(o client.Order) bool {
			return o.Step().Kind == client.Recreate && o.Region.Range.Overlaps(gap.Range)
		}):
			blocked[hasOrder]++
		case obstacle != noObstacle:
			blocked[obstacle]++
		case store < 0:
			blocked[noTaker]++
		case len(plan.Moves)+len(moves) >= p.MaxMoves:
			plan.Cut = true
		default:
			id := p.ids[store]
			moves = append(moves, Move{Purpose: Recreate, Gap: gap.Range, Peers: []uint64{id}, Leader: id, To: id, epoch: gap.Epoch})
		}
	}
	plan.Moves = slices.Insert(plan.Moves, 0, moves...)
	for obstacle, count := range blocked {
		if count > 0 {
			plan.Blocked = append(plan.Blocked, Blocked{Obstacle: Obstacle(obstacle), Regions: count})
		}
	}
}
