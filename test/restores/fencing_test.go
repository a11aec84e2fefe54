package restores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/tlsfolder"
)

func subscriberNamed(c *harness.Rig, name string) *client.Client {
	dir, err := c.Issue(name, security.Identity{Role: security.Subscriber})
	require.NoError(c.T, err)
	config := client.Config{Endpoints: c.Endpoints(), Timeout: harness.Patience}
	config.TLS, err = tlsfolder.Load(dir)
	require.NoError(c.T, err)
	subscriber, err := client.New(config)
	require.NoError(c.T, err)
	c.T.Cleanup(subscriber.Close)
	return subscriber
}

func TestASubscriptionBelongsToItsCertificate(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	saved, err := subscriberNamed(c, "search").SaveSubscription(t.Context(), client.NamedSubscription{Name: "index"})
	require.NoError(t, err)
	require.Equal(t, "search", saved.Owner)

	other := subscriberNamed(c, "billing")
	_, err = other.RenewSubscription(t.Context(), client.NamedSubscription{Name: "index", TTL: time.Second})
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = other.Subscribe(t.Context(), client.SubscribeOptions{Name: "index"})
	require.ErrorIs(t, err, client.ErrDenied)

	_, err = subscriberNamed(c, "search").RenewSubscription(t.Context(), saved)
	require.NoError(t, err, "a renewed certificate keeps its name")
	_, err = c.Client.RenewSubscription(t.Context(), saved)
	require.NoError(t, err)
}
