package rebalance

import (
	"cmp"
	"math"
	"slices"

	"quarry.example/quarry/region"
)

// stride spreads the moves over the keys: taking them from the start would leave the first keys on too few stores.
const stride = 61

// eachMovable visits the measured regions that nothing holds up, from all over the range, until visit returns false or the plan is full.
func (p *planner) eachMovable(visit func(index int, r *entry) bool) {
	for offset := range stride {
		for i := offset; i < len(p.regions); i += stride {
			if r := &p.regions[i]; r.obstacle == noObstacle && !r.unmeasured && (p.cut || !visit(i, r)) {
				return
			}
		}
	}
}

// placeAll gives each region its number of peers, on stores that stay, as far apart as can be.
func (p *planner) placeAll() {
	var misplaced [Spread + 1][]int
	for i := range p.regions {
		r := &p.regions[i]
		if r.obstacle == noObstacle {
			purpose := p.examine(r)
			if purpose != 0 && (len(p.Drain) == 0 || slices.ContainsFunc(p.peersOf(r), p.isToBeEmptied) || slices.ContainsFunc(p.learnersOf(r), p.isToBeEmptied)) {
				misplaced[purpose] = append(misplaced[purpose], i)
			}
		}
	}
	// Small regions must not use up the only room that a large one fits into.
	slices.SortStableFunc(misplaced[Drain], func(a, b int) int { return cmp.Compare(p.regions[b].room, p.regions[a].room) })
	for purpose, indexes := range misplaced {
		// Nor must those that are given more room than they are likely to need.
		var doubtful []int
		for _, i := range indexes {
			if r := &p.regions[i]; p.mostRoom(r) > r.room {
				doubtful = append(doubtful, i)
			} else {
				p.place(i, Purpose(purpose))
			}
		}
		for _, i := range doubtful {
			p.place(i, Purpose(purpose))
		}
	}
}

// examine returns what a region needs most, or 0, and notes what holds it up.
func (p *planner) examine(r *entry) (need Purpose) {
	peers := p.peersOf(r)
	var conditions [lost + 1]int
	removed := 0
	for _, peer := range peers {
		if conditions[p.loads[peer].condition]++; int(peer) >= len(p.stores) {
			removed++
		}
	}
	switch leader := int(r.leader); {
	case r.unconfirmed || removed == len(peers):
		r.obstacle = unreported
	case leader < len(p.stores) && !p.stores[leader].TakesOrders:
		r.obstacle = leaderTakesNoOrders
	case !p.loads[leader].obeys:
		r.obstacle = leaderDown
	case conditions[lost] > 0 || len(peers) != p.peersFor(r):
		return Repair
	case conditions[draining] > 0 || slices.ContainsFunc(p.learnersOf(r), p.isToBeEmptied):
		return Drain
	case len(p.shedBy(r, nil)) > 0:
		return Repair
	case conditions[resting] > 0 && p.holding:
		r.obstacle = repairsHeld
	case conditions[resting] > 0:
		r.obstacle = peerDown
	case r.lagging != 0:
		r.obstacle = peerLagging
	case p.mostCrowded(peers) >= 0:
		return Spread
	case r.unmeasured:
		r.obstacle = unmeasured
	case len(peers) > p.Peers:
		r.obstacle = morePeers
	}
	return 0
}

// mostSurplus returns the peer to drop first: one that is lost, down, silent, lagging or draining, in that order, or else
// the fullest of the most crowded.
func (p *planner) mostSurplus(r *entry, peers []place) place {
	rank := func(peer place) int {
		s := &p.loads[peer]
		return slices.Index([]bool{s.condition == lost, s.silent && !s.obeys, s.silent, p.isLagging(r, peer), s.condition == draining, true}, true)
	}
	return slices.MinFunc(peers, func(a, b place) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(p.crowding(peers, b), p.crowding(peers, a)), cmp.Compare(p.heldBy(b), p.heldBy(a)))
	})
}

// taker returns the lightest store that can join peers, holds less than below, and is at most so crowded beside them, or -1.
func (p *planner) taker(peers []place, bytes, below int64, most crowding) place {
	for _, store := range p.lightest {
		s := &p.loads[store]
		if s.held >= below {
			break
		}
		if bytes <= s.room && p.crowding(peers, store) <= most && !slices.Contains(peers, store) {
			return store
		}
	}
	return -1
}

// bestTaker is the taker that is least crowded.
func (p *planner) bestTaker(peers []place, bytes int64) place {
	for least, found := p.leastCrowding(peers, peers, 0); found; least, found = p.leastCrowding(peers, peers, least+1) {
		if store := p.taker(peers, bytes, math.MaxInt64, least); store >= 0 {
			return store
		}
	}
	return -1
}

func (p *planner) place(index int, purpose Purpose) {
	r := &p.regions[index]
	// A missing copy does not wait for a size that may never come.
	if purpose != Repair {
		r.room = p.mostRoom(r)
	}
	var space [2 * region.MaxPeers]place
	old, bytes, wanted := p.peersOf(r), int64(r.room), p.peersFor(r)
	peers := append(space[:0], old...)
	for len(peers) > wanted {
		peers = without(peers, p.mostSurplus(r, peers))
	}
	leaving := slices.DeleteFunc(slices.Clone(peers), func(at place) bool { return !p.loads[at].leaving() })
	peers = slices.DeleteFunc(peers, func(at place) bool { return p.loads[at].leaving() })
	for len(peers) < wanted {
		store := p.bestTaker(peers, int64(p.mostRoom(r)))
		if store < 0 && p.mostRoom(r) > r.room {
			store = p.bestTaker(peers, bytes)
		}
		if store < 0 {
			if r.obstacle = noTaker; len(peers) >= p.Peers {
				r.obstacle = morePeers
			}
			break
		}
		peers = append(peers, store)
	}
	// No copy is dropped that has not been replaced. A lost one is the first to go.
	for _, kept := range []condition{draining, lost} {
		for _, peer := range leaving {
			if len(peers) < wanted && p.loads[peer].condition == kept {
				peers = append(peers, peer)
			}
		}
	}
	if r.lagging != 0 && p.realCopies(r, peers) < min(p.realCopies(r, old), wanted) {
		r.obstacle = peerLagging
		return
	}
	if purpose == Drain && p.crowdsNeedlessly(old, peers) {
		r.obstacle = crowded
		return
	}
	peers = p.spreadOut(r, peers)
	if r.obstacle == noTaker && r.unmeasured && p.bestTaker(peers, 0) >= 0 {
		r.obstacle = unmeasured
	}
	leader := p.leaderAmong(r, peers)
	if leader >= 0 && (leader != r.leader || len(peers) != len(old) || firstMissing(peers, old, -1) >= 0 || len(p.shedBy(r, peers)) > 0) {
		p.set(index, purpose, peers, leader)
	} else if leader < 0 {
		r.obstacle = noTaker
	}
}

// realCopies counts those of peers that are neither lagging nor lost.
func (p *planner) realCopies(r *entry, peers []place) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(at place) bool { return p.isLagging(r, at) || p.loads[at].condition == lost }))
}

// leaderAmong keeps the present leader if it stays. Otherwise it returns the working peer that leads least and is not lagging, or -1.
func (p *planner) leaderAmong(r *entry, peers []place) place {
	best, present := place(-1), r.leader
	if slices.Contains(peers, present) {
		if best = present; !p.loads[present].leaving() {
			return present
		}
	}
	for _, peer := range peers {
		if p.loads[peer].condition == working && !p.isLagging(r, peer) && (best < 0 || p.loads[best].leaving() || p.loads[peer].led < p.loads[best].led) {
			best = peer
		}
	}
	return best
}
