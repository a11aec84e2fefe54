package planner

import (
	"cmp"
	"math"
	"slices"
)

// claim says how well a peer would do as a region's leader. The best comes first.
type claim uint8

const (
	preferredClaim claim = iota
	plainClaim
	leavingClaim
	shunnedClaim
	noClaim
)

func (p *planner) claimOf(r *entry, peer place) claim {
	s := &p.loads[peer]
	// A draining store is given the lead only to relieve one that must not have it.
	able := s.condition == working || s.condition == draining && s.obeys && !s.silent && p.loads[r.leader].shunned
	switch {
	case peer != r.leader && (!able || s.shunned || p.isLagging(r, peer)):
		return noClaim
	case s.shunned:
		return shunnedClaim
	case s.leaving():
		return leavingClaim
	case !p.policyOf(r).prefers(peer):
		return plainClaim
	default:
		return preferredClaim
	}
}

// leaderAmong returns the peer with the best claim, or -1 if none has any. Of equals it is the present leader, or else the one that leads least.
func (p *planner) leaderAmong(r *entry, peers []place) place {
	best, bestClaim := place(-1), noClaim
	for _, peer := range peers {
		c := p.claimOf(r, peer)
		if c < bestClaim || c == bestClaim && c != noClaim && best != r.leader && (peer == r.leader || p.ledBy(peer) < p.ledBy(best)) {
			best, bestClaim = peer, c
		}
	}
	return best
}

// needsOtherLeader says whether a region can be given an order, and has a peer with a better claim than its leader.
func (p *planner) needsOtherLeader(r *entry) bool {
	wanted := p.loads[r.leader].shunned || !p.policyOf(r).prefers(r.leader) && r.lagging == 0 && r.edges == 0
	return wanted && r.change == 0 && p.loads[r.leader].obeys && !r.unconfirmed && r.obstacle != hasOrder && r.obstacle != orderWaits &&
		p.leaderAmong(r, p.peersOf(r)) != r.leader
}

// handOver plans only a new leader, which waits for no copy.
func (p *planner) handOver(index int, purpose Purpose) {
	r := &p.regions[index]
	if r.pinned = r.pinned || purpose == Cordon; purpose == Cordon && !p.stores[r.leader].Cordoned {
		purpose = Slow
	}
	p.set(index, purpose, p.peersOf(r), p.leaderAmong(r, p.peersOf(r)))
}

// interimHandOver returns the move that gives a draining leader's place to a peer that stays, or nil if there is none.
func (p *planner) interimHandOver(r *entry, c *change) *Move {
	if p.loads[r.leader].condition != draining {
		return nil
	}
	staying := slices.DeleteFunc(slices.Clone(p.peersOf(r)), func(peer place) bool { return peer == r.leader || !slices.Contains(c.peers, peer) })
	successor := p.leaderAmong(r, staying)
	if slices.Contains(staying, c.leader) && p.claimOf(r, c.leader) != noClaim {
		successor = c.leader
	}
	if successor < 0 {
		return nil
	}
	m := &Move{Purpose: c.purpose, Region: r.id, Leader: p.ids[successor], epoch: r.epoch, interim: true}
	for _, peer := range p.peersOf(r) {
		m.Peers = append(m.Peers, p.ids[peer])
	}
	return m
}

// withPreferred puts one of the peers on a store that is to lead, if none is, and if that leaves them as far apart.
func (p *planner) withPreferred(r *entry, peers []place) []place {
	k := p.policyOf(r)
	if r.obstacle != noObstacle || r.lagging != 0 || r.edges > 0 || slices.ContainsFunc(peers, k.prefers) {
		return peers
	}
	// One that has yet to be copied is the cheapest to replace, and then the fullest.
	weight := func(peer place) int64 {
		if !slices.Contains(p.peersOf(r), peer) {
			return math.MaxInt64
		}
		return p.heldBy(peer)
	}
	for _, giver := range slices.SortedFunc(slices.Values(peers), func(a, b place) int { return cmp.Compare(weight(b), weight(a)) }) {
		others := without(slices.Clone(peers), giver)
		if store := p.taker(k.reach, others, int64(r.room), math.MaxInt64, k.Crowding(others, giver), k.prefers); store >= 0 {
			return append(others, store)
		}
	}
	r.obstacle = ruleUnmet
	return peers
}
