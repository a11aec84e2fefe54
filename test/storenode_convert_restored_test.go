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

func TestStorenodeConvertsAFolderInAClosedClusterWithClaims(t *testing.T) {
	convertAfterARestore(t, func(c *cluster, lost uint64) {
		require.NoError(t, errorOf(c.Client.RegisterFolder(t.Context(), client.Store{ID: 9, Address: "127.0.0.1:9"}, client.Folder{ClusterID: lost})))
	})
}

func TestStorenodeConvertsAFolderWhoseProgramHasOnlyRegisteredSince(t *testing.T) {
	convertAfterARestore(t, func(c *cluster, _ uint64) { c.open() })
}

// convertAfterARestore starts store 1 on a folder that was last used an hour ago.
func convertAfterARestore(t *testing.T, meanwhile func(c *cluster, lost uint64)) {
	t.Parallel()
	lost, backup, led := startCluster(t, alone), filepath.Join(t.TempDir(), "backup"), regionOf(1, "", "", 1, 10)
	announce(t, lost.Client, led)
	lost.quarry("backup", backup)
	c := restored(t, backup)
	meanwhile(c, lost.Client.ClusterID())
	ctx, stop := context.WithCancel(t.Context())
	n, err := storenode.Start(ctx, storenode.Config{
		Client: c.newClient(c.Endpoints()...), Engine: newFolder(), Store: client.Store{ID: 1, Address: "127.0.0.1:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
		Earlier: &storenode.Earlier{Store: 1, Timestamp: region.TimestampAt(time.Now().Add(-time.Hour)), Regions: []storenode.EarlierRegion{{Region: led}}},
	})
	stop()
	require.NoError(t, err)
	_ = n.Wait()
}
