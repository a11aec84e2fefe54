package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

func (w *world) rehearse(store uint64) error {
	var copies uint64
	for _, r := range w.regions {
		for _, peer := range r.Peers {
			if peer == store || w.stores[peer-1].Draining {
				copies++
			}
		}
	}
	r := NewRehearsal(store, copies, w.stores, w.rules)
	for i := range w.regions {
		r.Add(&w.regions[i])
	}
	return r.Check()
}

func TestADrainIsAcceptedIfAndOnlyIfThePlannerFinishesIt(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 1))
		zones := []int{0, 3, 3, 4}[rng.IntN(4)]
		w := newWorld(t, 4+rng.IntN(6), zones, 1+rng.IntN(30))
		w.rules = []placement.Rule{{Name: placement.DefaultName, Peers: 3}}
		for i := range w.stores[1:] {
			s := &w.stores[i+1]
			s.Capacity, s.Cordoned = 10<<30, rng.IntN(12) == 0
			s.Available = s.Capacity/region.SpareShare + rng.Uint64N(1<<30)
		}
		accepted := w.rehearse(1) == nil
		options := usual
		options.Drain = []uint64{1}
		w.carryOut(w.plan(options))
		require.Equal(t, accepted, !slices.ContainsFunc(w.regions, func(r region.Region) bool { return slices.Contains(r.Peers, 1) }), "seed %d", seed)
		outcomes[accepted]++
	}
	require.Greater(t, min(outcomes[true], outcomes[false]), 50)
}

func TestALargeDrainIsJudgedInLumps(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, 0)
	for id := range uint64(2 * mostRehearsed) {
		w.regions = append(w.regions, region.Region{ID: id + 1, Leader: 1, Peers: []uint64{1}, Bytes: 1000})
	}
	for percent, fits := range map[uint64]bool{95: false, 105: true} {
		for i := range w.stores {
			w.stores[i].Capacity, w.stores[i].Available = 1e9, 1e9/region.SpareShare+mostRehearsed*10*percent
		}
		require.Equal(t, fits, w.rehearse(1) == nil)
	}
	w.stores[2].Capacity, w.stores[2].Available = 0, 0
	w.join(1, 0)
	w.stores[3].Down = true
	w.rules = []placement.Rule{{Name: "r", Range: region.Range{Start: []byte("k")}, Require: placement.Selector{"disk": {"ssd"}}}}
	for i := range w.regions {
		w.regions[i].Range.End = []byte("a")
	}
	require.NoError(t, w.rehearse(1))
	for name, spoil := range map[string]func(*region.Region){
		"a rule":         func(r *region.Region) { r.Range = w.rules[0].Range },
		"a dead leader":  func(r *region.Region) { r.Leader, r.Peers = 4, []uint64{1, 4} },
		"too many bytes": func(r *region.Region) { r.Bytes, w.stores[2].Capacity, w.stores[2].Available = 1<<40, 1<<39, 1<<39 },
	} {
		for at := 1000; at < 1002; at++ {
			was := w.regions[at]
			spoil(&w.regions[at])
			require.ErrorContains(t, w.rehearse(1), "1 of the", name)
			w.regions[at] = was
		}
	}
}

func BenchmarkRehearsal(b *testing.B) {
	w := newWorld(b, 6000, 3, 2_000_000)
	for i := range w.stores[:len(w.stores)/10] {
		w.stores[i].Draining = true
	}
	for b.Loop() {
		require.NoError(b, w.rehearse(1))
	}
}
