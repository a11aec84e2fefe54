package feeds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestASubscriberKeepsUpWithAShorterTTLThatItsCheckpointLearnsOf(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	_, err := c.StartFeed()
	require.NoError(t, err)
	c.Quarry("subscription", "create", "audit", "--ttl=1h")
	c.Quarry("subscription", "create", "idle", "--ttl=1h")
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "audit"})
	require.NoError(t, err)
	defer feed.Close()
	_, err = c.Client.RenewSubscription(t.Context(), client.NamedSubscription{Name: "audit", TTL: 3 * time.Second})
	require.NoError(t, err)
	require.NoError(t, feed.Checkpoint(t.Context()))

	// This one, which has no subscriber, shows when the cluster has served for longer than that and the 5 s of notice.
	_, err = c.Client.RenewSubscription(t.Context(), client.NamedSubscription{Name: "idle", TTL: 9 * time.Second})
	require.NoError(t, err)
	require.Eventually(t, func() bool { _, err := c.Client.Subscription(t.Context(), "idle"); return err != nil }, harness.Patience, 50*time.Millisecond)
	_, err = c.Client.Subscription(t.Context(), "audit")
	require.NoError(t, err)
}
