package restores

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestABackupsRegionIsNoRouteUntilItIsReportedAgain(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	moved := region.Region{ID: 1, Range: region.Range{End: []byte("m")}, Epoch: region.Epoch{Version: 3}, Term: 1, Leader: 1, Peers: []uint64{1}}
	still := region.Region{ID: 2, Range: region.Range{Start: []byte("m")}, Epoch: region.Epoch{Version: 3}, Term: 1, Leader: 1, Peers: []uint64{1}}
	old := harness.StartCluster(t, harness.Alone)
	harness.Announce(t, old.Client, moved, still)
	saved := backup(old)
	moved.Epoch.ConfVer, moved.Term = 2, 2
	harness.Announce(t, old.Client, moved)
	old.Replicas[0].Kill()
	c := harness.Restored(t, saved).Open()

	spans, err := c.Client.Lookup(ctx, []region.Query{{Key: []byte("a")}, {By: region.ByID, ID: moved.ID}, {By: region.BeforeKey, Key: []byte("z")}})
	require.NoError(t, err)
	for i, span := range spans {
		require.True(t, span.IsGap(), "query %d", i)
		require.Equal(t, i != 1, span.Range.Equal(moved.Range) && span.Epoch.Version == 3, "query %d", i)
	}
	// A large lookup is answered by other code.
	spans, err = c.Client.Lookup(ctx, make([]region.Query, region.MaxBatch))
	require.NoError(t, err)
	require.True(t, spans[region.MaxBatch-1].IsGap())
	conn, err := dial.GRPC(c.Replicas[0].Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	overGRPC, err := quarryv1.NewMapServiceClient(conn).Lookup(ctx, &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Key{Key: []byte("a")}}}})
	require.NoError(t, err)
	require.NotNil(t, overGRPC.GetSpans()[0].GetGap())
	cache := c.Client.NewRouteCache(ctx, 10)
	_, err = cache.Locate(ctx, []byte("z"))
	require.ErrorIs(t, err, client.ErrNotFound)
	require.True(t, harness.WholeMap(t, c.Client)[0].Unconfirmed())

	// A heartbeat that changes no route still tells a watcher of the region.
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	var watched []region.Region
	reported, told := false, errors.New("told of a region")
	require.ErrorIs(t, c.Client.WatchMap(ctx, client.MapWatch{}, func(update client.MapUpdate) error {
		if watched = update.Regions; len(watched) > 0 {
			return told
		}
		if update.Position == 0 || reported {
			return nil
		}
		reported = true
		defer reporter.Flush()
		return reporter.Heartbeat(&region.Report{Region: still, Counter: 2}, 0)
	}), told)
	require.Len(t, watched, 1)
	require.Equal(t, still.ID, watched[0].ID)
	route, err := cache.Locate(ctx, []byte("z"))
	require.NoError(t, err)
	require.Equal(t, still.ID, route.ID)
}

func TestCommandsSayThatOnlyTheBackupHasARegion(t *testing.T) {
	t.Parallel()
	old := harness.StartCluster(t, harness.Alone)
	harness.Announce(t, old.Client, region.Region{ID: 1, Epoch: region.Epoch{Version: 3}, Term: 1, Leader: 1, Peers: []uint64{1}})
	c := replace(old).Open()

	const cause = "region 1 is known only from the backup"
	c.Refuses(cause, "locate", "--region=1")
	c.Refuses(cause, "order", "split", "1")
	c.Refuses("the map has no region 2", "locate", "--region=2")
	code, _, stderr := harness.Run(t, c.Aimed("locate", "a")...)
	require.Zero(t, code, stderr)
	require.Contains(t, stderr, cause)
}
