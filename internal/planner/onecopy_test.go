package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/placement"
)

func TestClaimsAreDrainedUnderARuleOfSeveralPeers(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	for i := range w.stores {
		w.stores[i].KeepsClaims = true
	}
	w.put(1000, 1)
	w.rules, w.stores[0].Draining = []placement.Rule{{Name: "default", Peers: 3}}, true
	moves := w.plan(usual).Moves
	require.Len(t, moves, 1)
	require.Equal(t, Drain, moves[0].Purpose)
	require.Len(t, moves[0].Peers, 1)
	several := usual
	several.Peers = 3
	same, err := w.layout().plan(several)
	require.NoError(t, err)
	require.Len(t, same.Moves, 1)
	require.Len(t, same.Moves[0].Peers, 1)

	w.stores[0].Draining = false
	l := w.layout()
	l.saved.Rules = w.rules
	plan, err := l.plan(usual)
	require.NoError(t, err)
	require.Empty(t, plan.Moves)
	_, obstacle, _ := plan.Why(w.regions[0].ID)
	require.Contains(t, obstacle.String(), "keep one copy")
}
