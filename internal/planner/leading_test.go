package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestADrainingStoreGivesUpTheLeadBeforeAnyCopy(t *testing.T) {
	const regions = 20
	w := newWorld(t, 5, 0, 0)
	for range regions {
		w.put(600<<20, 1, 2, 3)
	}
	w.stores[0].Draining = true
	options := usual
	options.Drain = []uint64{1}
	a := w.applier(w.plan(options))

	first := a.choose(nil)
	require.Len(t, first, regions)
	var pending []client.Order
	for i, m := range first {
		r := &w.regions[m.Region-1]
		o := m.order(r, r, a.roster)
		require.Equal(t, []client.Step{{Kind: client.TransferLeader, Store: m.Leader}}, o.Steps)
		require.Contains(t, []uint64{2, 3}, m.Leader)
		o.ID = uint64(i)
		a.ours[o.ID], pending = m, append(pending, o)
	}
	require.Empty(t, a.choose(pending), "a region has one order at a time")

	copies := a.choose(nil)
	require.Len(t, copies, 2, "each new leader sends one at a time")
	for _, m := range copies {
		require.NotContains(t, m.Peers, uint64(1))
		require.NotEqualValues(t, 1, m.sender)
	}
}

func TestAHandOverThatWasDeclinedHoldsNoCopyUp(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	w.put(100, 1, 2, 3)
	w.stores[0].Draining = true
	a := w.applier(w.plan(usual))
	a.pauses[1] = []declinedMove{{purpose: Drain, peers: []uint64{1, 2, 3}, leader: a.queue[0].handOver.Leader, until: time.Now().Add(time.Hour)}}
	chosen := a.choose(nil)
	require.Len(t, chosen, 1)
	require.Equal(t, []uint64{4}, chosen[0].joining)
}
