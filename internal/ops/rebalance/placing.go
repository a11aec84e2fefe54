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

// placeAll gives each region its number of peers, on stores that stay, as evenly over the zones as can be.
func (p *planner) placeAll() {
	var misplaced [Spread + 1][]int
	for i := range p.regions {
		r := &p.regions[i]
		if r.obstacle == noObstacle {
			purpose := p.examine(r)
			if purpose != 0 && (len(p.Drain) == 0 || slices.ContainsFunc(p.peersOf(r), p.isToBeEmptied)) {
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
			switch r := &p.regions[i]; {
			case Purpose(purpose) == Recreate:
				p.recreate(i)
			case p.mostRoom(r) > r.room:
				doubtful = append(doubtful, i)
			default:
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
	case r.unconfirmed:
		if r.obstacle = p.whyNotLost(&region.Span{Region: region.Region{ID: r.id}}); r.obstacle == noObstacle {
			return Recreate
		}
	case removed == len(peers) || p.lostWithLeader(r):
		return Recreate
	case leader < len(p.stores) && !p.stores[leader].TakesOrders:
		r.obstacle = leaderTakesNoOrders
	case !p.loads[leader].obeys:
		r.obstacle = leaderDown
	case conditions[lost] > 0 || len(peers) != p.peersFor(r):
		return Repair
	case conditions[draining] > 0:
		return Drain
	case conditions[resting] > 0 && p.holding:
		r.obstacle = repairsHeld
	case conditions[resting] > 0:
		r.obstacle = peerDown
	case p.isUneven(peers):
		return Spread
	case r.unmeasured:
		r.obstacle = unmeasured
	case len(peers) > p.Peers:
		r.obstacle = morePeers
	}
	return 0
}

func (p *planner) inZone(peers []place, zone int32) (count int) {
	for _, peer := range peers {
		if p.loads[peer].zone == zone {
			count++
		}
	}
	return count
}

func (p *planner) zonesOf(peers []place) (count int) {
	for i, peer := range peers {
		if p.inZone(peers[:i], p.loads[peer].zone) == 0 {
			count++
		}
	}
	return count
}

// crowding returns the most of peers that share a zone.
func (p *planner) crowding(peers []place) (most int) {
	for _, peer := range peers {
		most = max(most, p.inZone(peers, p.loads[peer].zone))
	}
	return most
}

// isUneven says whether a zone with a working store to spare has at least two of peers fewer than another.
func (p *planner) isUneven(peers []place) bool {
	most := p.crowding(peers)
	if most <= 1 {
		return false
	}
	// Only these use up a zone's working stores.
	var space [2 * region.MaxPeers]place
	workers := slices.DeleteFunc(append(space[:0], peers...), func(at place) bool { return p.loads[at].condition != working })
	for zone, stores := range p.zones {
		if p.inZone(peers, zone) < most-1 && p.inZone(workers, zone) < stores {
			return true
		}
	}
	return false
}

// mostSurplus returns the peer to drop first: one that is lost, down, silent or draining, in that order, or else the fullest in
// the most crowded zone. With crowded, it is only one that shares its zone, or -1.
func (p *planner) mostSurplus(peers []place, crowded bool) place {
	best, bestRank := place(-1), 0
	for _, peer := range peers {
		rank := p.inZone(peers, p.loads[peer].zone)
		if crowded && rank == 1 {
			continue
		}
		switch s := &p.loads[peer]; {
		case crowded:
		case s.condition == lost:
			rank += 4 * region.MaxPeers
		case s.silent && !s.obeys:
			rank += 3 * region.MaxPeers
		case s.silent:
			rank += 2 * region.MaxPeers
		case s.condition == draining:
			rank += region.MaxPeers
		}
		if rank > bestRank || rank == bestRank && p.loads[peer].held > p.loads[best].held {
			best, bestRank = peer, rank
		}
	}
	return best
}

// taker returns the lightest store that can join peers, holds less than below, and has no more than sharing
// of them in its zone, or -1.
func (p *planner) taker(peers []place, bytes, below int64, sharing int) place {
	for _, store := range p.lightest {
		s := &p.loads[store]
		if s.held >= below {
			break
		}
		if p.inZone(peers, s.zone) <= sharing && bytes <= s.room && !slices.Contains(peers, store) {
			return store
		}
	}
	return -1
}

// bestTaker is taker in the least crowded zone that has one.
func (p *planner) bestTaker(peers []place, bytes int64) place {
	// Where every zone is likely to be taken, a look at each store in vain would be most of the work.
	least := 0
	if !slices.ContainsFunc(peers, func(at place) bool { return p.loads[at].condition != working }) && p.zonesOf(peers) == len(p.zones) {
		least = 1
	}
	for sharing := least; sharing <= len(peers); sharing++ {
		if store := p.taker(peers, bytes, math.MaxInt64, sharing); store >= 0 {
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
		peers = without(peers, p.mostSurplus(peers, false))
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
	for r.obstacle == noObstacle && p.isUneven(peers) {
		store := p.bestTaker(peers, bytes)
		if store < 0 || p.inZone(peers, p.loads[store].zone) >= p.crowding(peers)-1 {
			r.obstacle = noTaker
			break
		}
		peers = append(without(peers, p.mostSurplus(peers, true)), store)
	}
	if r.obstacle == noTaker && r.unmeasured && p.bestTaker(peers, 0) >= 0 {
		r.obstacle = unmeasured
	}
	leader := p.leaderAmong(peers, r.leader)
	if leader >= 0 && (leader != r.leader || len(peers) != len(old) || firstMissing(peers, old, -1) >= 0) {
		p.set(index, purpose, peers, leader)
	} else if leader < 0 {
		r.obstacle = noTaker
	}
}

// leaderAmong keeps the present leader if it stays. Otherwise it returns the working peer that leads least, or -1.
func (p *planner) leaderAmong(peers []place, present place) place {
	best := place(-1)
	if slices.Contains(peers, present) {
		if best = present; !p.loads[present].leaving() {
			return present
		}
	}
	for _, peer := range peers {
		if p.loads[peer].condition == working && (best < 0 || p.loads[best].leaving() || p.loads[peer].led < p.loads[best].led) {
			best = peer
		}
	}
	return best
}
