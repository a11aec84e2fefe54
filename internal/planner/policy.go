package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/placement"
)

// policy is the rule of one piece of the layout's index, worked out for the stores as they are.
type policy struct {
	*reach
	// anywhere is the reach that it would have if it required no labels.
	anywhere *reach
	// peers is 0 if that is as many as most regions have.
	peers int
	// keeps says that no region loses a peer: their number is inferred, or too few stores are allowed.
	keeps            bool
	noMerge, scatter bool
}

// reach is the stores that a rule can use, and where they are. Rules with the same labels share one.
type reach struct {
	// Takers are the allowed stores that are working.
	*spread.Takers
	allowed []bool
	// staying counts the allowed stores that are not leaving.
	staying int
	// roomiest is at least the room of each that is working.
	roomiest int64
	// preferred marks those that are to lead. It is nil unless one of them is working.
	preferred []bool
	// paused has those that are resting or cordoned.
	paused []place
}

func (k *reach) prefers(store place) bool { return k.preferred == nil || k.preferred[store] }

func (p *planner) policyOf(r *entry) *policy { return &p.policies[r.piece] }

func (p *planner) labelsOf(store int) map[string]string {
	if store >= len(p.stores) {
		return nil
	}
	return p.stores[store].Labels
}

// makePolicies takes the options as the widest rule of all.
func (p *planner) makePolicies() {
	topologies, reaches, stores := map[string]*spread.Topology{}, map[string]*reach{}, make([]map[string]string, len(p.loads))
	for i := range stores {
		stores[i] = p.labelsOf(i)
	}
	reachOf := func(over []string, require, leaders placement.Selector) *reach {
		labels := fmt.Sprintf("%q", over)
		if topologies[labels] == nil {
			topologies[labels] = spread.NewTopology(over, stores)
		}
		name := fmt.Sprintf("%s%q", labels, []map[string][]string{require, leaders})
		if reaches[name] == nil {
			reaches[name] = p.newReach(topologies[labels], require, leaders)
		}
		return reaches[name]
	}
	for _, rule := range p.index {
		if rule.Spread == nil {
			rule.Spread = p.Spread
		}
		if p.claims {
			rule.Peers = 1
		}
		k := policy{
			reach: reachOf(rule.Spread, rule.Require, rule.Leaders), anywhere: reachOf(rule.Spread, nil, rule.Leaders),
			peers: cmp.Or(rule.Peers, p.Peers), noMerge: rule.NoMerge, scatter: rule.Scatter,
		}
		k.keeps = k.peers == 0 || k.staying < k.peers && k.reach != k.anywhere
		p.policies = append(p.policies, k)
	}
}

func (p *planner) newReach(t *spread.Topology, require, leaders placement.Selector) *reach {
	k, takers := &reach{roomiest: math.MaxInt64, allowed: make([]bool, len(p.loads))}, []place{}
	preferred := make([]bool, len(p.loads))
	for i := range p.loads {
		s := &p.loads[i]
		if k.allowed[i] = require.Matches(p.labelsOf(i)); !k.allowed[i] || s.leaving() {
			continue
		}
		k.staying++
		switch preferred[i] = leaders.Matches(p.labelsOf(i)); s.condition {
		case resting, cordoned:
			k.paused = append(k.paused, place(i))
		case working:
			takers = append(takers, place(i))
			if len(leaders) > 0 && preferred[i] {
				k.preferred = preferred
			}
		default:
		}
	}
	k.Takers = t.Takers(takers)
	return k
}

// peersFor returns how many peers a region is to have. Until it has been split at its rules' ends, it loses none, and gets
// only those that all its keys need.
func (p *planner) peersFor(r *entry) int {
	peers := placement.MaxPeers
	for i := range int(r.edges) + 1 {
		peers = min(peers, cmp.Or(p.policies[int(r.piece)+i].peers, p.Peers))
	}
	if p.keepsPeers(r) {
		return max(peers, min(int(r.count), placement.MaxPeers))
	}
	return peers
}

func (p *planner) keepsPeers(r *entry) bool { return p.policyOf(r).keeps || r.edges > 0 }

// mayLead says whether a store can be given a region to lead for the sake of evenness.
func (p *planner) mayLead(r *entry, store place) bool {
	s := &p.loads[store]
	return s.condition == working && !s.shunned && p.policyOf(r).prefers(store) && (r.lagging == 0 || !p.isLagging(r, store))
}

// mayReplace says whether taker can have giver's place among a region's peers, and its lead if it has that, at no cost to the region's rule.
func (p *planner) mayReplace(r *entry, peers []place, giver, taker place) bool {
	var space [placement.MaxPeers + 1]place
	k, others := p.policyOf(r), without(append(space[:0], peers...), giver)
	_, leader := p.now(r)
	return p.loads[taker].condition == working && k.allowed[taker] && int64(r.room) <= p.loads[taker].room && !slices.Contains(peers, taker) &&
		k.Crowding(others, taker) <= k.Crowding(others, giver) && (giver != leader || p.mayLead(r, taker))
}

// splitAtEdges splits the regions that have the end of a rule inside them.
func (p *planner) splitAtEdges() {
	for i := range p.regions {
		r := &p.regions[i]
		if r.edges == 0 || !p.maySplit(r) {
			continue
		}
		if c := p.set(i, Rule, p.peersOf(r), r.leader); c != nil {
			for _, next := range p.index[r.piece+1:][:r.edges] {
				c.keys = append(c.keys, next.Range.Start)
			}
		}
	}
}
