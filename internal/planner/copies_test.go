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

func TestAnInferredNumberOfPeersTakesNoneAway(t *testing.T) {
	w := newWorld(t, 7, 0, 20)
	for i := range w.regions[:19] {
		r := &w.regions[i]
		if i < 2 {
			r.Peers = r.Peers[:1] // It has been made anew.
		} else {
			w.orders = append(w.orders, client.Order{ID: r.ID, Store: r.Leader, Region: *r, Steps: []client.Step{{Kind: client.TransferLeader, Store: r.Peers[1]}}})
		}
	}
	require.Equal(t, 3, w.plan(usual).Peers)

	w.orders = nil
	for i := range w.regions[:19] {
		w.regions[i].Peers = w.regions[i].Peers[:1]
	}
	w.settle(usual)
	require.Len(t, w.regions[19].Peers, 3)
	_, obstacle, _ := w.plan(usual).Why(20)
	require.Equal(t, morePeers, obstacle)
}

func TestClaimsKeepOneCopyWhereCancelledMovesHaveLeftMostWithTwoPeers(t *testing.T) {
	w := newWorld(t, 3, 0, 4)
	for i := range w.stores {
		w.stores[i].KeepsClaims = true
	}
	for i, peers := range []int{1, 2, 2, 2} {
		w.regions[i].Peers = w.regions[i].Peers[:peers]
	}
	w.converge(usual)
	for _, r := range w.regions {
		require.Len(t, r.Peers, 1)
	}
}

func TestNoStepCostsARegionItsLiveMajority(t *testing.T) {
	steps := 0
	for seed := range uint64(500) {
		rng, w, options := rand.New(rand.NewPCG(seed, 0)), newWorld(t, 8, int(seed%2)*3, 0), usual
		options.Peers, options.MaxLost, options.MergeBelow = rng.IntN(6), 1, 1<<20
		for i := range w.stores {
			s := &w.stores[i]
			s.Silent = []time.Duration{0, 0, 0, 0, 0, 15 * time.Second, 40 * time.Second, time.Hour}[rng.IntN(8)]
			s.Down, s.Draining = s.Silent >= 30*time.Second, rng.IntN(6) == 0
		}
		live := func(peers []uint64) int {
			return len(slices.DeleteFunc(slices.Clone(peers), func(id uint64) bool { return w.stores[id-1].Silent > 0 }))
		}
		for range 50 {
			r := region.Region{ID: uint64(len(w.regions) + 1), Bytes: 1 << rng.IntN(28)}
			for _, store := range rng.Perm(8)[:1+rng.IntN(5)] {
				r.Peers = append(r.Peers, uint64(store+1))
			}
			if r.Leader = r.Peers[0]; live(r.Peers[:1]) == 1 && 2*live(r.Peers) > len(r.Peers) {
				w.regions = append(w.regions, r)
			}
		}
		for _, m := range w.plan(options).Moves {
			r := w.regions[m.Region-1].Clone()
			before := r.Clone()
			least := live(r.Peers)
			if options.Peers != 0 {
				least = min(least, options.Peers)
			}
			for _, s := range m.order(&r, &r, newRoster(w.stores)).Steps {
				switch steps++; s.Kind {
				case client.AddPeer:
					r.Peers = append(r.Peers, s.Store)
				case client.RemovePeer:
					r.Peers = slices.DeleteFunc(r.Peers, func(peer uint64) bool { return peer == s.Store })
				case client.TransferLeader:
					r.Leader = s.Store
				default:
				}
				if alive := live(r.Peers); 2*alive <= len(r.Peers) || alive < least || live([]uint64{r.Leader}) == 0 {
					require.Failf(t, "a step leaves too few live peers", "seed %d, %v: %v to %v, led by %d", seed, m.Purpose, before.Peers, r.Peers, r.Leader)
				}
			}
		}
	}
	require.Greater(t, steps, 5000)
}

func TestADrainThatWaitsOnlyForANumberOfPeersSaysSo(t *testing.T) {
	w := newWorld(t, 4, 0, 10)
	w.regions[0].Peers, w.regions[0].Leader, w.stores[3].Draining = []uint64{1, 2, 3, 4}, 1, true
	_, obstacle, _ := w.plan(usual).Why(1)
	require.Equal(t, morePeers, obstacle)
	options := usual
	options.Peers = 3
	w.settle(options)
	require.Equal(t, []uint64{1, 2, 3}, w.regions[0].Peers)
}

func TestASurplusPeerIsDroppedWhereNoLaterPlanAddsItBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		rng, w, options := rand.New(rand.NewPCG(seed, 3)), newWorld(t, 7, int(seed%2)*3, 0), usual
		options.Peers = 2
		for range 30 {
			var peers []uint64
			for _, store := range rng.Perm(5)[:1+rng.IntN(4)] {
				peers = append(peers, uint64(store+1))
			}
			w.put(1000+rng.Uint64N(9000), peers...)
		}
		for _, m := range w.plan(options).Moves {
			r := w.regions[m.Region-1].Clone()
			count := len(r.Peers)
			for _, s := range m.order(&r, &r, newRoster(w.stores)).Steps {
				count += map[client.StepKind]int{client.AddPeer: 1, client.RemovePeer: -1}[s.Kind]
				require.LessOrEqual(t, count, max(len(r.Peers), options.Peers+1), "seed %d", seed)
			}
		}
		w.settle(options)
	}
}
