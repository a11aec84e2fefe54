package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// troubled is a world whose stores die, stall and report late. A round of it is the faults, the planner's turn, and a
// step of each order that can have one.
type troubled struct {
	*world
	rng     *rand.Rand
	options Options
	applier *applier
	// began has each order's peers at its start.
	began map[uint64][]uint64
	steps int
	// resumes says that a plan takes up the moves of the last.
	resumes bool
}

func newTroubled(t *testing.T, seed uint64) *troubled {
	w := &troubled{world: newWorld(t, 9, int(seed%2)*3, 0), rng: rand.New(rand.NewPCG(seed, 1)), options: usual, began: map[uint64][]uint64{}}
	w.options.Peers, w.options.MaxLost = w.rng.IntN(6), 1
	for id := range uint64(30) {
		r := region.Region{ID: id + 1, Bytes: 1 << w.rng.IntN(28)}
		for _, store := range w.rng.Perm(7)[:1+w.rng.IntN(5)] {
			r.Peers = append(r.Peers, uint64(store+1))
		}
		r.Leader = r.Peers[0]
		w.regions = append(w.regions, r)
	}
	for i := range w.stores {
		s := &w.stores[i]
		s.Capacity = 2*w.held(s.ID) + 1<<(24+w.rng.IntN(10))
		s.Available = s.Capacity - w.held(s.ID)
	}
	return w
}

func (w *world) held(store uint64) (bytes uint64) {
	for _, r := range w.regions {
		if slices.Contains(r.Peers, store) {
			bytes += r.Bytes
		}
	}
	return bytes
}

func (w *troubled) answers(store uint64) bool { return w.stores[store-1].Silent == 0 }
func (w *troubled) isUp(store uint64) bool    { return !w.stores[store-1].Down }

func countOf(peers []uint64, counts func(uint64) bool) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(peer uint64) bool { return !counts(peer) }))
}

func (w *troubled) hasMajority(peers []uint64) bool { return 2*countOf(peers, w.answers) > len(peers) }

func (w *troubled) disturb() {
	for i := range w.stores {
		switch s, luck := &w.stores[i], w.rng.IntN(100); {
		case s.Silent > 0 && luck < 8:
			s.Silent, s.Down = 0, false
		case s.Silent > 0 || luck == 8:
			s.Silent += 10 * time.Second
			s.Down = s.Silent >= 30*time.Second
		case luck == 9:
			s.Draining = !s.Draining
		case luck < 25:
			s.Available = s.Capacity - w.held(s.ID)
		}
	}
	for i := range w.regions {
		if r := &w.regions[i]; !w.answers(r.Leader) && w.hasMajority(r.Peers) {
			r.Leader = r.Peers[slices.IndexFunc(r.Peers, w.answers)]
		}
	}
	for i := range w.orders {
		o := &w.orders[i]
		o.Region = w.regions[o.Region.ID-1].Clone()
		o.Store = o.Region.Leader
	}
}

// end takes the room that an order has used from its stores, as the replicas do.
func (w *troubled) end(ids []uint64) {
	w.orders = slices.DeleteFunc(w.orders, func(o client.Order) bool {
		ends := slices.Contains(ids, o.ID)
		for _, step := range o.Steps[:o.Index] {
			if s := &w.stores[step.Store-1]; ends && step.Kind == client.AddPeer {
				s.Available -= min(s.Available, o.Region.Bytes)
			}
		}
		return ends
	})
}

// direct is the planner's turn. Now and then it plans anew without need, as one that has been restarted does.
func (w *troubled) direct() {
	if w.applier == nil || !w.applier.plan.Fits(w.stores) || w.rng.IntN(8) == 0 {
		l := w.layout()
		if w.resumes && w.applier != nil && w.applier.plan.Fits(w.stores) {
			l.unordered = w.applier.queue
		}
		plan, err := l.plan(w.options)
		require.NoError(w, err)
		w.applier = w.world.applier(plan)
		w.end(w.applier.plan.Stuck)
	}
	a := w.applier
	for _, o := range w.orders {
		a.ours[o.ID] = nil
	}
	w.end(a.stuck(w.orders))
	for _, m := range a.choose(w.orders) {
		r := w.regions[m.Region-1].Clone()
		if o := m.order(&r, &r, newRoster(w.stores)); m.isCurrent(&o) && len(o.Steps) > 0 {
			o.ID, o.Store = uint64(len(w.began)+1), r.Leader
			w.orders, w.began[o.ID] = append(w.orders, o), r.Peers
		}
	}
}

func (w *troubled) obey(seed uint64) {
	var ended []uint64
	for i := range w.orders {
		o := &w.orders[i]
		r, s := &w.regions[o.Region.ID-1], o.Step()
		if !w.answers(r.Leader) || !w.hasMajority(r.Peers) || s.Kind != client.RemovePeer && !w.answers(s.Store) || w.rng.IntN(2) == 0 {
			continue
		}
		switch store := &w.stores[s.Store-1]; {
		case s.Kind == client.AddPeer:
			r.Peers, r.Epoch.ConfVer = append(r.Peers, s.Store), r.Epoch.ConfVer+1
			require.LessOrEqual(w, w.held(s.Store), store.Capacity-store.Capacity/region.SpareShare, "seed %d: a store is in its last tenth", seed)
		case s.Kind == client.TransferLeader:
			r.Leader = s.Store
		case s.Store == r.Leader:
			ended = append(ended, o.ID)
			continue
		default:
			r.Peers, r.Epoch.ConfVer = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == s.Store }), r.Epoch.ConfVer+1
			least := countOf(w.began[o.ID], w.isUp)
			if w.options.Peers != 0 {
				least = min(least, w.options.Peers)
			}
			if !w.hasMajority(r.Peers) || w.isUp(s.Store) && countOf(r.Peers, w.isUp) < least {
				require.Failf(w, "a step leaves too few live peers", "seed %d: %v to %v, by %v", seed, w.began[o.ID], r.Peers, o.Steps)
			}
		}
		w.steps++
		if o.Index++; o.Index == len(o.Steps) {
			ended = append(ended, o.ID)
		}
	}
	w.end(ended)
}

func TestEveryStepKeepsTheRulesWhileStoresDieStallAndReportLate(t *testing.T) {
	steps := 0
	for seed := range uint64(400) {
		w := newTroubled(t, seed)
		w.resumes = seed >= 200
		for range 60 {
			w.disturb()
			w.direct()
			w.obey(seed)
		}
		steps += w.steps
		plan := w.plan(w.options)
		for _, r := range w.regions {
			if slices.ContainsFunc(r.Peers, func(peer uint64) bool { return !w.answers(peer) || w.stores[peer-1].Draining }) {
				move, obstacle, _ := plan.Why(r.ID)
				require.True(t, move != nil || obstacle != noObstacle, "seed %d: region %d is held up without a cause", seed, r.ID)
			}
		}
	}
	require.Greater(t, steps, 20_000)
}
