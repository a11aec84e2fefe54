package rebalance

import (
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

const (
	// maxLabels is how many labels a plan can spread over. Each has labelBits of a crowding.
	maxLabels, labelBits = placement.MaxSpread, 6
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

// topology is where each store is, by so many labels.
type topology struct {
	levels int
	sites  []site
}

func (p *planner) locateStores(spread []string) *topology {
	t, first := &topology{len(spread), make([]site, len(p.loads))}, map[string]place{}
	for i := range t.sites {
		s, path := &t.sites[i], ""
		for level, label := range spread {
			value, has := p.labelsOf(i)[label]
			path += fmt.Sprintf("%t%q", has, value)
			if _, seen := first[path]; !seen || !has {
				first[path] = place(i)
			}
			if s.domains[level], s.doubt = first[path], s.doubt<<labelBits; !has {
				s.doubt |= 1
			}
		}
	}
	return t
}

// knownCrowding is crowding without the doubt. peers may include the store.
func (t *topology) knownCrowding(peers []place, store place) (sum crowding) {
	own := &t.sites[store].domains
	for level := range t.levels {
		sum <<= labelBits
		for _, peer := range peers {
			if peer != store && t.sites[peer].domains[level] == own[level] {
				sum += 2
			}
		}
	}
	return sum
}

func (t *topology) crowding(others []place, store place) crowding {
	if len(others) == 0 {
		return 0
	}
	return t.knownCrowding(others, store) + t.sites[store].doubt
}

// totalCrowding falls with each change that spreads peers better.
func (t *topology) totalCrowding(peers []place) (sum float64) {
	for _, peer := range peers {
		sum += float64(t.knownCrowding(peers, peer))
	}
	return sum
}

// leastCrowding returns the least, from some on, that a working store outside of peers would have beside others.
func (k *reach) leastCrowding(others, peers []place, from crowding) (least crowding, found bool) {
	for _, stores := range k.groups {
		if at := slices.IndexFunc(stores, func(store place) bool { return !slices.Contains(peers, store) }); at >= 0 {
			if c := k.crowding(others, stores[at]); c >= from && (!found || c < least) {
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
func (p *planner) mostCrowded(k *reach, peers []place) place {
	var space [2 * region.MaxPeers]place
	best, most := place(-1), crowding(0)
	for _, peer := range peers {
		own := k.knownCrowding(peers, peer)
		if own == 0 || own < most || own == most && p.heldBy(peer) <= p.heldBy(best) {
			continue
		}
		if least, found := k.leastCrowding(without(append(space[:0], peers...), peer), peers, 0); found && least < own {
			best, most = peer, own
		}
	}
	return best
}

// spreadOut replaces peers until they are as far apart as they can be, unless something holds their region up.
func (p *planner) spreadOut(r *entry, peers []place) []place {
	k := p.policyOf(r).reach
	for giver := p.mostCrowded(k, peers); r.obstacle == noObstacle && r.lagging == 0 && giver >= 0; giver = p.mostCrowded(k, peers) {
		others := without(slices.Clone(peers), giver)
		if store := p.bestTaker(k, r, others, int64(r.room)); store >= 0 && k.crowding(others, store) < k.knownCrowding(others, giver) {
			peers = append(without(peers, giver), store)
		} else {
			r.obstacle = noTaker
		}
	}
	return peers
}

// crowdsNeedlessly says whether a move would leave peers closer together than they were, although a store that stays
// could keep them apart, if only it could take one.
func (k *reach) crowdsNeedlessly(old, peers []place) bool {
	if k.totalCrowding(peers) <= k.totalCrowding(old) {
		return false
	}
	for _, joiner := range peers {
		if slices.Contains(old, joiner) {
			continue
		}
		others := without(slices.Clone(peers), joiner)
		own := k.knownCrowding(others, joiner)
		better := func(store place) bool { return !slices.Contains(peers, store) && k.crowding(others, store) < own }
		if least, found := k.leastCrowding(others, peers, 0); found && least < own || slices.ContainsFunc(k.paused, better) {
			return true
		}
	}
	return false
}
