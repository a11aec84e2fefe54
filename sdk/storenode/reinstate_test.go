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
		n.heed(r, &client.Answer{Verdict: region.Outdated, Held: &region.Span{Region: region.Region{ID: 9, Leader: leader}}})
	}
	n.heed(r, &client.Answer{Verdict: region.Outdated})
	rivals := r.doubt.Load().rivals
	require.Equal(t, []uint64{2, 3}, rivals)
	for _, id := range rivals {
		err := n.checkUnrivalled(&r.Region, r.doubt.Load(), []client.Store{{ID: 4, Awaited: true, Down: true}, {ID: id, Awaited: true, Down: true}})
		require.ErrorContains(t, err, fmt.Sprintf("store %d may have a newer copy", id))
	}
}
