package stores

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

func TestStorenodeConvertsNoFolderThatItsStoreRanOnWithout(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	led := harness.RegionOf(1, "", "", 1, 10)
	harness.Announce(t, c.Client, led)
	convert := func(lastUsed time.Time, had region.Region) error {
		own, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: harness.Patience})
		require.NoError(t, err)
		defer own.Close()
		ctx, stop := context.WithCancel(t.Context())
		n, err := storenode.Start(ctx, storenode.Config{
			Client: own, Engine: harness.NewFolder(), Store: client.Store{ID: 1, Address: "127.0.0.1:1"}, Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"},
			Earlier: &storenode.Earlier{Store: 1, Timestamp: region.TimestampAt(lastUsed), Regions: []storenode.EarlierRegion{{Region: had}}},
		})
		if stop(); err == nil {
			_ = n.Wait()
		}
		return err
	}
	require.ErrorIs(t, convert(time.Now().Add(-time.Hour), led), client.ErrOldFolder)
	require.ErrorIs(t, convert(time.Now().Add(-time.Hour), harness.RegionOf(2, "a", "b", 1, 10)), client.ErrOldFolder, "it has none of the store's present regions")
	require.NoError(t, convert(time.Now(), led))
}
