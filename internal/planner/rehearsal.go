package planner

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// A drain of over mostRehearsed copies has regions of one sort moved in lumps, which bounds its time and memory. The first
// fewOfASort of each go singly, so that no rare one is overlooked.
const mostRehearsed, fewOfASort = 1 << 16, 8

// likeness is what regions that may share a lump have in common.
type likeness struct {
	piece, peers, sizeBits int
	held, leaderObeys      bool
}

// lumps counts the regions of a sort, and has the index of its last lump.
type lumps struct {
	regions uint64
	last    int
}

// Rehearsal plans the whole of a drain, beside those under way, to learn whether it could finish. It leaves out what passes
// by itself: orders, lagging peers and short silences. It takes a store that is down for lost.
type Rehearsal struct {
	*layout
	store   uint64
	leaving []uint64
	// A lump has up to every regions. weights counts those of each, and moving all.
	every, moving uint64
	weights       []uint64
	sorts         map[likeness]*lumps
	// unruled counts the regions whose number of peers no rule gives, and copies their peers.
	unruled, copies int
}

// NewRehearsal is for the drain of one of the stores. copies is how many it and those that are draining have.
// The caller gives Add every region of the map.
func NewRehearsal(store, copies uint64, stores []client.Store, rules []placement.Rule) *Rehearsal {
	r := &Rehearsal{layout: newLayout(stores, nil), store: store, every: 1 + copies/mostRehearsed, sorts: map[likeness]*lumps{}}
	r.saved.Rules, r.index, r.restBytes = rules, placement.NewIndex(rules), map[uint64]int64{}
	for i := range r.stores {
		s := &r.stores[i]
		if s.Silent = 0; s.Draining || s.ID == store {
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

// hasLostItsMajority reports whether no more than half of a region's peers are on stores that have not been removed.
func (r *Rehearsal) hasLostItsMajority(held *region.Region) bool {
	left := 0
	for _, peer := range held.Peers {
		if int(r.placeOf(peer)) < len(r.stores) {
			left++
		}
	}
	return 2*left <= len(held.Peers)
}

// Add only counts a region that stays where it is. One that has lost its majority for good does: its stores must be
// given up too, and a drain first saves their other regions.
func (r *Rehearsal) Add(held *region.Region) {
	piece, _ := r.index.Find(held.Range)
	if r.index[piece].Peers == 0 {
		r.unruled, r.copies = r.unruled+1, r.copies+len(held.Peers)
	}
	if !slices.ContainsFunc(held.Peers, r.leaves) || r.hasLostItsMajority(held) {
		for _, peer := range held.Peers {
			r.restBytes[peer] += int64(held.Bytes)
		}
		return
	}
	leader := int(r.placeOf(held.Leader))
	obeys := leader < len(r.stores) && r.stores[leader].TakesOrders && !r.stores[leader].Down
	own := likeness{piece, len(held.Peers), bits.Len64(held.Bytes), slices.Contains(held.Peers, r.store), obeys}
	if r.sorts[own] == nil {
		r.sorts[own] = new(lumps)
	}
	l := r.sorts[own]
	if l.regions < fewOfASort || l.regions%r.every == 0 {
		l.last, r.weights = len(r.regions), append(r.weights, 0)
		r.add(&region.Region{ID: held.ID, Range: held.Range, Leader: held.Leader, Peers: held.Peers}, false)
	}
	r.regions[l.last].bytes += held.Bytes
	r.weights[l.last]++
	l.regions++
	r.moving++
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
			first, regions, bytes = cmp.Or(first, e), regions+r.weights[i], bytes+e.bytes
		}
	}
	if first == nil {
		return nil
	}
	return fmt.Errorf("%d of the %d regions that must move could not, with %d bytes. Region %d, under the rule %q: %s",
		regions, r.moving, bytes, first.id, cmp.Or(r.index[first.piece].Name, placement.DefaultName), first.obstacle)
}
