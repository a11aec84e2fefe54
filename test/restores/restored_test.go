package restores

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestARestoredClusterPassesWhatAStoreHasUsed(t *testing.T) {
	t.Parallel()
	backup, _ := harness.SampleCopy(t)
	c := harness.Restored(t, backup).Open()
	id, timestamp := c.HandOut()
	store := client.Store{ID: 7, Address: "store.invalid:1", HighestRegionID: id + 1<<32, HighestTimestamp: timestamp + 1<<28}
	refused := c.NewClient(c.Endpoints()...).RegisterStore(t.Context(), store)
	require.ErrorContains(t, refused, "quarry raise-floors --id-floor")
	c.Quarry(strings.Fields(strings.Split(refused.Error(), "`")[1])[1:]...)
	process := c.Registered(store)
	id, timestamp = c.HandOut()
	require.Greater(t, id, store.HighestRegionID)
	require.Greater(t, timestamp, store.HighestTimestamp)

	store.HighestTimestamp = region.Timestamp(time.Now().UnixNano())
	require.ErrorContains(t, process.RegisterStore(t.Context(), store), "was never handed out")
	far := client.Store{ID: 8, Address: "store.invalid:2", HighestTimestamp: region.TimestampAt(time.Now().Add(30 * time.Minute))}
	require.ErrorContains(t, c.NewClient(c.Endpoints()...).RegisterStore(t.Context(), far), "quarry raise-floors --time-floor")
}

func TestAFeedCannotStartInTheFuture(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	server, err := c.StartFeed()
	require.NoError(t, err)
	_, now := c.HandOut()
	for _, after := range []region.Timestamp{now, region.TimestampAt(time.Now().Add(time.Second))} {
		feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: after})
		require.NoError(t, err, "a clock may be a little ahead")
		require.NoError(t, feed.Close())
	}
	conn, err := dial.GRPC(server.Addr, nil, security.Feed)
	require.NoError(t, err)
	defer conn.Close()

	for _, after := range []region.Timestamp{region.TimestampAt(time.Now().Add(2 * harness.Patience)), region.Timestamp(time.Now().UnixNano())} {
		for _, contents := range []bool{false, true} {
			_, err = c.Client.Subscribe(t.Context(), client.SubscribeOptions{After: after, Contents: contents})
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, "is in the future")
		}
		stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(t.Context(), &quarryv1.SubscribeRequest{After: uint64(after)})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.ErrorIs(t, refusal.From(err), client.ErrInvalid)
	}
	for _, after := range []time.Time{time.Now().AddDate(3, 0, 0), time.Date(4229, 1, 1, 0, 0, 0, 0, time.UTC)} {
		harness.Fails(t, "is in the future", c.Aimed("watch", "--after", after.Format(time.RFC3339))...)
	}
}
