package planner

import (
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/spread"
	"quarry.example/quarry/placement"
)

// chooseLabels refuses a label that no store has, which would spread nothing.
func (p *planner) chooseLabels() error {
	unused := func(label string) bool {
		return !slices.ContainsFunc(p.stores, func(s client.Store) bool { _, has := s.Labels[label]; return has })
	}
	if p.Spread == nil && !unused(spread.UsualLabel) {
		p.Spread = []string{spread.UsualLabel}
	}
	if len(p.Spread) > placement.MaxSpread {
		return fmt.Errorf("%w: peers can be spread over at most %d labels", client.ErrInvalid, placement.MaxSpread)
	}
	if at := slices.IndexFunc(p.Spread, unused); at >= 0 && len(p.stores) > 0 {
		return fmt.Errorf("%w: no store has the label %q, so peers cannot be spread over it: \"quarry stores\" lists their labels", client.ErrInvalid, p.Spread[at])
	}
	return nil
}

// mostCrowded returns the peer that a working store would do best to replace, the fullest of equals, or -1 if the peers
// are as far apart as they can be.
func (p *planner) mostCrowded(k *reach, peers []place) place {
	best, most := place(-1), spread.Crowding(0)
	for _, peer := range peers {
		own := k.KnownCrowding(peers, peer)
		if own == 0 || own < most || own == most && p.heldBy(peer) <= p.heldBy(best) {
			continue
		}
		if k.CanRelieve(peers, peer) {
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
		if store := p.bestTaker(k, r, others, int64(r.room)); store >= 0 && k.Crowding(others, store) < k.KnownCrowding(others, giver) {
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
	if k.TotalCrowding(peers) <= k.TotalCrowding(old) {
		return false
	}
	for _, joiner := range peers {
		if slices.Contains(old, joiner) {
			continue
		}
		others := without(slices.Clone(peers), joiner)
		own := k.KnownCrowding(others, joiner)
		better := func(store place) bool { return !slices.Contains(peers, store) && k.Crowding(others, store) < own }
		if least, found := k.LeastCrowding(others, peers, 0); found && least < own || slices.ContainsFunc(k.paused, better) {
			return true
		}
	}
	return false
}
