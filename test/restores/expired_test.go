package restores

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// restoreASubscription returns a restored cluster with the subscription "out", whose store inherits no expiry, and the last
// timestamp of the lost cluster.
func restoreASubscription(t *testing.T, keepFeeds bool) (*harness.Rig, *harness.Node, region.Timestamp) {
	old, oldFeed, oldStore := harness.StartFed(t, "", 1)
	old.Quarry("subscription", "create", "out")
	backup, last := backup(old), oldStore.Timestamp()
	oldStore.Stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1)
	c.Quarry("survey", "--stores=1", fmt.Sprint("--keep-feeds=", keepFeeds))
	store.Lead(storefeed.Handover{}, 2)
	_, err := c.StartFeed()
	require.NoError(t, err)
	return c, store, last
}

func TestNobodysWordLetsAFeedGoOnOverHistoryThatMayBeGone(t *testing.T) {
	t.Parallel()
	c, store, last := restoreASubscription(t, true)
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	_, err = quarryv1.NewFeedRegistryServiceClient(conn).SetRetention(t.Context(), &quarryv1.SetRetentionRequest{LostPoint: uint64(last)})
	require.ErrorContains(t, err, "range's contents")
	harness.Fails(t, "InheritsExpiry", c.Aimed("watch", fmt.Sprint("--after=", last), fmt.Sprint("--until=", store.Timestamp()))...)
}

// The lost cluster's timestamps had jumped ahead, and the subscriber returns once the new one has passed its last.
func TestAnExpiredSubscriptionTakesNoTimestampFromAfterTheRestore(t *testing.T) {
	t.Parallel()
	c, store, _ := restoreASubscription(t, false)
	store.Put([]byte("missed"), []byte("key"))
	foreign := store.Timestamp()
	_, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "out", After: foreign})
	require.ErrorIs(t, err, client.ErrExpired)
	harness.Fails(t, "may be the lost cluster's", c.Aimed("sink", "out", "--to", t.TempDir(), fmt.Sprint("--after=", foreign))...)

	limits, limitsErr := c.Client.RetentionLimits(t.Context())
	require.NoError(t, limitsErr)
	require.ErrorContains(t, err, fmt.Sprint("resume after ", uint64(limits.RestoredAt)))
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "out", After: limits.RestoredAt, Deduplicate: true})
	require.NoError(t, err)
	defer feed.Close()
	changes, err := harness.ReadThrough(feed, foreign)
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}

func TestAnExpiredSubscriptionStartsAgainFromItsContents(t *testing.T) {
	t.Parallel()
	c, store, _ := restoreASubscription(t, false)
	written := store.Put([]byte("value"), []byte("key"))
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "out", After: written, Contents: true})
	require.NoError(t, err)
	defer feed.Close()
	changes, err := harness.ReadThrough(feed, written)
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}

func TestASurveySaysIfFeedsExpireThoughTheyWereToBeKept(t *testing.T) {
	t.Parallel()
	for _, inherits := range []bool{false, true} {
		store := client.Store{ID: 1, Address: "127.0.0.1:1", InheritsExpiry: inherits}
		old := harness.StartCluster(t, harness.Alone)
		old.Registered(store)
		c := replace(old)
		require.NoError(t, c.Client.RegisterStore(t.Context(), store))
		code, _, stderr := harness.Run(t, c.Aimed("survey", "--stores=1", "--keep-feeds")...)
		require.Zero(t, code, stderr)
		require.Equal(t, !inherits, strings.Contains(stderr, "In spite of --keep-feeds"), stderr)
	}
}
