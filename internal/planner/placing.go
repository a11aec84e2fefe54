package planner

import (
	"cmp"
	"math"
	"slices"

	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// stride spreads the moves over the keys: taking them from the start would leave the first keys on too few stores.
const stride = 61

// eachMovable visits the measured regions that nothing holds up, from all over the range, until visit returns false or the plan is full.
func (p *planner) eachMovable(visit func(index int, r *entry) bool) {
	for offset := range stride {
		for i := offset; i < len(p.regions); i += stride {
			if r := &p.regions[i]; r.obstacle == noObstacle && !r.unmeasured && !r.pinned && !r.scattered && (p.cut || !visit(i, r)) {
				return
			}
		}
	}
}

// placeAll gives each region the peers and the leader that its rule asks for, on stores that stay, as far apart as can be.
func (p *planner) placeAll() {
	var misplaced [Spread + 1][]int
	for i := range p.regions {
		r := &p.regions[i]
		if r.obstacle != noObstacle {
			continue
		}
		purpose := p.examine(r)
		if p.loads[r.leader].shunned && p.plansFor(Cordon) && (purpose != Repair || !p.plansFor(Repair)) && p.needsOtherLeader(r) {
			purpose = Cordon
		}
		if purpose != 0 && (p.plansFor(purpose) || len(p.Drain) > 0 && slices.ContainsFunc(p.peers[r.first:][:r.count+r.learners], p.isToBeEmptied)) {
			misplaced[purpose] = append(misplaced[purpose], i)
		}
	}
	p.changes = make([]change, 0, min(len(slices.Concat(misplaced[:]...)), p.MaxMoves))
	p.repair(misplaced[Repair])
	for _, i := range misplaced[Cordon] {
		p.handOver(i, Cordon)
	}
	// Small regions must not use up the only room that a large one fits into.
	slices.SortStableFunc(misplaced[Drain], func(a, b int) int { return cmp.Compare(p.regions[b].room, p.regions[a].room) })
	for purpose := Drain; purpose <= Spread; purpose++ {
		for _, i := range p.surestFirst(misplaced[purpose]) {
			// Past the plan's end, only a drain needs to know what holds it up.
			if !p.cut || purpose == Drain {
				p.place(i, purpose)
			}
		}
	}
	for i := 0; i < len(p.regions) && p.plansFor(Rule); i++ {
		switch r := &p.regions[i]; {
		case !p.needsOtherLeader(r):
		case p.loads[r.leader].shunned:
			p.handOver(i, Cordon)
		default:
			p.handOver(i, Rule)
		}
	}
}

// surestFirst puts those regions last that are given more room than they are likely to need.
func (p *planner) surestFirst(indexes []int) []int {
	var doubtful []int
	sure := slices.DeleteFunc(indexes, func(i int) bool {
		r := &p.regions[i]
		if p.mostRoom(r) > r.room {
			doubtful = append(doubtful, i)
		}
		return p.mostRoom(r) > r.room
	})
	return append(sure, doubtful...)
}

// repair has the stores take turns, each with as much as it can receive at once. The lightest would otherwise get every
// copy, and the regions would wait for that one store. Later plans even out what this leaves.
func (p *planner) repair(indexes []int) {
	enqueue := func(store place, bytes uint64) {
		p.update(store, func(s *load) {
			s.queued += int64(bytes)
			s.turns = int64(uint64(s.queued) / max(p.StoreBytes, 1))
		})
	}
	for store := range p.loads {
		enqueue(place(store), 0)
	}
	for _, i := range p.surestFirst(indexes) {
		p.place(i, Repair)
		r := &p.regions[i]
		r.pinned = r.pinned || r.stalled != 0
		peers, _ := p.now(r)
		for _, peer := range peers {
			if !slices.Contains(p.peersOf(r), peer) {
				enqueue(peer, r.bytes)
				p.backlog = p.backlog || p.loads[peer].turns > 0
			}
		}
	}
	for store := range p.loads {
		p.update(place(store), func(s *load) { s.turns = 0 })
	}
}

// examine returns what a region needs most, or 0, and notes what holds it up.
func (p *planner) examine(r *entry) (need Purpose) {
	k, peers, wanted := p.policyOf(r), p.peersOf(r), p.peersFor(r)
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
	case conditions[lost] > 0 || r.stalled != 0 || len(peers) > wanted || len(peers) < min(wanted, placement.SafePeers):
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
	case r.edges > 0:
		// It is split first.
	case len(peers) < wanted || slices.ContainsFunc(peers, func(peer place) bool { return !k.allowed[peer] }) || !slices.ContainsFunc(peers, k.prefers):
		return Rule
	case p.mostCrowded(k.reach, peers) >= 0:
		return Spread
	case r.unmeasured:
		r.obstacle = unmeasured
	case k.peers == 0 && len(peers) > p.usual:
		r.obstacle = morePeers
	}
	return 0
}

// mostSurplus returns the one of some peers to drop first: one that is lost, down, silent, lagging, draining or against the rule, in
// that order, or else the fullest of the most crowded. A cordoned one comes before a draining one, if the rest would be no majority.
func (p *planner) mostSurplus(r *entry, peers, among []place) place {
	k, stopping := p.policyOf(r), 0
	for _, peer := range peers {
		if p.isCordoned(peer) {
			stopping++
		}
	}
	tooManyStop := stopping > 0 && 2*stopping >= p.peersFor(r)
	rank := func(peer place) int {
		s := &p.loads[peer]
		return slices.Index([]bool{
			s.condition == lost, s.silent && !s.obeys, s.silent, p.isLagging(r, peer), tooManyStop && p.isCordoned(peer), s.condition == draining, !k.allowed[peer], true,
		}, true)
	}
	favour := func(peer place) int { return slices.Index([]bool{!k.prefers(peer), true}, true) }
	return slices.MinFunc(among, func(a, b place) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(k.Crowding(peers, b), k.Crowding(peers, a)), favour(a)-favour(b), cmp.Compare(p.heldBy(b), p.heldBy(a)))
	})
}

func (p *planner) isCordoned(store place) bool {
	return int(store) < len(p.stores) && p.stores[store].Cordoned
}

// taker returns the lightest store that suits, can join peers, holds less than below, and is at most so crowded beside them, or -1.
func (p *planner) taker(k *reach, peers []place, bytes, below int64, most spread.Crowding, suits func(place) bool) place {
	for _, store := range p.lightest {
		if p.heldBy(store) >= below {
			break
		}
		if k.allowed[store] && bytes <= p.loads[store].room && suits(store) && k.Crowding(peers, store) <= most && !slices.Contains(peers, store) {
			return store
		}
	}
	return -1
}

// bestTaker is the taker that is least crowded. A stalled peer does not replace itself, and a store that has failed the region is a last resort.
func (p *planner) bestTaker(k *reach, r *entry, peers []place, bytes int64) place {
	if bytes > k.roomiest {
		return -1
	}
	fits := func(store place) bool { return r.stalled == 0 || !p.isAmong(r, r.stalled, store) }
	for failures := range len(p.failed[r.id]) + len(p.refused[r.id]) + 1 {
		suits := func(store place) bool { return fits(store) && p.failures(r, store) <= failures }
		for least, found := k.LeastCrowding(peers, peers, 0); found; least, found = k.LeastCrowding(peers, peers, least+1) {
			if store := p.taker(k, peers, bytes, math.MaxInt64, least, suits); store >= 0 {
				return store
			}
		}
	}
	// Once they are all full, millions of regions need not each try every store.
	k.roomiest = math.MinInt64
	for _, store := range k.Stores {
		k.roomiest = max(k.roomiest, p.loads[store].room)
	}
	return -1
}

// fill adds takers to a region's peers until they are as many as wanted, or there is none.
func (p *planner) fill(k *reach, r *entry, peers []place, wanted int) []place {
	for len(peers) < wanted {
		store := p.bestTaker(k, r, peers, int64(p.mostRoom(r)))
		if store < 0 && p.mostRoom(r) > r.room {
			store = p.bestTaker(k, r, peers, int64(r.room))
		}
		if store < 0 {
			break
		}
		peers = append(peers, store)
	}
	return peers
}

// choosePeers returns as many as a region is to have, or as near to that as can be. No copy is dropped that has not been replaced.
func (p *planner) choosePeers(r *entry, peers []place) []place {
	k, wanted := p.policyOf(r), p.peersFor(r)
	for len(peers) > wanted {
		peers = without(peers, p.mostSurplus(r, peers, peers))
	}
	var live, dead []place
	peers = slices.DeleteFunc(peers, func(peer place) bool {
		switch s := &p.loads[peer]; {
		case s.condition == lost || p.isAmong(r, r.stalled, peer):
			dead = append(dead, peer)
		case s.leaving() || !k.allowed[peer] && r.edges == 0:
			live = append(live, peer)
		default:
			return false
		}
		return true
	})
	switch peers = p.fill(k.reach, r, peers, wanted); {
	case len(peers) == wanted:
		return peers
	case k.reach != k.anywhere:
		r.obstacle = ruleUnmet
	case k.peers == 0 && len(peers) >= p.usual:
		r.obstacle = morePeers
	default:
		r.obstacle = noTaker
	}
	// A copy on the wrong store is better than none.
	peers = append(p.fill(k.anywhere, r, append(peers, live...), min(wanted, max(int(r.count), placement.SafePeers))), dead...)
	for leaving := slices.Concat(live, dead); len(peers) > wanted; {
		surplus := p.mostSurplus(r, peers, leaving)
		peers, leaving = without(peers, surplus), without(leaving, surplus)
	}
	return peers
}

func (p *planner) place(index int, purpose Purpose) {
	r := &p.regions[index]
	// A missing copy does not wait for a size that may never come.
	if purpose != Repair {
		r.room = p.mostRoom(r)
	}
	var space [2 * region.MaxPeers]place
	k, old := p.policyOf(r), p.peersOf(r)
	peers := p.choosePeers(r, append(space[:0], old...))
	if r.lagging != 0 && p.realCopies(r, peers) < min(p.realCopies(r, old), p.peersFor(r)) {
		r.obstacle = peerLagging
		return
	}
	if (purpose == Drain || purpose == Rule) && k.crowdsNeedlessly(old, peers) {
		r.obstacle = crowded
		return
	}
	peers = p.withPreferred(r, p.spreadOut(r, peers))
	if (r.obstacle == noTaker || r.obstacle == ruleUnmet) && r.unmeasured && p.bestTaker(k.reach, r, peers, 0) >= 0 {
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
