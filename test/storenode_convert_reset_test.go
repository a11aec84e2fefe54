package test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

func TestStorenodeConvertsNoOldFolderAfterAResetOrARestore(t *testing.T) {
	t.Parallel()
	c, backup, led := startCluster(t, alone), filepath.Join(t.TempDir(), "backup"), regionOf(1, "", "", 1, 10)
	announce(t, c.Client, led)
	c.quarry("backup", backup)
	c.quarry("reset-range", "--all", "--yes")
	for _, c := range []*cluster{c, restored(t, backup)} {
		_, err := storenode.Start(t.Context(), storenode.Config{
			Client: c.newClient(c.Endpoints()...), Engine: newFolder(), Store: client.Store{ID: 1, Address: "127.0.0.1:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
			Earlier: &storenode.Earlier{Store: 1, Timestamp: region.TimestampAt(time.Now().Add(-time.Hour)), Regions: []storenode.EarlierRegion{{Region: led}}},
		})
		require.ErrorIs(t, err, client.ErrOldFolder)
	}
}

func TestStorenodeConvertsAFolderInAClosedClusterWithClaims(t *testing.T) {
	t.Parallel()
	lost, backup, led := startCluster(t, alone), filepath.Join(t.TempDir(), "backup"), regionOf(1, "", "", 1, 10)
	announce(t, lost.Client, led)
	lost.quarry("backup", backup)
	c := restored(t, backup)
	require.NoError(t, errorOf(c.Client.RegisterFolder(t.Context(), client.Store{ID: 9, Address: "127.0.0.1:9"}, client.Folder{ClusterID: lost.Client.ClusterID()})))
	ctx, stop := context.WithCancel(t.Context())
	n, err := storenode.Start(ctx, storenode.Config{
		Client: c.newClient(c.Endpoints()...), Engine: newFolder(), Store: client.Store{ID: 1, Address: "127.0.0.1:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
		Earlier: &storenode.Earlier{Store: 1, Timestamp: region.TimestampAt(time.Now()), Regions: []storenode.EarlierRegion{{Region: led}}},
	})
	stop()
	require.NoError(t, err)
	_ = n.Wait()
}
