package rebalance

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/transport/wire"
)

// cool takes load that has lasted off the stores that are hot. Those that nearly are go with them, or chance would
// make one of them hot every so often.
func (p *planner) cool() {
	before := p.revisions
	if p.coolStores(hotAt); p.revisions != before {
		p.coolStores(coolAt)
	}
}

// setAlarms says at what loads this plan is out of date. A store that no move could cool must first get hotter still.
func (p *planner) setAlarms() {
	settled := !slices.ContainsFunc(p.loads, func(s load) bool { return s.doubted }) && !slices.ContainsFunc(p.changes, func(c change) bool { return c.purpose == Cool })
	for at, id := range p.ids {
		s := &p.loads[at]
		if p.heat.alarms[id] = hotAt * p.dueOf(s); settled && s.lasting > p.heat.alarms[id] {
			p.heat.alarms[id] = hotAt * s.lasting
		}
	}
}

func (p *planner) excessOf(store place) float64 {
	return p.loads[store].lasting - coolAt*p.dueOf(&p.loads[store])
}

func (p *planner) coolStores(above float64) {
	hot := slices.DeleteFunc(slices.Clone(p.lightest), func(store place) bool {
		s := &p.loads[store]
		return s.doubted || s.lasting <= above*p.dueOf(s)
	})
	slices.SortStableFunc(hot, func(a, b place) int { return cmp.Compare(p.loads[b].lasting, p.loads[a].lasting) })
	// thin marks those whose load is spread so thinly that their hot regions are not half the cure.
	thin := make([]bool, len(p.loads))
	for _, store := range hot {
		s, excess := &p.loads[store], p.excessOf(store)
		slices.SortFunc(s.regions, func(a, b hotRegion) int { return wire.HottestFirst(a.HotRegion, b.HotRegion) })
		// Handing over the lead copies nothing, so that comes first.
		for _, means := range []func(hotRegion){p.handToCooler, p.moveOrSplit, p.shareOut} {
			for _, hot := range s.regions {
				if r := &p.regions[hot.index]; p.excessOf(store) > 0 && hasLasted(hot.HotRegion) && !r.pinned && p.maySplit(r) {
					means(hot)
				}
			}
		}
		thin[store] = p.excessOf(store) > excess/2
	}
	if !slices.Contains(thin, true) {
		return
	}
	p.eachMovable(func(index int, r *entry) bool {
		if thin[r.leader] && r.change == 0 && r.heat > 0 && !p.isLump(float64(r.heat)) && p.excessOf(r.leader) > 0 {
			p.handToCooler(hotRegion{index: index})
		}
		return true
	})
}

func (p *planner) hasRoom(taker, _ *load, load float64) bool {
	return taker.peak+load <= coolAt*p.meanLoad
}

func (p *planner) handToCooler(hot hotRegion) {
	p.moveLead(hot.index, p.peersOf(&p.regions[hot.index]), p.hasRoom)
}

// moveOrSplit splits a region that no store has room for. Its pieces are moved once their load is known, so its store need shed no other meanwhile.
func (p *planner) moveOrSplit(hot hotRegion) {
	r := &p.regions[hot.index]
	if p.moveLead(hot.index, p.lightest, p.hasRoom) || !hot.divisible() || !p.isLump(float64(r.heat)) {
		return
	}
	if c := p.set(hot.index, Cool, p.peersOf(r), r.leader); c != nil {
		c.keys, r.pinned = hot.GetSplitKeys(), true
		p.loads[r.leader].lasting -= float64(r.heat) - hot.GetHotKeyLoad()
	}
}

// shareOut is for a region that can go nowhere without making a store hot. It goes to one that stays the cooler, as where a rule
// leaves only a few to lead. If its store's lumps alone are too much, it goes to one with far less in lumps, which can then shed its other load.
func (p *planner) shareOut(hot hotRegion) {
	gains := func(taker, giver *load, load float64) bool {
		return hotAt*(taker.peak+load) <= giver.lasting || p.isLump(load) && giver.lumps > coolAt*p.dueOf(giver) && coolAt*(taker.lumps+load) <= giver.lumps
	}
	// The hottest would be as hot anywhere, so it is the one to stay.
	if r := &p.regions[hot.index]; hot != p.loads[r.leader].regions[0] && !p.moveLead(hot.index, p.peersOf(r), gains) {
		p.moveLead(hot.index, p.lightest, gains)
	}
}

// moveLead gives a region to the coolest of some stores that suits. One that is no peer takes the leader's place.
func (p *planner) moveLead(index int, among []place, suits func(taker, giver *load, load float64) bool) bool {
	r, to := &p.regions[index], place(-1)
	peers := p.peersOf(r)
	for _, store := range among {
		s := &p.loads[store]
		if s.known && !s.doubted && store != r.leader && (to < 0 || s.peak < p.loads[to].peak) && suits(s, &p.loads[r.leader], float64(r.heat)) && p.mayLead(r, store) &&
			(slices.Contains(peers, store) || !p.backlog && !r.unmeasured && p.mayReplace(r, peers, r.leader, store)) {
			to = store
		}
	}
	if to < 0 {
		return false
	}
	if !slices.Contains(peers, to) {
		peers = append(without(slices.Clone(peers), r.leader), to)
	}
	r.pinned = p.set(index, Cool, peers, to) != nil
	return true
}
