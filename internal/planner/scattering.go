package planner

import "slices"

// scatter gives stores equal numbers of the regions of each range whose rule asks for that, and keeps them from being evened out.
// Load comes before numbers: a store that has no room for more of it is given nothing to lead, or this would undo cooling.
func (p *planner) scatter() {
	for first, end := 0, 0; first < len(p.regions); first = end {
		for end < len(p.regions) && p.regions[end].piece == p.regions[first].piece {
			end++
		}
		if p.policyOf(&p.regions[first]).scatter {
			p.scatterAmong(first, end)
		}
	}
}

// tally counts the regions of one range that each store holds and leads.
type tally struct{ held, led []float64 }

func (t tally) add(peers []place, leader place, regions float64) {
	t.led[leader] += regions
	for _, peer := range peers {
		t.held[peer] += regions
	}
}

func (p *planner) scatterAmong(first, end int) {
	t := tally{make([]float64, len(p.loads)), make([]float64, len(p.loads))}
	var free []int
	for i := first; i < end; i++ {
		r := &p.regions[i]
		peers, leader := p.now(r)
		if c, has := p.ordered[r.id]; has {
			peers, leader = c.peers, c.leader
		}
		t.add(peers, leader, 1)
		if !r.pinned && r.change == 0 && r.lagging == 0 && slices.Contains([]Obstacle{noObstacle, unmeasured, morePeers, ruleUnmet}, r.obstacle) {
			free, r.room = append(free, i), p.mostRoom(r)
		}
		r.scattered = true
	}
	move := func(index int, peers []place, leader place) {
		old, oldLeader := p.now(&p.regions[index])
		t.add(old, oldLeader, -1)
		t.add(peers, leader, 1)
		p.set(index, Scatter, peers, leader)
	}
	p.untilSettled(func() {
		failures := make([]int, len(p.loads))
		for _, i := range free {
			peers, leader := p.now(&p.regions[i])
			if giver, taker := p.bestSwap(&p.regions[i], t.held, failures); taker >= 0 {
				if leader == giver {
					leader = taker
				}
				move(i, append(without(slices.Clone(peers), giver), taker), leader)
			}
		}
	})
	p.untilSettled(func() {
		for _, i := range free {
			r := &p.regions[i]
			peers, leader := p.now(r)
			if at := slices.IndexFunc(peers, func(peer place) bool { return t.led[peer]+1 < t.led[leader] && p.mayLead(r, peer) && p.bears(r, peer) }); at >= 0 {
				move(i, peers, peers[at])
			}
		}
	})
}

func (p *planner) bears(r *entry, store place) bool {
	return p.hasRoom(&p.loads[store], &p.loads[store], float64(r.heat))
}

// bestSwap returns the peer and the store whose counts are furthest apart for their capacities, if a move brings them closer. Otherwise taker is -1.
func (p *planner) bestSwap(r *entry, held []float64, failures []int) (giver, taker place) {
	peers, leader := p.now(r)
	taker, most := -1, 0.0
	for _, peer := range peers {
		if p.cut || p.loads[peer].condition != working || failures[peer] >= patience {
			continue
		}
		failures[peer]++
		for _, store := range p.lightest {
			// Capacities waver where other programs share a disk. Without slack, the odd region would follow the largest for ever.
			slack := 0.5
			if p.loads[peer].scale != p.loads[store].scale {
				slack = max(slack, p.Tolerance*held[store])
			}
			gain := held[peer]*p.loads[peer].scale - (held[store]+1+slack)*p.loads[store].scale
			if gain > most && p.mayReplace(r, peers, peer, store) && (peer != leader || p.bears(r, store)) {
				giver, taker, most, failures[peer] = peer, store, gain, 0
			}
		}
	}
	return giver, taker
}
