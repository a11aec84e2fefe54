package planner

import "slices"

// resume takes up the moves that the last plan had yet to order, where they still fit. One that evened out anew from half way
// could choose otherwise, and undo what has been done, again and again.
func (p *planner) resume(unordered []*Move) {
	if len(unordered) == 0 {
		return
	}
	byRegion := make(map[uint64]*Move, len(unordered))
	for _, m := range unordered {
		if m.Purpose <= EvenLeaders {
			byRegion[m.Region] = m
		}
	}
	p.eachMovable(func(index int, r *entry) bool {
		if m := byRegion[r.id]; m != nil && m.epoch == r.epoch && p.suitsLoad(m, r) {
			p.resumeMove(index, m)
		}
		return true
	})
}

// suitsLoad says whether a move still fits its store's load. On a hot store, a hot region is left free for cooling, which
// would otherwise wait for the move's turn.
func (p *planner) suitsLoad(m *Move, r *entry) bool {
	storeIsHot := p.excessOf(r.leader) > 0
	if m.Purpose == Cool {
		return storeIsHot
	}
	return !storeIsHot || !r.hot
}

func (p *planner) resumeMove(index int, m *Move) {
	r := &p.regions[index]
	planned, plannedLeader := p.now(r)
	var peers []place
	for _, id := range m.Peers {
		at, known := p.places[id]
		if !known {
			return
		}
		s, kept := &p.loads[at], slices.Contains(planned, at)
		if s.condition != working && (!kept || id == m.Leader) || id == m.Leader && s.shunned || !kept && s.room < int64(r.room) {
			return
		}
		peers = append(peers, at)
	}
	leader := p.places[m.Leader]
	if len(peers) == len(planned) && p.mostCrowded(p.policyOf(r).reach, peers) < 0 && (leader != plannedLeader || firstMissing(peers, planned, -1) >= 0) {
		purpose := max(m.Purpose, EvenBytes)
		if m.Purpose == Cool {
			purpose, r.pinned = Cool, true
		}
		p.set(index, purpose, peers, leader)
	}
}
