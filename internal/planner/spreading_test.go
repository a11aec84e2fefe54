package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func spreadOver(labels ...string) Options {
	options := usual
	options.Spread = labels
	return options
}

func TestALabelThatNoStoreHasIsRefused(t *testing.T) {
	_, err := newWorld(t, 6, 3, 10).layout().plan(spreadOver("zone", "rack"))
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, `no store has the label "rack"`)
}

func TestALabelThatSomeStoresLackUndoesNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 3, 1200)
	w.stores[4].Labels["rack"], w.stores[0].Draining = "1", true
	w.settle(spreadOver("zone", "rack"))
	w.requirePlaced(3)
}

func TestPeersInOneZoneAreSpreadOverItsRacks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 0, 1200)
	for i := range w.stores {
		// Both zones use the same names for their racks.
		w.stores[i].Labels = map[string]string{"zone": fmt.Sprint(i % 2), "rack": fmt.Sprint(i / 2 % 2)}
	}
	w.settle(spreadOver("zone", "rack"))
	w.requirePlaced(2)
	w.requireEven()
	for _, r := range w.regions {
		racks := map[uint64]bool{}
		for _, peer := range r.Peers {
			racks[(peer-1)%4] = true
		}
		require.Len(t, racks, 3)
	}
}

// It may be in any of the zones.
func TestAStoreWithoutTheLabelTakesNoPeerThatIsKnownToBeApart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3, 600)
	w.join(1, 0)
	w.stores[0].Draining = true
	w.settle(usual)
	require.Zero(t, w.held(7))

	w.stores[3].Draining = true
	w.settle(usual)
	w.requirePlaced(3)
}

func TestADrainWaitsForTheStoreThatKeepsPeersApart(t *testing.T) {
	for name, hinder := range map[string]func(*client.Store){
		"silent": func(s *client.Store) { s.Silent = 15 * time.Second },
		"full":   func(s *client.Store) { s.Capacity = 1000 },
	} {
		w := newWorld(t, 6, 3, 0)
		w.put(100, 2, 1, 3)
		hinder(&w.stores[3])
		w.stores[0].Draining = true
		plan := w.plan(usual)
		require.Empty(t, plan.Moves, name)
		require.Equal(t, []Blocked{{crowded, 1, 1}}, plan.DrainBlocked, name)
		require.Len(t, w.plan(spreadOver([]string{}...)).Moves, 1, name)

		w.stores[3].Draining = true
		require.Len(t, w.plan(usual).Moves, 1, "the whole zone is leaving")
	}
}
