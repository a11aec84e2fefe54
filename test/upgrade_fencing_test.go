//go:build upgrade

package test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradeFencesStoresThatRegisteredAtVersion1(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Binary: buildRelease(t, state.Version1), Replicas: 1, Unpinned: true})
	stores := []client.Store{{ID: 1, Address: "a.invalid:1"}, {ID: 2, Address: "b.invalid:1"}, {ID: 3, Address: "c.invalid:1"}}
	paused, moved, busy := c.registered(stores[0]), c.registered(stores[1]), c.registered(stores[2])

	current, err := os.Executable()
	require.NoError(t, err)
	c.Replicas[0].Stop()
	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	require.Eventually(t, func() bool { return c.clusterVersion() == state.Newest }, patience, 10*time.Millisecond)

	stores[1].Address = "elsewhere.invalid:1"
	for i, replaced := range []*client.Client{paused, moved, busy} {
		require.NoError(t, takeTimestamp(t, busy))
		successor := c.registered(stores[i])
		require.ErrorIs(t, takeTimestamp(t, replaced), client.ErrFenced, "store %d", i+1)
		require.NoError(t, takeTimestamp(t, successor))
	}
}

func TestUpgradeKeepsOwnersAndFences(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Binary: buildRelease(t, state.Version3), Replicas: 1, Unpinned: true})
	store := client.Store{ID: 1, Address: "a.invalid:1"}
	fenced, owner := c.registered(store), c.registered(store)
	running := make(chan error, 1)
	go func() {
		running <- owner.RunStore(t.Context(), client.StoreConfig{ID: store.ID, Capacity: func() (uint64, uint64, error) { return 2, 1, nil }})
	}()

	current, err := os.Executable()
	require.NoError(t, err)
	c.Replicas[0].Stop()
	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	require.Eventually(t, func() bool {
		stores, err := c.Client.Stores(t.Context())
		return err == nil && stores[0].Capacity == 2 && !stores[0].Unowned
	}, patience, 10*time.Millisecond)
	require.ErrorIs(t, fenced.RegisterStore(t.Context(), client.Store{ID: 2, Address: store.Address}), client.ErrFenced)
	require.NoError(t, takeTimestamp(t, owner))
	c.registered(store)
	require.ErrorIs(t, <-running, client.ErrFenced)
}
