package feeds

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
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// foundAhead prepares a cluster whose timestamps are half an hour ahead of the clock, and so barely move.
func foundAhead(t *testing.T) (dir string) {
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	old.Quarry("backup", backup)
	old.Replicas[0].Kill()
	harness.Succeeds(t, "restore", backup, "--yes", "--data", harness.FirstReplica(dir), "--time-floor", time.Now().Add(30*time.Minute).Format(time.RFC3339))
	return dir
}

var foundings = map[string]func(*testing.T) (dir string){"timestamps follow the clock": (*testing.T).TempDir, "timestamps are ahead": foundAhead}

func TestTheWaitForAStoreOutlastsAFeedServer(t *testing.T) {
	t.Parallel()
	for name, dir := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, server, store := harness.StartFed(t, dir(t), 1)
			const maxWait = 12 * time.Second
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, maxWait))
			time.Sleep(maxWait)
			waitForRetention(c, store.Timestamp())
			began := time.Now()
			server.Kill()
			store.Stop()
			last := store.Timestamp()
			require.NoError(t, server.Start())
			waitForRetention(c, last)
			require.Greater(t, time.Since(began), maxWait-2*time.Second)
		})
	}
}

func TestEachOutageIsWaitedForInFull(t *testing.T) {
	t.Parallel()
	for name, dir := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Dir: dir(t)})
			stores := []*harness.Node{c.StartNode(1), c.StartNode(2)}
			// Each store has more ranges than a shard's progress lists.
			const ranges = 300
			bound := func(i int) []byte { return fmt.Appendf(nil, "%03d", i)[:3*min(i%ranges, 1)] }
			for i := range ranges {
				stores[i%2].Lead(storefeed.Handover{Range: region.Range{Start: bound(i), End: bound(i + 1)}}, 1)
			}
			_, err := c.StartFeed()
			require.NoError(t, err)
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, time.Hour))
			waitForRetention(c, stores[0].Timestamp())

			const maxWait = 12 * time.Second
			require.NoError(t, c.Client.SetRetentionLimits(t.Context(), time.Second, maxWait))
			stores[0].Stop()
			time.Sleep(maxWait / 2)
			began := time.Now()
			stores[1].Stop()
			waitForRetention(c, stores[1].Timestamp())
			require.Greater(t, time.Since(began), maxWait-time.Second)
		})
	}
}

func TestASubscriberThatMissedNothingOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	c, server, store := harness.StartFed(t, "", 1)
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
	c.Quarry("subscription", "retention", "1s")
	first := store.Put([]byte("first"), []byte("k"))
	require.Equal(t, "first", <-values)
	waitForRetention(c, first)
	for deadline := time.Now().Add(harness.Patience); message.GetAfter() < uint64(first); {
		message, err = stream.Recv()
		require.NoError(t, err)
		require.Zero(t, message.GetResolved())
		require.True(t, time.Now().Before(deadline), "gRPC subscribers get no later point to resume from")
	}

	server.Kill()
	store.Put([]byte("second"), []byte("k"))
	time.Sleep(5 * time.Second)
	require.NoError(t, server.Start())
	require.Equal(t, "second", <-values)
}

func TestAResolvedTimestampThatIsHeldBackStillComes(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{ResolvedEvery: 3 * time.Second})
	require.NoError(t, err)
	defer feed.Close()
	began := time.Now()
	_, err = harness.ReadThrough(feed, 1)
	require.NoError(t, err)
	last := store.Put([]byte("v"), []byte("k"))
	c.Quarry("watch", "--resolved-every=0s", fmt.Sprint("--after=", last-1), fmt.Sprint("--until=", last))
	store.Stop()
	_, err = harness.ReadThrough(feed, last)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), 3*time.Second)
}
