package planner

import (
	"cmp"
	"slices"

	"quarry.example/quarry/api/quarryv1"
)

// cool takes load that has lasted off the stores that are hot. While any is being cooled, so are those that are nearly hot, or
// chance would start more moves every so often.
func (p *planner) cool() {
	before := p.revisions
	if p.coolStores(hotAt); p.revisions != before {
		p.heat.cooledAt = p.heat.readAt
	}
	if p.heat.readAt.Sub(p.heat.cooledAt) < longestDoubt/2 {
		p.coolStores(nearlyHotAt)
	}
}

// setAlarms says at what loads this plan is out of date. A store that no move could cool must first get hotter still.
func (p *planner) setAlarms() {
	settled := !slices.ContainsFunc(p.loads, func(s load) bool { return s.doubted }) && !slices.ContainsFunc(p.changes, func(c change) bool { return c.purpose == Cool })
	for at, id := range p.ids {
		s := &p.loads[at]
		p.heat.gaining[id] = p.isLump(2 * s.gained)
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
	try := func(means func(hotRegion), suits func(*quarryv1.HotRegion) bool) {
		for _, store := range hot {
			for _, hot := range p.loads[store].regions {
				if r := &p.regions[hot.index]; p.excessOf(store) > 0 && suits(hot.HotRegion) && !r.pinned && p.maySplit(r) {
					means(hot)
				}
			}
		}
	}
	// Handing over the lead copies nothing, so that comes before moving.
	for _, means := range []func(hotRegion){p.splitIfTooHot, p.handToCooler, p.moveOrSplit, p.shareOut} {
		try(means, hasLasted)
	}
	// What is left has lasted too, but is spread over so many regions that none is in every report.
	try(p.handToCooler, func(r *quarryv1.HotRegion) bool { return !p.isLump(r.GetRates().GetLoad()) })
}

func (p *planner) hasRoom(taker, giver *load, load float64) bool {
	return taker.peak+load <= coolAt*p.meanFor(giver)
}

func (p *planner) handToCooler(hot hotRegion) {
	p.moveLead(hot.index, p.peersOf(&p.regions[hot.index]), p.hasRoom)
}

func (p *planner) splitIfTooHot(hot hotRegion) {
	if r := &p.regions[hot.index]; !p.hasRoom(new(load), &p.loads[r.leader], float64(r.heat)) {
		p.splitByLoad(hot)
	}
}

func (p *planner) moveOrSplit(hot hotRegion) {
	if !p.moveLead(hot.index, p.lightest, p.hasRoom) {
		p.splitByLoad(hot)
	}
}

// splitByLoad leaves the pieces to be moved once their load is known, so their store need shed no other meanwhile.
func (p *planner) splitByLoad(hot hotRegion) {
	r := &p.regions[hot.index]
	if !hot.divisible() || !p.isLump(float64(r.heat)) {
		return
	}
	if c := p.set(hot.index, Cool, p.peersOf(r), r.leader); c != nil {
		c.keys, r.pinned = hot.GetSplitKeys(), true
		p.loads[r.leader].lasting -= float64(r.heat) - hot.GetHotKeyLoad()
	}
}

// shareOut is for a region that can go nowhere without making a store hot. If its store's lumps alone are too much,
// it goes to one with far less in lumps, which can then shed its other load.
func (p *planner) shareOut(hot hotRegion) {
	gains := func(taker, giver *load, load float64) bool {
		return p.isLump(load) && giver.lumps > coolAt*p.dueOf(giver) && coolAt*(taker.most*taker.lumps+load) <= giver.least*giver.lumps
	}
	// The hottest would be as hot anywhere, so it is the one to stay.
	if r := &p.regions[hot.index]; hot != p.loads[r.leader].regions[0] && !p.moveLead(hot.index, p.peersOf(r), gains) {
		p.moveLead(hot.index, p.lightest, gains)
	}
}

// moveLead gives a region to the coolest of some stores that suits. One that is no peer takes the place of the fullest that it can.
func (p *planner) moveLead(index int, among []place, suits func(taker, giver *load, load float64) bool) bool {
	r, to, replaced := &p.regions[index], place(-1), 0
	peers := slices.SortedFunc(slices.Values(p.peersOf(r)), func(a, b place) int { return p.compareHeld(b, a) })
	for _, store := range among {
		s := &p.loads[store]
		if !s.known || s.doubted || store == r.leader || to >= 0 && s.peak >= p.loads[to].peak || !suits(s, &p.loads[r.leader], float64(r.heat)) || !p.mayLead(r, store) {
			continue
		}
		yields := func(peer place) bool {
			return peer == store || !p.backlog && !r.unmeasured && p.mayReplace(r, peers, peer, store)
		}
		if at := slices.IndexFunc(peers, yields); at >= 0 {
			to, replaced = store, at
		}
	}
	if to >= 0 {
		peers[replaced], p.heat.cooled[p.ids[r.leader]] = to, true
		r.pinned = p.set(index, Cool, peers, to) != nil
	}
	return to >= 0
}
