package members

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAStoreIsNotRemovedWhileItHasACopyThatTheMapDoesNotShow(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "", 1, 100))
	const id = 9
	store := c.NewClient(c.Endpoints()...)
	require.NoError(t, store.RegisterStore(t.Context(), client.Store{ID: id, Address: "store.invalid:1"}))
	var vacant atomic.Bool
	var reports atomic.Bool
	go func() {
		_ = store.RunStore(t.Context(), client.StoreConfig{
			ID: id, OnDraining: func(bool) { reports.Store(true) },
			Vacant: func() (region.Mark, bool) { return region.Mark{}, vacant.Load() },
		})
	}()
	require.Eventually(t, reports.Load, harness.Patience, 10*time.Millisecond)
	require.NoError(t, c.Client.DrainStore(t.Context(), id))
	require.ErrorContains(t, c.Client.RemoveStore(t.Context(), id), "has not said that it holds nothing")
	vacant.Store(true)
	require.NoError(t, c.Client.RemoveStore(t.Context(), id))
}
