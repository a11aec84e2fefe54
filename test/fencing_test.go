package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/tlsfolder"
)

func (c *cluster) subscriberNamed(name string) *client.Client {
	dir, err := c.Issue(name, security.Identity{Role: security.Subscriber})
	require.NoError(c.t, err)
	config := client.Config{Endpoints: c.Endpoints(), Timeout: patience}
	config.TLS, err = tlsfolder.Load(dir)
	require.NoError(c.t, err)
	subscriber, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(subscriber.Close)
	return subscriber
}

func TestASubscriptionBelongsToItsCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true})
	saved, err := c.subscriberNamed("search").SaveSubscription(t.Context(), client.NamedSubscription{Name: "index"})
	require.NoError(t, err)
	require.Equal(t, "search", saved.Owner)

	other := c.subscriberNamed("billing")
	_, err = other.RenewSubscription(t.Context(), client.NamedSubscription{Name: "index", TTL: time.Second})
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = other.Subscribe(t.Context(), client.SubscribeOptions{Name: "index"})
	require.ErrorIs(t, err, client.ErrDenied)

	_, err = c.subscriberNamed("search").RenewSubscription(t.Context(), saved)
	require.NoError(t, err, "a renewed certificate keeps its name")
	_, err = c.Client.RenewSubscription(t.Context(), saved)
	require.NoError(t, err)
}
