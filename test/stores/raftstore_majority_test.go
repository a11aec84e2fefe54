package stores

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

// The order comes before either the map or the leader can know that a follower has stopped.
func TestRaftStoresDropNoLivePeerJustAfterAnotherHasGoneSilent(t *testing.T) {
	t.Parallel()
	c := startRaftStores(t)
	c.Quarry("rule", "set", "default", "--all", "--peers=3", "--spread=zone")
	c.spread()
	r := c.regionOf(0)
	followers := slices.DeleteFunc(slices.Clone(r.Peers), func(peer uint64) bool { return peer == r.Leader })
	silent, live := c.stores[followers[0]-1], followers[1]
	silent.Pause()
	defer silent.Resume()
	id, err := c.Client.AddOrder(t.Context(), client.Order{Region: r, Steps: []client.Step{{Kind: client.RemovePeer, Store: live}}})
	if err == nil {
		require.Eventually(t, func() bool { return !new(c.regionOf(0)).CaughtUp(followers[0]) }, harness.Patience, 10*time.Millisecond, "the region has no leader to report it")
		_ = c.Client.CancelOrder(t.Context(), id) // An election may have ended it.
		_, err = c.Client.AwaitOrder(t.Context(), id)
		require.NoError(t, err)
	}
	require.Equal(t, r.Peers, c.regionOf(0).Peers)
}
