package planner

import (
	"cmp"
	"math"
	"slices"

	"quarry.example/quarry/region"
)

const (
	// aim is the share of the tolerance to which a store outside it is brought, so that a little drift starts no more moves.
	aim = 0.8
	// patience is how many of a store's regions in a row may find no taker before a pass leaves the store alone.
	patience = 256
	// leaderPasses is how many hops a surplus of leadership can make, since it moves only between a region's peers.
	leaderPasses = 6
)

// band is where the working stores' bytes should lie.
type band struct {
	mean, low, high int64
	// over and under mark the stores that were outside the tolerance. They are brought to between low and high.
	over, under []bool
	of          func(place) int64
}

// heldBand is for the bytes that stores hold, as if all had the mean capacity. Leading takes no room, so ledBand is for plain bytes.
func (p *planner) heldBand() *band {
	return p.bandOf(p.heldBy, func(store place) int64 { return p.loads[store].held })
}

func (p *planner) ledBand() *band { return p.bandOf(p.ledBy, p.ledBy) }

func (p *planner) bandOf(of, bytes func(place) int64) *band {
	var sum float64
	for _, store := range p.lightest {
		sum += float64(bytes(store))
	}
	mean := sum / float64(max(len(p.lightest), 1))
	b := &band{
		mean: int64(mean), low: int64(mean * (1 - aim*p.Tolerance)), high: int64(mean * (1 + aim*p.Tolerance)),
		over: make([]bool, len(p.loads)), under: make([]bool, len(p.loads)), of: of,
	}
	for _, store := range p.lightest {
		b.over[store], b.under[store] = float64(of(store)) > mean*(1+p.Tolerance), float64(of(store)) < mean*(1-p.Tolerance)
	}
	return b
}

func (b *band) sheds(store place) bool { return b.over[store] && b.of(store) > b.high }
func (b *band) needs(store place) bool { return b.under[store] && b.of(store) < b.low }

// heldWith returns what a store of the mean capacity would hold, to be as full as this one with so many bytes more.
func (p *planner) heldWith(store place, bytes int64) int64 {
	s := &p.loads[store]
	return int64(min(float64(s.held+bytes)*s.scale, 1<<62))
}

func (p *planner) heldBy(store place) int64 { return p.loads[store].level }
func (p *planner) ledBy(store place) int64  { return p.loads[store].led }

// untilSettled repeats a pass until it finds nothing to move, as the next plan then will. Only the sum of a region's
// moves is ordered, so none is undone. It ends because every move leaves its taker lighter than its giver was.
func (p *planner) untilSettled(pass func()) {
	for before := -1; before != p.revisions; {
		before = p.revisions
		pass()
	}
}

// evenBytes moves peers.
func (p *planner) evenBytes() {
	b := p.heldBand()
	anySheds := func() bool { return slices.ContainsFunc(p.lightest, b.sheds) }
	anyNeeds := func() bool { return slices.ContainsFunc(p.lightest, b.needs) }
	// A move that helps both of its stores comes first, so that the fewest bytes move.
	p.movePeers(func() bool { return anySheds() && anyNeeds() }, b.sheds, func(place) int64 { return b.low })
	p.movePeers(anySheds, b.sheds, func(place) int64 { return b.mean })
	p.movePeers(anyNeeds, func(store place) bool { return p.heldBy(store) > b.mean }, func(place) int64 { return b.low })
	// Zones of unequal size can keep all their stores from the mean. They are still evened out among themselves.
	apart := func(store place) int64 { return p.heldBy(store) - int64(2*p.Tolerance*float64(b.mean)) }
	p.movePeers(func() bool { return anySheds() || anyNeeds() }, func(store place) bool { return apart(store) > p.heldBy(p.lightest[0]) }, apart)
}

// movePeers moves regions from the stores that give to those that hold less than below says, while that is wanted.
func (p *planner) movePeers(wanted func() bool, gives func(place) bool, below func(giver place) int64) {
	if !wanted() {
		return
	}
	failures := make([]int, len(p.loads))
	var space, fullest [region.MaxPeers]place
	p.eachMovable(func(index int, r *entry) bool {
		if r.bytes == 0 {
			return true
		}
		peers, leader := p.now(r)
		givers := slices.DeleteFunc(append(fullest[:0], peers...), func(peer place) bool {
			return p.loads[peer].condition != working || failures[peer] >= patience || !gives(peer)
		})
		slices.SortStableFunc(givers, func(a, b place) int { return cmp.Compare(p.heldBy(b), p.heldBy(a)) })
		for _, giver := range givers {
			others, bytes := without(append(space[:0], peers...), giver), int64(r.bytes)
			k, held := p.policyOf(r).reach, p.heldBy(giver)
			taker := p.taker(k, others, bytes, min(below(giver), held), k.Crowding(others, giver), func(store place) bool {
				// Capacities waver where other programs share a disk. Without slack, the odd region would follow the largest for ever.
				var slack int64
				if p.loads[store].scale != p.loads[giver].scale {
					slack = (bytes + 1) / 2
				}
				return p.heldWith(store, bytes+slack) < held && (leader != giver || p.mayLead(r, store) && p.staysCool(r, store))
			})
			if taker < 0 {
				failures[giver]++
				continue
			}
			if failures[giver] = 0; leader == giver {
				leader = taker
			}
			p.set(index, EvenBytes, append(others, taker), leader)
			return wanted()
		}
		return true
	})
}

// evenLeaders hands regions to other peers, which moves no data.
func (p *planner) evenLeaders() {
	b := p.ledBand()
	p.deferToLoad(b)
	wanted := func() bool {
		return slices.ContainsFunc(p.lightest, func(store place) bool { return b.sheds(store) || b.needs(store) })
	}
	for pass, moved := 0, true; pass < leaderPasses && moved && wanted(); pass++ {
		moved = false
		p.eachMovable(func(index int, r *entry) bool {
			peers, leader := p.now(r)
			to, bytes := leader, int64(r.bytes)
			for _, peer := range peers {
				if p.ledBy(peer) < p.ledBy(to) && p.mayLead(r, peer) && p.staysCool(r, peer) {
					to = peer
				}
			}
			// Later passes also make room for those that no direct move has helped. Stores that a rule prefers may all be above the mean.
			helps := b.sheds(leader) && p.ledBy(to)+bytes <= b.high || b.needs(to) && p.ledBy(leader)-bytes >= b.low ||
				(pass > 1 && p.ledBy(leader) > b.mean && p.ledBy(to) < b.mean || p.policyOf(r).preferred != nil) && p.ledBy(leader)-p.ledBy(to) > b.high-b.mean
			if !helps || bytes == 0 || p.ledBy(leader)-p.ledBy(to) <= bytes {
				return true
			}
			p.set(index, EvenLeaders, peers, to)
			moved = true
			return wanted()
		})
	}
}

// reshape splits and merges the regions that have no other move.
func (p *planner) reshape() {
	held, led := p.heldBand(), p.ledBand()
	// A merge must not make a region that is split again, or one too coarse to even out stores with. An empty one is neither.
	p.small = min(p.MergeBelow, max(uint64(p.Tolerance*float64(led.mean)/4), 1))
	large := uint64(math.MaxUint64)
	if p.SplitAbove > 0 {
		p.small, large = min(p.small, p.SplitAbove/4), p.SplitAbove
	}
	// A merge may need every peer, and a cordoned one is about to stop.
	stopping := func(at place) bool { return p.loads[at].condition == cordoned }
	free := func(r *entry) bool {
		return r.obstacle == noObstacle && r.change == 0 && r.learners == 0 && !r.pinned && !r.scattered && !p.policyOf(r).noMerge &&
			!slices.ContainsFunc(p.peersOf(r), stopping)
	}
	for i := 0; i < len(p.regions) && !p.cut; i++ {
		r := &p.regions[i]
		switch {
		case r.bytes > large && !r.unmeasured && p.maySplit(r):
			p.set(i, Split, p.peersOf(r), r.leader)
		case !free(r):
		case i+1 < len(p.regions) && p.regions[i+1].follows && p.regions[i+1].piece == r.piece && free(&p.regions[i+1]) && r.bytes+p.regions[i+1].bytes < p.small &&
			mayJoin(r, &p.regions[i+1]):
			mover, stays := i, &p.regions[i+1]
			if r.bytes > stays.bytes {
				mover, stays = i+1, r
			}
			if stays.count < p.regions[mover].count || !p.keepsEven(&p.regions[mover], stays, held, led) || !p.coldTogether(&p.regions[mover], stays) {
				continue
			}
			if c := p.set(mover, Merge, p.peersOf(stays), stays.leader); c != nil {
				c.other, c.otherEpoch = stays.id, stays.epoch
				i++
			}
		}
	}
}

// maySplit includes the regions that lack only a store to go to, which their halves may find, or a number of peers.
func (p *planner) maySplit(r *entry) bool {
	return r.change == 0 && (r.obstacle == noObstacle || r.obstacle == noTaker || r.obstacle == ruleUnmet || r.obstacle == unmeasured || r.obstacle == morePeers) &&
		!slices.ContainsFunc(p.peersOf(r), func(at place) bool { return p.loads[at].silent }) && !r.unconfirmed && r.lagging == 0
}

// keepsEven says whether a region can join its neighbour's stores without making other moves necessary.
func (p *planner) keepsEven(r, neighbour *entry, held, led *band) bool {
	bytes, from, to := int64(r.bytes), p.peersOf(r), p.peersOf(neighbour)
	for _, store := range to {
		s := &p.loads[store]
		// Even a region that is empty can have history.
		hasRoom := bytes < s.room
		if !slices.Contains(from, store) && (s.condition != working || !hasRoom || bytes > 0 && p.heldWith(store, bytes) > held.high) {
			return false
		}
	}
	for _, store := range from {
		if !slices.Contains(to, store) && bytes > 0 && p.heldWith(store, -bytes) < held.low {
			return false
		}
	}
	return r.leader == neighbour.leader || bytes == 0 || p.ledBy(neighbour.leader)+bytes <= led.high && p.ledBy(r.leader)-bytes >= led.low
}
