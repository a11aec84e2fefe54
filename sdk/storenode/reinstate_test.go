package storenode

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestAnOutdatedCopyWaitsForEveryRivalThatIsDown(t *testing.T) {
	n, r := new(Node), &led{Region: region.Region{ID: 1, Leader: 1}}
	n.config.Logger = slog.New(slog.DiscardHandler)
	for _, leader := range []uint64{2, 3, 3} {
		n.heed(r, &client.Answer{Verdict: region.Outdated, Held: &region.Span{Region: region.Region{ID: 9, Leader: leader}}}, 0)
	}
	n.heed(r, &client.Answer{Verdict: region.Outdated}, 0)
	rivals := r.doubt.Load().rivals
	require.Equal(t, []uint64{2, 3}, rivals)
	for _, id := range rivals {
		err := n.checkUnrivalled(&r.Region, r.doubt.Load(), []client.Store{{ID: 4, Awaited: true, Down: true}, {ID: id, Awaited: true, Down: true}})
		require.ErrorContains(t, err, fmt.Sprintf("store %d may have a newer copy", id))
	}
}

func TestAnOutdatedCopyWaitsForALeaderThatItHasNotHeardOf(t *testing.T) {
	n, r := new(Node), &region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1}
	check := func(d doubt, displaced region.Region) error {
		return n.checkUnrivalled(r, &d, []client.Store{{ID: 3, Awaited: true, Down: true, Displaced: []region.Region{displaced}}})
	}
	own, anyones := region.Region{Epoch: r.Epoch, Term: 2}, region.Region{Epoch: region.Epoch{Version: 2}}
	require.Error(t, check(doubt{outdated: true}, own))
	require.Error(t, check(doubt{loaded: true}, anyones))
	require.NoError(t, check(doubt{outdated: true}, anyones), "no dead store keeps a wide report's keys unserved")
}

func TestANamedCopyCountsOnlyIfTheMapHasForgottenSomethingSinceItShowedAllOfItsStore(t *testing.T) {
	n, r := new(Node), &region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1}
	other := client.Store{ID: 3, Kept: []region.Region{{Epoch: region.Epoch{Version: 2}}}}
	require.NoError(t, n.checkUnrivalled(r, &doubt{loaded: true}, []client.Store{other}), "it may only stand for copies on either side")
	other.Unaccounted = true
	require.ErrorContains(t, n.checkUnrivalled(r, &doubt{loaded: true}, []client.Store{other}), "newer copy")
}
