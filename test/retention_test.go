package test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

// foundAhead prepares a cluster whose timestamps are half an hour ahead of the clock, and so barely move.
func foundAhead(t *testing.T) (dir string) {
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := startCluster(t, localcluster.Config{Replicas: 1})
	old.quarry("backup", backup)
	old.Replicas[0].Kill()
	succeeds(t, "restore", backup, "--yes", "--data", firstReplica(dir), "--time-floor", time.Now().Add(30*time.Minute).Format(time.RFC3339))
	return dir
}

var foundings = map[string]func(*testing.T) (dir string){"timestamps follow the clock": (*testing.T).TempDir, "timestamps are ahead": foundAhead}

func TestTheWaitForAStoreOutlastsAFeedServer(t *testing.T) {
	t.Parallel()
	for name, dir := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, server, store := startFed(t, dir(t), 1)
			const maxWait = 12 * time.Second
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, maxWait))
			time.Sleep(maxWait)
			c.waitForRetention(store.timestamp())
			began := time.Now()
			server.Kill()
			store.stop()
			last := store.timestamp()
			require.NoError(t, server.Start())
			c.waitForRetention(last)
			require.Greater(t, time.Since(began), maxWait-2*time.Second)
		})
	}
}

func TestEachOutageIsWaitedForInFull(t *testing.T) {
	t.Parallel()
	for name, dir := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{Replicas: 1, Dir: dir(t)})
			stores := []*node{c.startNode(1), c.startNode(2)}
			// Each store has more ranges than a shard's progress lists.
			const ranges = 300
			bound := func(i int) []byte { return fmt.Appendf(nil, "%03d", i)[:3*min(i%ranges, 1)] }
			for i := range ranges {
				stores[i%2].lead(storefeed.Handover{Range: region.Range{Start: bound(i), End: bound(i + 1)}}, 1)
			}
			_, err := c.StartFeed()
			require.NoError(t, err)
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, time.Hour))
			c.waitForRetention(stores[0].timestamp())

			const maxWait = 12 * time.Second
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, maxWait))
			stores[0].stop()
			time.Sleep(maxWait / 2)
			began := time.Now()
			stores[1].stop()
			c.waitForRetention(stores[1].timestamp())
			require.Greater(t, time.Since(began), maxWait-time.Second)
		})
	}
}

func TestASubscriberThatMissedNothingOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	c, server, store := startFed(t, "", 1)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{ResolvedEvery: time.Hour})
	require.NoError(t, err)
	defer feed.Close()
	values := make(chan string, 100)
	go func() {
		for {
			batch, err := feed.Next()
			if err != nil {
				values <- err.Error()
				return
			}
			for _, change := range batch.Changes {
				values <- string(change.Value)
			}
		}
	}()
	conn, err := grpc.NewClient(server.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(t.Context(), &quarryv1.SubscribeRequest{ResolvedEveryMillis: 3_600_000})
	require.NoError(t, err)

	// The first resolved timestamp comes at once, and the next not for an hour.
	var message *quarryv1.SubscribeResponse
	for message.GetResolved() == 0 {
		message, err = stream.Recv()
		require.NoError(t, err)
	}
	c.quarry("subscription", "retention", "1s")
	first := store.put([]byte("first"), []byte("k"))
	require.Equal(t, "first", <-values)
	c.waitForRetention(first)
	for deadline := time.Now().Add(patience); message.GetAfter() < uint64(first); {
		message, err = stream.Recv()
		require.NoError(t, err)
		require.Zero(t, message.GetResolved())
		require.True(t, time.Now().Before(deadline), "gRPC subscribers get no later point to resume from")
	}

	server.Kill()
	store.put([]byte("second"), []byte("k"))
	time.Sleep(5 * time.Second)
	require.NoError(t, server.Start())
	require.Equal(t, "second", <-values)
}

func TestAResolvedTimestampThatIsHeldBackStillComes(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{ResolvedEvery: 3 * time.Second})
	require.NoError(t, err)
	defer feed.Close()
	began := time.Now()
	_, err = readThrough(feed, 1)
	require.NoError(t, err)
	last := store.put([]byte("v"), []byte("k"))
	c.quarry("watch", "--resolved-every=0s", fmt.Sprint("--after=", last-1), fmt.Sprint("--until=", last))
	store.stop()
	_, err = readThrough(feed, last)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), 3*time.Second)
}
