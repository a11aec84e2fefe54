package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// mostRehearsed bounds a rehearsal's time and memory. A drain of more regions is judged by an even sample, with that share of each store's room.
const mostRehearsed = 1 << 16

// Rehearsal plans the whole of a drain, beside those under way, to learn whether it could finish. It leaves out what passes
// by itself: orders, lagging peers and short silences. It takes a store that is down for lost.
type Rehearsal struct {
	*layout
	store   uint64
	leaving []uint64
	// One in every so many of the regions that must move is rehearsed. moving counts them.
	every, moving uint64
	// unruled counts the regions whose number of peers no rule gives, and copies their peers.
	unruled, copies int
}

// NewRehearsal is for the drain of one of the stores. copies is how many it and those that are draining have.
// The caller gives Add every region of the map.
func NewRehearsal(store, copies uint64, stores []client.Store, rules []placement.Rule) *Rehearsal {
	r := &Rehearsal{layout: newLayout(stores, nil), store: store, every: 1 + copies/mostRehearsed}
	r.saved.Rules, r.index, r.restBytes = rules, placement.NewIndex(rules), map[uint64]int64{}
	for i := range r.stores {
		s := &r.stores[i]
		s.Silent, s.Capacity, s.Available = 0, s.Capacity/r.every, s.Available/r.every
		if s.Draining || s.ID == store {
			r.leaving = append(r.leaving, s.ID)
		}
	}
	slices.Sort(r.leaving)
	return r
}

func (r *Rehearsal) leaves(store uint64) bool {
	_, found := slices.BinarySearch(r.leaving, store)
	return found
}

// Add only counts a region that stays where it is.
func (r *Rehearsal) Add(held *region.Region) {
	if piece, _ := r.index.Find(held.Range); r.index[piece].Peers == 0 {
		r.unruled, r.copies = r.unruled+1, r.copies+len(held.Peers)
	}
	if slices.ContainsFunc(held.Peers, r.leaves) {
		if r.moving%r.every == 0 {
			r.add(&region.Region{ID: held.ID, Range: held.Range, Leader: held.Leader, Peers: held.Peers, Bytes: held.Bytes}, false)
		}
		r.moving++
		return
	}
	for _, peer := range held.Peers {
		r.restBytes[peer] += int64(held.Bytes / r.every)
	}
}

// usualPeers is the mean, which is rounded since a region has one peer more while it moves.
func (r *Rehearsal) usualPeers() int { return (2*r.copies + r.unruled - 1) / (2 * max(r.unruled, 1)) }

// Check says why some region could not move. That of another draining store counts only if this one could have taken it.
func (r *Rehearsal) Check() error {
	if len(r.regions) == 0 {
		return nil
	}
	plan, err := r.plan(Options{Peers: r.usualPeers(), Drain: r.leaving, MaxLost: 1, MaxMoves: math.MaxInt})
	if err != nil {
		return err
	}
	// A region can leave and still have an obstacle, as to being spread.
	own, emptied := r.places[r.store], map[uint64]bool{}
	for i := range plan.Moves {
		emptied[plan.Moves[i].Region] = !slices.ContainsFunc(plan.Moves[i].Peers, r.leaves)
	}
	var first *entry
	var regions, bytes uint64
	for i := range r.regions {
		e := &r.regions[i]
		held := slices.Contains(r.peersOf(e), own)
		noPlace := e.obstacle >= crowded && e.obstacle <= ruleUnmet && (held || r.index[e.piece].Require.Matches(r.stores[own].Labels))
		noLeader := held && (e.obstacle == leaderTakesNoOrders || e.obstacle == leaderDown)
		if noPlace && !emptied[e.id] || noLeader {
			first, regions, bytes = cmp.Or(first, e), regions+r.every, bytes+e.bytes*r.every
		}
	}
	if first == nil {
		return nil
	}
	return fmt.Errorf("%d of the %d regions that must move could not, with %d bytes. Region %d, under the rule %q: %s",
		min(regions, r.moving), r.moving, bytes, first.id, cmp.Or(r.index[first.piece].Name, placement.DefaultName), first.obstacle)
}
