//go:build known

package cases

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestGS6_ALostClustersTimestampIsNotSavedAsACheckpoint(t *testing.T) { saveAfterARestore(t, true) }
func TestGS6_Control(t *testing.T)                                       { saveAfterARestore(t, false) }

// The store's timestamp stands for one that only the lost store saw, and that the consumer has kept.
func saveAfterARestore(t *testing.T, keepsFeeds bool) {
	old, feed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Registered(client.Store{ID: 2, Address: "127.0.0.1:1", InheritsExpiry: true})
	old.Quarry("subscription", "create", "out")
	backup := filepath.Join(t.TempDir(), "backup")
	old.Quarry("backup", backup)
	oldStore.Stop()
	feed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1, harness.Inheriting)
	c.Quarry("survey", "--stores=1", "--yes", fmt.Sprint("--keep-feeds=", keepsFeeds))
	store.Lead(storefeed.Handover{}, 2)
	store.Put(nil, []byte("missed"))
	resumed, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	saved := &quarryv1.Subscription{Name: "out", FencingToken: resumed.FencingToken, Checkpoint: uint64(store.Timestamp())}
	_, err = quarryv1.NewFeedRegistryServiceClient(conn).SaveSubscription(t.Context(), &quarryv1.SaveSubscriptionRequest{Subscription: saved})
	require.Equal(t, codes.OutOfRange, status.Code(err))
}
