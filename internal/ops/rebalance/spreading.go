package rebalance

import (
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const (
	// maxLabels is how many labels a plan can spread over. Each has labelBits of a crowding.
	maxLabels, labelBits = 8, 6
	usualLabel           = "zone"
)

// crowding says how badly a store goes with a region's other peers. For each label, the first in the highest bits, it has
// twice the number that share the store's value, or 1 if the store lacks the label and so may share anybody's. A later label
// therefore only decides between stores that the earlier ones find equal.
type crowding uint64

// site is where a store is.
type site struct {
	// domains numbers the store's value of each label, within its values of the earlier ones. Without the label it has a number to itself.
	domains [maxLabels]place
	// doubt is the part of its crowding that comes of the labels which it lacks.
	doubt crowding
}

// chooseLabels refuses a label that no store has, which would spread nothing.
func (p *planner) chooseLabels() error {
	unused := func(label string) bool {
		return !slices.ContainsFunc(p.stores, func(s client.Store) bool { _, has := s.Labels[label]; return has })
	}
	if p.Spread == nil && !unused(usualLabel) {
		p.Spread = []string{usualLabel}
	}
	if len(p.Spread) > maxLabels {
		return fmt.Errorf("%w: peers can be spread over at most %d labels", client.ErrInvalid, maxLabels)
	}
	if at := slices.IndexFunc(p.Spread, unused); at >= 0 && len(p.stores) > 0 {
		return fmt.Errorf("%w: no store has the label %q, so peers cannot be spread over it: \"quarry stores\" lists their labels", client.ErrInvalid, p.Spread[at])
	}
	return nil
}

// locateStores works out each store's site, and groups the working stores by it.
func (p *planner) locateStores() {
	first, groups := map[string]place{}, map[site]int{}
	for i := range p.loads {
		s, path := &p.loads[i], ""
		var labels map[string]string
		if i < len(p.stores) {
			labels = p.stores[i].Labels
		}
		for level, label := range p.Spread {
			value, has := labels[label]
			path += fmt.Sprintf("%t%q", has, value)
			if _, seen := first[path]; !seen || !has {
				first[path] = place(i)
			}
			if s.domains[level], s.doubt = first[path], s.doubt<<labelBits; !has {
				s.doubt |= 1
			}
		}
		if s.condition == resting {
			p.resting = append(p.resting, place(i))
		}
		if s.condition != working {
			continue
		}
		if _, seen := groups[s.site]; !seen {
			groups[s.site], p.sites = len(p.sites), append(p.sites, nil)
		}
		p.sites[groups[s.site]] = append(p.sites[groups[s.site]], place(i))
	}
}

// knownCrowding is crowding without the doubt. peers may include the store.
func (p *planner) knownCrowding(peers []place, store place) (sum crowding) {
	own := &p.loads[store].domains
	for level := range p.Spread {
		sum <<= labelBits
		for _, peer := range peers {
			if peer != store && p.loads[peer].domains[level] == own[level] {
				sum += 2
			}
		}
	}
	return sum
}

func (p *planner) crowding(others []place, store place) crowding {
	if len(others) == 0 {
		return 0
	}
	return p.knownCrowding(others, store) + p.loads[store].doubt
}

// totalCrowding falls with each change that spreads peers better.
func (p *planner) totalCrowding(peers []place) (sum float64) {
	for _, peer := range peers {
		sum += float64(p.knownCrowding(peers, peer))
	}
	return sum
}

// leastCrowding returns the least, from some on, that a working store outside of peers would have beside others.
func (p *planner) leastCrowding(others, peers []place, from crowding) (least crowding, found bool) {
	for _, stores := range p.sites {
		if at := slices.IndexFunc(stores, func(store place) bool { return !slices.Contains(peers, store) }); at >= 0 {
			if c := p.crowding(others, stores[at]); c >= from && (!found || c < least) {
				least, found = c, true
			}
			if found && least == from {
				break
			}
		}
	}
	return least, found
}

// mostCrowded returns the peer that a working store would do best to replace, the fullest of equals, or -1 if the peers
// are as far apart as they can be. A peer is not moved only because its store lacks a label.
func (p *planner) mostCrowded(peers []place) place {
	var space [2 * region.MaxPeers]place
	best, most := place(-1), crowding(0)
	for _, peer := range peers {
		own := p.knownCrowding(peers, peer)
		if own == 0 || own < most || own == most && p.loads[peer].held <= p.loads[best].held {
			continue
		}
		if least, found := p.leastCrowding(without(append(space[:0], peers...), peer), peers, 0); found && least < own {
			best, most = peer, own
		}
	}
	return best
}

// spreadOut replaces peers until they are as far apart as they can be, unless something holds their region up.
func (p *planner) spreadOut(r *entry, peers []place) []place {
	for giver := p.mostCrowded(peers); r.obstacle == noObstacle && r.lagging == 0 && giver >= 0; giver = p.mostCrowded(peers) {
		others := without(slices.Clone(peers), giver)
		if store := p.bestTaker(others, int64(r.room)); store >= 0 && p.crowding(others, store) < p.knownCrowding(others, giver) {
			peers = append(without(peers, giver), store)
		} else {
			r.obstacle = noTaker
		}
	}
	return peers
}

// crowdsNeedlessly says whether a drain would leave peers closer together than they were, although a store that stays
// could keep them apart, if only it answered or had room.
func (p *planner) crowdsNeedlessly(old, peers []place) bool {
	if p.totalCrowding(peers) <= p.totalCrowding(old) {
		return false
	}
	for _, joiner := range peers {
		if slices.Contains(old, joiner) {
			continue
		}
		others := without(slices.Clone(peers), joiner)
		own := p.knownCrowding(others, joiner)
		better := func(store place) bool { return !slices.Contains(peers, store) && p.crowding(others, store) < own }
		if least, found := p.leastCrowding(others, peers, 0); found && least < own || slices.ContainsFunc(p.resting, better) {
			return true
		}
	}
	return false
}
