package test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestAStoreIsNotRemovedWhileItHasACopyThatTheMapDoesNotShow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	announce(t, c.Client, regionOf(1, "", "", 1, 100))
	const id = 9
	store := c.newClient(c.Endpoints()...)
	require.NoError(t, store.RegisterStore(t.Context(), client.Store{ID: id, Address: "store.invalid:1"}))
	var kept atomic.Pointer[[]region.Region]
	kept.Store(&[]region.Region{{Range: region.Range{End: []byte("m")}}})
	var reports atomic.Bool
	go func() {
		_ = store.RunStore(t.Context(), client.StoreConfig{
			ID: id, OnDraining: func(bool) { reports.Store(true) },
			RollCall: func(context.Context, uint64) ([]region.Region, error) { return *kept.Load(), nil },
		})
	}()
	require.Eventually(t, reports.Load, patience, 10*time.Millisecond)
	require.NoError(t, c.Client.DrainStore(t.Context(), id))
	require.ErrorContains(t, c.Client.RemoveStore(t.Context(), id), "still has data")
	kept.Store(new([]region.Region))
	require.NoError(t, c.Client.RemoveStore(t.Context(), id))
}
