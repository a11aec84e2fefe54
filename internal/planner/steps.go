package planner

import (
	"cmp"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Steps returns the steps that give a region other peers and a leader. They are swaps if all of its stores that are
// not down say that they can swap.
func Steps(r *region.Region, peers []uint64, leader uint64, stores []client.Store) []client.Step {
	return newRoster(stores).steps(r, peers, leader)
}

func (stores roster) steps(r *region.Region, peers []uint64, leader uint64) []client.Step {
	r = stores.ranked(r)
	if slices.ContainsFunc(slices.Concat(r.Peers, peers), func(id uint64) bool { return !stores.isDown(id) && !stores.byID[id].SwapsPeers }) {
		return client.MoveSteps(r, peers, leader)
	}
	return client.SwapSteps(r, peers, leader)
}

// ranked returns a copy of r in which the peers that are to go first come first, and those that cannot be given the lead count as lagging.
func (stores roster) ranked(r *region.Region) *region.Region {
	ranked := r.Clone()
	absence := func(peer uint64) int {
		return slices.Index([]bool{stores.isDown(peer), stores.isSilent(peer), !r.CaughtUp(peer), stores.isCordoned(peer), true}, true)
	}
	slices.SortStableFunc(ranked.Peers, func(a, b uint64) int { return cmp.Compare(absence(a), absence(b)) })
	ranked.Roles = &region.Roles{Learners: r.Learners()}
	for _, peer := range r.Peers {
		if stores.isSilent(peer) || stores.isCordoned(peer) || !r.CaughtUp(peer) {
			ranked.Roles.Lagging = append(ranked.Roles.Lagging, peer)
		}
	}
	return &ranked
}

func (m *Move) order(r, other *region.Region, stores roster) client.Order {
	o := client.Order{Region: *r, Purpose: m.Purpose.String()}
	if m.Purpose == Split || m.keys != nil || m.tenants.Separator != nil {
		o.Steps = []client.Step{splitStep(m.keys)}
		o.Steps[0].Tenants = m.tenants
		return o
	}
	r = stores.ranked(r)
	o.Steps = m.dropSurplus(r)
	if o.Steps = append(o.Steps, stores.steps(r, m.Peers, m.Leader)...); m.Purpose == Merge {
		o.Other, o.Steps = *other, append(o.Steps, client.Step{Kind: client.Merge})
	}
	return o
}

// splitStep has as many of the keys as one order can.
func splitStep(keys [][]byte) client.Step {
	const mostKeys, mostBytes = 1024, 64 << 10
	step, size := client.Step{Kind: client.Split}, 0
	for _, key := range keys[:min(len(keys), mostKeys)] {
		if size += len(key); size <= mostBytes {
			step.Keys = append(step.Keys, key)
		}
	}
	return step
}

// dropSurplus takes the peers that nothing replaces out of r, and returns the steps for that and for the learners that are
// to go. They come first, or a region with a peer too many would have two too many on the way.
func (m *Move) dropSurplus(r *region.Region) (steps []client.Step) {
	surplus := len(r.Peers) - len(m.Peers)
	r.Peers = slices.DeleteFunc(r.Peers, func(peer uint64) bool {
		drops := len(steps) < surplus && peer != r.Leader && !slices.Contains(m.Peers, peer)
		if drops {
			steps = append(steps, client.Step{Kind: client.RemovePeer, Store: peer})
		}
		return drops
	})
	for _, learner := range r.Learners() {
		if slices.Contains(m.shed, learner) {
			steps = append(steps, client.Step{Kind: client.RemovePeer, Store: learner})
		}
	}
	return steps
}

// plainOrders rewrites pending orders so that the rest of the planner need know only whole additions and removals of
// peers. A swap becomes one of each, of which the first keeps Leaving. A step that is under way has not begun, and
// dropping a learner is no step at all.
func plainOrders(orders []client.Order) []client.Order {
	orders = slices.Clone(orders)
	for i := range orders {
		o := &orders[i]
		if s := o.Step(); s.Kind == client.AddPeer || s.Kind == client.SwapPeer {
			o.Region.Peers = slices.DeleteFunc(slices.Clone(o.Region.Peers), func(peer uint64) bool { return peer == s.Store })
			if s.Leaving != 0 && !slices.Contains(o.Region.Peers, s.Leaving) {
				o.Region.Peers = append(o.Region.Peers, s.Leaving)
			}
		}
		steps, present := o.Steps, o.Index
		o.Steps = nil
		for at, s := range steps {
			if at == present {
				o.Index = len(o.Steps)
			}
			switch {
			case s.Kind == client.SwapPeer:
				o.Steps = append(o.Steps, client.Step{Kind: client.AddPeer, Store: s.Store, Leaving: s.Leaving}, client.Step{Kind: client.RemovePeer, Store: s.Leaving})
			case s.Kind == client.RemovePeer && slices.Contains(o.Region.Learners(), s.Store):
				o.Steps = append(o.Steps, client.Step{})
			default:
				o.Steps = append(o.Steps, s)
			}
		}
	}
	return orders
}
