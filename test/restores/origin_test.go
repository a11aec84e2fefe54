package restores

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// The lost store alone saw timestamps jump, and a subscriber returns once the new cluster has passed its last. Nothing tells
// such a timestamp from one of the new cluster's, so one of those stands for it.
func TestATimestampThatALostClusterMayHaveGivenNeedsItsCluster(t *testing.T) {
	t.Parallel()
	old, oldFeed, oldStore := harness.StartFed(t, "", 1)
	old.Registered(client.Store{ID: 2, Address: "127.0.0.1:1"})
	old.Quarry("subscription", "create", "out")
	held, err := old.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	old.Quarry("subscription", "create", "group", "--parts=1")
	work, stop := context.WithCancel(t.Context())
	defer stop()
	parts := make(chan uint64, 1)
	go func() {
		_ = old.Client.Work(work, "group", "w", func(ctx context.Context, part *client.SubscriptionPart) error {
			parts <- part.FencingToken
			<-ctx.Done()
			return nil
		})
	}()
	partsToken := <-parts
	backup, lost := backup(old), old.Client.ClusterID()
	oldStore.Stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1)
	// This one's last list of feed servers is from before the opening.
	early := c.NewClient(c.Endpoints()[0])
	defer early.Close()
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _ = early.Subscribe(soon, client.SubscribeOptions{After: 1})
	c.Quarry("survey", "--stores=1", "--yes")
	require.ErrorIs(t, harness.ErrorOf(early.Subscribe(t.Context(), client.SubscribeOptions{Name: "group", After: c.Timestamp()})), client.ErrExpired)
	// It comes too late to have raised the floors.
	c.Registered(client.Store{ID: 2, Address: "127.0.0.1:1"})
	store.Lead(storefeed.Handover{}, 2)
	feed, err := c.StartFeed()
	require.NoError(t, err)
	store.Put([]byte("missed"), []byte("a"))
	after := store.Timestamp()
	last := store.Put([]byte("later"), []byte("b"))
	c.Quarry("subscription", "create", "new", "--contents", fmt.Sprint("--after=", after-1))

	const refused = "the lost cluster's"
	for _, name := range []string{"", "out", "new"} {
		_, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: name, After: after})
		require.ErrorIs(t, err, client.ErrExpired)
		require.ErrorContains(t, err, refused)
		_, err = c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: name, After: after, ClusterID: lost})
		require.ErrorIs(t, err, client.ErrWrongCluster)
	}
	_, err = c.Client.RenewSubscription(t.Context(), client.NamedSubscription{Name: "group", FencingToken: partsToken, Checkpoint: after})
	require.Error(t, err)
	typed := fmt.Sprint("--after=", after)
	watch, create := []string{"watch", typed, fmt.Sprint("--until=", last)}, []string{"subscription", "create", "again", typed}
	for _, command := range [][]string{
		watch, create, {"sink", "new", "--to", t.TempDir(), typed}, {"subscription", "confirm", "out", fmt.Sprintf("%d-%016x", after, held.FencingToken)},
	} {
		harness.Fails(t, refused, c.Aimed(command...)...)
	}
	harness.SinkMetrics(t, feed.HTTPAddr)
	response, err := http.Get(fmt.Sprintf("http://%s/v1/subscriptions/out/changes?receipt=%d-%016x", feed.HTTPAddr, after, held.FencingToken))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)

	conn, err := grpc.NewClient(feed.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	feeds := quarryv1.NewFeedServiceClient(conn)
	for cluster, want := range map[uint64]codes.Code{0: codes.InvalidArgument, lost: codes.FailedPrecondition, c.Client.ClusterID(): codes.OK} {
		request := &quarryv1.SubscribeRequest{After: uint64(after), ClusterId: cluster}
		plain, err := feeds.Subscribe(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, want, status.Code(harness.ErrorOf(plain.Recv())))
		previous, err := feeds.SubscribeWithPrevious(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, want, status.Code(harness.ErrorOf(previous.Recv())))
	}

	// Saving a position does not make it this cluster's.
	resumed, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	require.ErrorContains(t, harness.ErrorOf(c.Client.RenewSubscription(t.Context(), resumed.Renewal(resumed.FencingToken, after))), refused)
	require.ErrorContains(t, saveOverGRPC(c, resumed, after), refused)

	own := fmt.Sprint("--cluster=", c.Client.ClusterID())
	require.Contains(t, c.Quarry(append(watch, own)...), "later")
	c.Quarry(append(create, own)...)
	require.Contains(t, c.Quarry(append(watch, "--contents")...), "missed")
}

func TestATimestampThatTheRestoredClusterHasJustGivenNeedsNoID(t *testing.T) {
	t.Parallel()
	old, oldFeed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Registered(client.Store{ID: 2, Address: "127.0.0.1:1", InheritsExpiry: true})
	old.Quarry("subscription", "create", "expired")
	backup := backup(old)
	oldStore.Stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1, harness.Inheriting)
	c.Quarry("survey", "--stores=1", "--yes")
	store.Lead(storefeed.Handover{}, 2)
	server, err := c.StartFeed()
	require.NoError(t, err)
	own, stranger := c.NewClient(c.Endpoints()...), c.NewClient(c.Endpoints()...)
	follow := func(by *client.Client, options client.SubscribeOptions) (region.Timestamp, error) {
		feed, err := by.Subscribe(t.Context(), options)
		if err != nil {
			return 0, err
		}
		defer feed.Close()
		batch := client.Batch{}
		for err == nil && batch.Resolved <= feed.After() {
			batch, err = feed.Next()
		}
		return batch.Resolved, err
	}

	taken, err := own.Timestamp(t.Context())
	require.NoError(t, err)
	resolved, err := follow(own, client.SubscribeOptions{After: taken})
	require.NoError(t, err)
	require.NoError(t, harness.ErrorOf(follow(own, client.SubscribeOptions{After: resolved})))
	require.NoError(t, harness.ErrorOf(own.CreateSubscription(t.Context(), client.NamedSubscription{Name: "s", Checkpoint: resolved})))
	require.ErrorIs(t, harness.ErrorOf(follow(stranger, client.SubscribeOptions{After: resolved})), client.ErrExpired)
	require.NoError(t, harness.ErrorOf(stranger.Subscription(t.Context(), "s")))
	require.ErrorIs(t, harness.ErrorOf(follow(stranger, client.SubscribeOptions{After: resolved})), client.ErrExpired, "it had that one from elsewhere")
	require.NoError(t, harness.ErrorOf(follow(stranger, client.SubscribeOptions{Name: "s", After: resolved, ManualCheckpoint: true})))

	conn, err := grpc.NewClient(server.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	overGRPC := func(after region.Timestamp) codes.Code {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := quarryv1.NewFeedServiceClient(conn).Subscribe(ctx, &quarryv1.SubscribeRequest{After: uint64(after)})
		require.NoError(t, err)
		return status.Code(harness.ErrorOf(stream.Recv()))
	}
	require.Equal(t, codes.InvalidArgument, overGRPC(resolved), "nobody has resumed it")
	require.Eventually(t, func() bool {
		resumed, err := own.ResumeSubscription(t.Context(), "s")
		return err == nil && overGRPC(resumed.Checkpoint) == codes.OK
	}, harness.Patience, 10*time.Millisecond)
	require.Equal(t, codes.InvalidArgument, overGRPC(resolved+1))
	expired, err := own.ResumeSubscription(t.Context(), "expired")
	require.NoError(t, err)
	require.ErrorIs(t, harness.ErrorOf(own.RenewSubscription(t.Context(), expired.Renewal(expired.FencingToken, store.Timestamp()))), client.ErrExpired)
	require.Equal(t, codes.OutOfRange, status.Code(saveOverGRPC(c, expired, store.Timestamp())))

	// Only the client knows that this is no resolved timestamp.
	kept, err := own.ResumeSubscription(t.Context(), "s")
	require.NoError(t, err)
	brought := kept.Renewal(kept.FencingToken, store.Timestamp())
	require.ErrorIs(t, harness.ErrorOf(own.RenewSubscription(t.Context(), brought)), client.ErrExpired)
	require.NoError(t, harness.ErrorOf(stranger.RenewSubscription(t.Context(), kept.Renewal(kept.FencingToken, kept.Checkpoint))), "it moves nothing")
	feed, err := own.Subscribe(t.Context(), client.SubscribeOptions{Name: "s", FencingToken: kept.FencingToken, ManualCheckpoint: true})
	require.NoError(t, err)
	defer feed.Close()
	require.ErrorIs(t, harness.ErrorOf(own.RenewSubscription(t.Context(), brought)), client.ErrExpired, "its feed has given nothing yet")
	for batch := (client.Batch{}); batch.Resolved < brought.Checkpoint; {
		batch, err = feed.Next()
		require.NoError(t, err)
	}
	require.NoError(t, harness.ErrorOf(own.RenewSubscription(t.Context(), brought)), "its feed may have given it long ago")
	brought.Checkpoint, brought.ClusterID = store.Timestamp(), own.ClusterID()
	require.NoError(t, harness.ErrorOf(stranger.RenewSubscription(t.Context(), brought)))
}

func saveOverGRPC(c *harness.Rig, resumed client.NamedSubscription, checkpoint region.Timestamp) error {
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.T, err)
	defer conn.Close()
	saved := &quarryv1.Subscription{Name: resumed.Name, FencingToken: resumed.FencingToken, Checkpoint: uint64(checkpoint)}
	return harness.ErrorOf(quarryv1.NewFeedRegistryServiceClient(conn).SaveSubscription(c.T.Context(), &quarryv1.SaveSubscriptionRequest{Subscription: saved}))
}

func TestAStoreThatIsGivenUpAfterAWholeRestoreRefusesNoTimestamp(t *testing.T) {
	t.Parallel()
	c, store, _ := restoreASubscription(t, false)
	c.Registered(client.Store{ID: 2, Address: "127.0.0.1:1"})
	require.Eventually(t, func() bool {
		return harness.ErrorOf(harness.Try(t, harness.Patience, c.Endpoints(), "store", "remove", "2", "--give-up-keys")) == nil
	}, harness.Patience, 100*time.Millisecond)
	after := store.Timestamp()
	require.Contains(t, c.Quarry("watch", fmt.Sprint("--after=", after), fmt.Sprint("--until=", store.Put([]byte("wanted"), []byte("a")))), "wanted")
}
