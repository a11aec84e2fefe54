package restores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestARouteCacheLoadsNoRegionThatOnlyABackupHas(t *testing.T) {
	t.Parallel()
	reported, silent := harness.RegionOf(1, "", "m", 1, 0), harness.RegionOf(2, "m", "", 1, 0)
	old := harness.StartCluster(t, harness.Alone)
	harness.Announce(t, old.Client, reported, silent)
	saved := backup(old)
	old.Replicas[0].Kill()
	c := harness.Restored(t, saved).Open()
	reported.Term++
	harness.Announce(t, c.Client, reported)

	cache := c.Client.NewRouteCache(t.Context(), 10)
	require.NoError(t, cache.Load(t.Context(), region.Range{}))
	route, err := cache.Locate(t.Context(), []byte("a"))
	require.NoError(t, err)
	require.Equal(t, reported.Term, route.Term)
	_, err = cache.Locate(t.Context(), []byte("z"))
	require.ErrorIs(t, err, client.ErrNotFound)
}

// Store 2 was deposed before the backup, and has kept the keys. It offers them while their owner is still starting.
func TestAFeedBelievesNoStoreAgainstTheBackup(t *testing.T) {
	t.Parallel()
	old := harness.StartCluster(t, harness.Alone)
	oldStore := old.StartNode(1, harness.Inheriting)
	oldStore.Lead(storefeed.Handover{}, 1)
	saved := backup(old)
	before, written := oldStore.Timestamp(), oldStore.Put([]byte("value"), []byte("key"))
	oldStore.Stop()
	old.Replicas[0].Kill()
	c := harness.Restored(t, saved)
	owner := c.StartNode(1, harness.Inheriting, func(n *harness.Node) { n.Versions = oldStore.Versions })
	deposed := c.StartNode(2, harness.Inheriting)
	c.Quarry("survey", "--stores=1,2", "--keep-feeds")
	require.NoError(t, deposed.Feed.Adopt(storefeed.Handover{}))
	require.NoError(t, harness.ErrorOf(c.StartFeed()))
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: before, Deduplicate: true})
	require.NoError(t, err)
	defer feed.Close()

	time.Sleep(3 * harness.TimeToErr)
	owner.Lead(storefeed.Handover{}, 2)
	deposed.Feed.Release(region.Range{})
	changes, err := harness.ReadThrough(feed, written)
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}
