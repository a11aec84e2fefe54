package restores

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

func TestStorenodeConvertsAFolderInAClosedClusterWithClaims(t *testing.T) {
	convertAfterARestore(t, func(c *harness.Rig, lost uint64) {
		require.NoError(t, harness.ErrorOf(c.Client.RegisterFolder(t.Context(), client.Store{ID: 9, Address: "127.0.0.1:9"}, client.Folder{ClusterID: lost})))
	})
}

func TestStorenodeConvertsAFolderWhoseProgramHasOnlyRegisteredSince(t *testing.T) {
	convertAfterARestore(t, func(c *harness.Rig, _ uint64) { c.Open() })
}

// convertAfterARestore starts store 1 on a folder that was last used an hour ago.
func convertAfterARestore(t *testing.T, meanwhile func(c *harness.Rig, lost uint64)) {
	t.Parallel()
	lost, backup, led := harness.StartCluster(t, harness.Alone), filepath.Join(t.TempDir(), "backup"), harness.RegionOf(1, "", "", 1, 10)
	harness.Announce(t, lost.Client, led)
	lost.Quarry("backup", backup)
	lost.Lose()
	c := harness.Restored(t, backup)
	meanwhile(c, lost.Client.ClusterID())
	ctx, stop := context.WithCancel(t.Context())
	n, err := storenode.Start(ctx, storenode.Config{
		Client: c.NewClient(c.Endpoints()...), Engine: harness.NewFolder(), Store: client.Store{ID: 1, Address: "127.0.0.1:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
		Earlier: &storenode.Earlier{Store: 1, Timestamp: region.TimestampAt(time.Now().Add(-time.Hour)), Regions: []storenode.EarlierRegion{{Region: led}}},
	})
	stop()
	require.NoError(t, err)
	_ = n.Wait()
}
