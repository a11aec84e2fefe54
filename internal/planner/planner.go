package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// condition is what the planner may do with a store.
type condition uint8

const (
	// working stores take and give up regions.
	working condition = iota
	// fixed stores take no orders, and resting ones are silent. They keep what they have, as cordoned ones do.
	fixed
	resting
	cordoned
	// draining and lost stores are to hold nothing.
	draining
	lost
)

// load is a store as the plan so far would leave it.
type load struct {
	condition condition
	// obeys says that orders can be sent to it now.
	obeys bool
	// silent says that its copies cannot be counted on.
	silent bool
	// shunned says that it is to lead nothing.
	shunned   bool
	held, led int64
	// scale is the mean capacity over its own. Stores are evened out by level, which is held times that.
	scale float64
	level int64
	// queued is the bytes that pending orders and this plan's repairs bring it. turns is how many times its limit that is,
	// while repairs are planned, and otherwise 0.
	queued, turns int64
	// room is how much more it may be given. What leaves it makes none, since that may be the last to happen.
	room int64
	// unexplained is the most that the unmeasured regions which it leads can hold.
	unexplained uint64
	storeHeat
}

func (s *load) leaving() bool { return s.condition >= draining }

// change is a region as the plan so far would leave it.
type change struct {
	index   int
	purpose Purpose
	peers   []place
	leader  place
	// other is the neighbour in a merge, and otherEpoch is its epoch.
	other      uint64
	otherEpoch region.Epoch
	// keys are where it is to be split.
	keys    [][]byte
	tenants placement.Tenants
}

type planner struct {
	*layout
	Options
	roster roster
	loads  []load
	// lightest has the working stores, in order of their turns, and then of how full they are.
	lightest []place
	// policies has one for each piece of the index.
	policies []policy
	// ordered has, by ID, the regions with a pending order, as that will leave them.
	ordered map[uint64]change
	// claims says that the stores keep one copy of each region, whatever a rule asks for.
	claims bool
	// holding says that repairs are held back.
	holding bool
	// backlog says that some must wait their turn, so nothing is copied to even out stores.
	backlog bool
	// byPeers counts, by their number of peers, the regions for which nothing gives one. Most of them have the usual number.
	byPeers [region.MaxPeers + 1]int
	usual   int
	changes []change
	// revisions counts the calls of set.
	revisions int
	// meanLoad is that of the stores that can lead, or more if that is too little to act on.
	meanLoad float64
	// small is the size under which two regions are merged.
	small uint64
	cut   bool
}

func (l *layout) plan(options Options) (*Plan, error) {
	p := &planner{layout: l, Options: options, roster: newRoster(l.stores), loads: make([]load, len(l.ids)), ordered: map[uint64]change{}}
	if err := errors.Join(p.judgeStores(), p.chooseLabels()); err != nil {
		return nil, err
	}
	// A claim has one copy, however many peers the moves that were cancelled have left.
	if l.keepOneCopy() {
		p.Peers, p.claims = 1, true
	}
	p.makePolicies()
	l.estimateSizes()
	p.noteUnexplained()
	plan := &Plan{Regions: uint64(len(l.regions)), Rules: len(l.saved.Rules), Limits: p.Limits, basis: client.PlanBasis{Revision: l.saved.Revision}, layout: l}
	for i := range l.regions {
		r := &l.regions[i]
		p.count(l.peersOf(r), r.leader, int64(r.bytes))
		plan.Bytes += r.bytes
	}
	arriving := arrivals(l.orders)
	for i, s := range l.stores {
		p.loads[i].held += l.restBytes[s.ID]
		plan.Stores = append(plan.Stores, Store{Store: s, Held: uint64(p.loads[i].held), Led: uint64(p.loads[i].led)})
		p.loads[i].room, p.loads[i].queued = roomOf(&s)-arriving[s.ID], arriving[s.ID]
	}
	plan.Stuck = p.countOrders()
	// If most have more than is safe, a rule that has since been dropped may have given them those.
	p.usual = p.usualPeers()
	p.Peers = cmp.Or(p.Peers, min(p.usual, placement.SafePeers))
	p.weighStores()

	p.shunSlowStores()
	p.weighLoad()
	p.placeAll()
	if p.plansFor(Scatter) {
		p.splitAtEdges()
		p.splitAtTenants()
		p.scatter()
	}
	if plan.Filling = l.filling; p.plansFor(EvenBytes) && !l.filling {
		if !p.backlog {
			p.resume(l.unordered)
		}
		if p.cool(); !p.backlog {
			p.untilSettled(p.evenBytes)
		}
		p.untilSettled(p.evenLeaders)
		p.reshape()
	}
	// The moves would keep every earlier plan in memory.
	l.unordered = nil
	p.setAlarms()
	p.noteBreaches()
	p.describe(plan)
	return plan, nil
}

// plansFor says whether the plan has moves for a purpose, apart from those that empty the stores of Drain.
func (p *planner) plansFor(purpose Purpose) bool {
	return len(p.Drain) == 0 && (p.Only == 0 || p.Only == purpose || p.Only == Scatter && purpose < Scatter)
}

// weighStores puts them in order. It takes a store that gives no capacity to have the mean of the others'.
func (p *planner) weighStores() {
	var sum, known float64
	for _, store := range p.lightest {
		if capacity := p.usableCapacity(store); capacity > 0 {
			sum, known = sum+float64(capacity), known+1
		}
	}
	for i := range p.loads {
		if p.loads[i].scale = 1; i < len(p.stores) && p.stores[i].Capacity > 0 && known > 0 {
			p.loads[i].scale = sum / known / float64(p.usableCapacity(place(i)))
		}
		p.loads[i].level = p.heldWith(place(i), 0)
	}
	slices.SortFunc(p.lightest, p.compareHeld)
}

// usualPeers returns how many peers most regions have once their orders are done, or the higher of two such numbers.
func (p *planner) usualPeers() (usual int) {
	for i := range p.regions {
		if r := &p.regions[i]; p.policyOf(r).peers == 0 {
			p.byPeers[r.count]++
		}
	}
	for peers, regions := range p.byPeers {
		if regions > 0 && regions >= p.byPeers[usual] {
			usual = peers
		}
	}
	return usual
}

func (p *planner) judgeStores() error {
	obedient, down := 0, 0
	for _, s := range p.stores {
		if s.TakesOrders {
			obedient++
		}
		if s.TakesOrders && s.Down {
			down++
		}
	}
	p.holding = down > 1 && float64(down) > p.MaxLost*float64(obedient)
	for i := range p.loads {
		s := &p.loads[i]
		if s.condition, s.silent = lost, true; i >= len(p.stores) {
			continue
		}
		store := &p.stores[i]
		s.silent, s.shunned = p.roster.isSilent(store.ID), store.Cordoned
		if s.condition, s.obeys = p.conditionOf(store), store.TakesOrders && !store.Down; s.condition == working {
			p.lightest = append(p.lightest, place(i))
		}
	}
	for _, id := range p.Drain {
		if at, known := p.places[id]; !known || int(at) >= len(p.stores) {
			return fmt.Errorf("%w: store %d is not registered", client.ErrNotFound, id)
		}
	}
	if len(p.Drain) > 0 && !slices.ContainsFunc(p.loads, func(s load) bool { return !s.leaving() }) {
		return errors.New("no store is left to take the regions")
	}
	return nil
}

func (p *planner) conditionOf(s *client.Store) condition {
	switch {
	// One that takes no orders need not report on itself, so its silence says nothing.
	case s.TakesOrders && s.Down && s.Silent >= p.LostAfter && !p.holding:
		return lost
	case s.Draining || slices.Contains(p.Drain, s.ID):
		return draining
	case !s.TakesOrders:
		return fixed
	case p.roster.isSilent(s.ID):
		return resting
	case s.Cordoned:
		return cordoned
	default:
		return working
	}
}

func (p *planner) count(peers []place, leader place, bytes int64) {
	p.loads[leader].led += bytes
	for _, peer := range peers {
		p.loads[peer].held += bytes
	}
}

// countOrders takes the pending orders as done, and returns those that are stuck.
func (p *planner) countOrders() (stuck []uint64) {
	byRegion := map[uint64]*client.Order{}
	for i := range p.orders {
		o := &p.orders[i]
		byRegion[o.Region.ID], byRegion[o.Other.ID] = o, o
		if o.Region.Range.Overlaps(p.Range) && p.roster.isStuck(o) {
			stuck = append(stuck, o.ID)
		}
	}
	for i := 0; i < len(p.regions) && len(byRegion) > 0; i++ {
		r := &p.regions[i]
		if o := byRegion[r.id]; o != nil {
			if r.obstacle = hasOrder; p.roster.waitsInVain(o) {
				r.obstacle = orderWaits
			}
			if p.awaitsLaggard(r, o) && !slices.Contains(stuck, o.ID) {
				stuck = append(stuck, o.ID)
			}
			if o.Region.ID == r.id && !o.Cancelled {
				p.countSteps(r, o.Steps[o.Index:])
			}
		}
	}
	return stuck
}

// awaitsLaggard says whether a region's order is stuck for a copy that has been lagging for too long.
func (p *planner) awaitsLaggard(r *entry, o *client.Order) bool {
	stores := p.roster
	stores.stalled = p.stalledPeers(r)
	return p.overdue[r.id] && !o.Cancelled || r.stalled != 0 && stores.isStuck(o)
}

func (p *planner) countSteps(r *entry, steps []client.Step) {
	peers, leader := slices.Clone(p.peersOf(r)), r.leader
	p.count(peers, leader, -int64(r.bytes))
	for _, s := range steps {
		switch at, known := p.places[s.Store]; {
		case !known:
		case s.Kind == client.TransferLeader:
			leader = at
		case s.Kind == client.RemovePeer:
			peers = without(peers, at)
		default:
			// The size in the map is among the arrivals.
			p.loads[at].room -= int64(p.mostRoom(r) - r.bytes)
			peers = append(without(peers, at), at)
		}
	}
	p.count(peers, leader, int64(r.bytes))
	p.ordered[r.id] = change{peers: peers, leader: leader}
	if p.policyOf(r).peers == 0 {
		p.byPeers[r.count]--
		p.byPeers[min(len(peers), region.MaxPeers)]++
	}
}

func without(peers []place, peer place) []place {
	return slices.DeleteFunc(peers, func(other place) bool { return other == peer })
}

// now returns a region's peers and leader as the plan so far would leave them.
func (p *planner) now(r *entry) (peers []place, leader place) {
	if r.change == 0 {
		return p.peersOf(r), r.leader
	}
	return p.changes[r.change-1].peers, p.changes[r.change-1].leader
}

// set plans that a region gets peers, which are copied, and a leader. It returns nil if the plan is full.
func (p *planner) set(index int, purpose Purpose, peers []place, leader place) *change {
	r := &p.regions[index]
	old, oldLeader := p.now(r)
	if r.change == 0 {
		if len(p.changes) == p.MaxMoves {
			p.cut = true
			return nil
		}
		p.changes = append(p.changes, change{index: index, purpose: purpose})
		r.change = uint32(len(p.changes))
	}
	p.revisions++
	bytes := int64(r.bytes)
	shift := func(peer place, copies int64) {
		if p.update(peer, func(s *load) { s.held += copies * bytes }); !slices.Contains(p.peersOf(r), peer) {
			p.loads[peer].room -= copies * int64(r.room)
		}
	}
	for _, peer := range old {
		if !slices.Contains(peers, peer) {
			shift(peer, -1)
		}
	}
	for _, peer := range peers {
		if !slices.Contains(old, peer) {
			shift(peer, 1)
		}
	}
	p.loads[oldLeader].led -= bytes
	p.loads[leader].led += bytes
	p.carryLoad(r, oldLeader, leader)
	c := &p.changes[r.change-1]
	c.peers, c.leader = append(c.peers[:0], peers...), leader
	return c
}

func (p *planner) compareHeld(a, b place) int {
	switch x, y := &p.loads[a], &p.loads[b]; {
	case x.turns != y.turns:
		return cmp.Compare(x.turns, y.turns)
	case x.level != y.level:
		return cmp.Compare(x.level, y.level)
	default:
		return int(a - b)
	}
}

// update changes a store's load, and keeps its level and the order of lightest right.
func (p *planner) update(store place, change func(*load)) {
	s := &p.loads[store]
	at, works := slices.BinarySearchFunc(p.lightest, store, p.compareHeld)
	change(s)
	if s.level = p.heldWith(store, 0); works {
		p.lightest = slices.Delete(p.lightest, at, at+1)
		at, _ = slices.BinarySearchFunc(p.lightest, store, p.compareHeld)
		p.lightest = slices.Insert(p.lightest, at, store)
	}
}

// isUndone says whether evening out has brought a region back to where it is.
func (p *planner) isUndone(c *change) bool {
	r := &p.regions[c.index]
	return c.purpose >= Scatter && c.purpose <= EvenLeaders && c.keys == nil && c.leader == r.leader && firstMissing(c.peers, p.peersOf(r), -1) < 0
}

// byUrgency groups the changes by purpose. Those planned one after another have the same lightest store, and
// would wait for each other, so it mixes them.
func (p *planner) byUrgency() (groups [Merge + 1][]*change) {
	const apart = 1021
	for offset := range apart {
		for i := offset; i < len(p.changes); i += apart {
			if c := &p.changes[i]; !p.isUndone(c) {
				groups[c.purpose] = append(groups[c.purpose], c)
			}
		}
	}
	slices.SortStableFunc(groups[Cool], func(a, b *change) int { return cmp.Compare(p.regions[b.index].heat, p.regions[a.index].heat) })
	return groups
}

func (p *planner) describe(plan *Plan) {
	plan.Peers, plan.Cut = p.Peers, p.cut
	for _, rule := range p.saved.Rules {
		if rule.IsDefault() && !p.claims {
			plan.Peers, plan.Rules = cmp.Or(rule.Peers, p.Peers), plan.Rules-1
		}
	}
	for i := range plan.Stores {
		plan.Stores[i].HeldAfter, plan.Stores[i].LedAfter = uint64(p.loads[i].held), uint64(p.loads[i].led)
	}
	plan.Moves = make([]Move, 0, len(p.changes))
	ids := make([]uint64, 0, len(p.changes)*plan.Peers)
	for _, changes := range p.byUrgency() {
		for _, c := range changes {
			r, first := &p.regions[c.index], len(ids)
			// Those that join come first.
			joining := 0
			for _, peer := range c.peers {
				if slices.Contains(p.peersOf(r), peer) {
					ids = append(ids, p.ids[peer])
				} else {
					ids, joining = slices.Insert(ids, first, p.ids[peer]), joining+1
				}
			}
			plan.Moves = append(plan.Moves, Move{
				Purpose: c.purpose, Region: r.id, Other: c.other, Bytes: r.bytes, Peers: slices.Clip(ids[first:]), Leader: p.ids[c.leader],
				room: r.room, epoch: r.epoch, otherEpoch: c.otherEpoch, below: p.small, sender: p.ids[r.leader], joining: ids[first : first+joining],
				silent: p.silentAmong(p.peersOf(r)), From: p.ids[firstMissing(p.peersOf(r), c.peers, r.leader)], To: p.ids[firstMissing(c.peers, p.peersOf(r), c.leader)],
				shed: p.shedBy(r, c.peers), keys: c.keys, tenants: c.tenants,
			})
			if joining > 0 {
				plan.Moves[len(plan.Moves)-1].handOver = p.interimHandOver(r, c)
			}
		}
	}
	plan.Blocked = p.blocked(func(*entry) bool { return true })
	plan.DrainBlocked = p.blocked(func(r *entry) bool {
		peers, _ := p.now(r)
		return r.obstacle != hasOrder && (slices.ContainsFunc(peers, p.isToBeEmptied) || r.change == 0 && slices.ContainsFunc(p.learnersOf(r), p.isToBeEmptied))
	})
}

// blocked counts the regions that each obstacle holds up, among those that are wanted.
func (p *planner) blocked(wanted func(*entry) bool) []Blocked {
	var blocked [obstacles]Blocked
	for i := range p.regions {
		if r := &p.regions[i]; r.obstacle != noObstacle && wanted(r) {
			blocked[r.obstacle] = Blocked{r.obstacle, blocked[r.obstacle].Regions + 1, r.id}
		}
	}
	return slices.DeleteFunc(blocked[:], func(b Blocked) bool { return b.Regions == 0 })
}

// isToBeEmptied says whether draining a store is among the aims of this plan.
func (p *planner) isToBeEmptied(store place) bool {
	if len(p.Drain) > 0 {
		return slices.Contains(p.Drain, p.ids[store])
	}
	return int(store) < len(p.stores) && p.stores[store].Draining
}

// shedBy returns the learners that a region loses as it gets these peers: those that are leaving or have failed, and the rest
// too if its number of peers was given.
func (p *planner) shedBy(r *entry, peers []place) (ids []uint64) {
	for _, learner := range p.learnersOf(r) {
		if (p.loads[learner].leaving() || p.failures(r, learner) > 0 || !p.keepsPeers(r)) && !slices.Contains(peers, learner) {
			ids = append(ids, p.ids[learner])
		}
	}
	return ids
}

func (p *planner) silentAmong(peers []place) (ids []uint64) {
	for _, peer := range peers {
		if p.loads[peer].silent {
			ids = append(ids, p.ids[peer])
		}
	}
	return ids
}

// firstMissing returns the first of peers that others lacks, or else fallback.
func firstMissing(peers, others []place, fallback place) place {
	for _, peer := range peers {
		if !slices.Contains(others, peer) {
			return peer
		}
	}
	return fallback
}
