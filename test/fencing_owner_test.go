package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

func TestAFencedProcessStaysFencedWhenItRegistersAnotherStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	store := client.Store{ID: 7, Address: "host.invalid:7600"}
	old, successor := c.registered(store), c.registered(store)
	require.ErrorIs(t, takeTimestamp(t, old), client.ErrFenced)

	_ = old.RegisterStore(t.Context(), client.Store{ID: 8, Address: store.Address})
	require.NoError(t, takeTimestamp(t, successor))
	require.ErrorIs(t, takeTimestamp(t, old), client.ErrFenced, "two processes can commit as store 7")
}

func TestAFencedProcessWithTwoStoresLosesNoChangeInSilence(t *testing.T) {
	t.Parallel()
	c, _, old := startFed(t, "", 1)
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	old.stop() // It is paused, and so has yet to hear that it is fenced.
	time.Sleep(4 * time.Second)
	successor := c.startNode(old.id)
	successor.lead(storefeed.Handover{}, 2)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()

	_ = old.client.RegisterStore(t.Context(), client.Store{ID: 2, Address: stores[0].Address})
	require.ErrorIs(t, takeTimestamp(t, old.client), client.ErrFenced, "it could commit what the feed never gives")
	changes, err := readThrough(feed, successor.put([]byte("value"), []byte("key")))
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}

func TestAToolCanStillChangeLabelsAfterAStoreHasRestarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	first, second := client.Store{ID: 1, Address: "store-1.invalid:7600"}, client.Store{ID: 2, Address: "store-2.invalid:7600"}
	c.startNodeBehind(first.ID, func(string) string { return first.Address }).stop()
	c.startNodeBehind(second.ID, func(string) string { return second.Address })

	tool, labels := c.newClient(c.Endpoints()...), map[string]string{"zone": "west"}
	require.NoError(t, tool.RegisterStore(t.Context(), client.Store{ID: first.ID, Address: first.Address, Labels: labels}))
	c.registered(first)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	second.Labels = labels
	require.NoError(t, tool.RegisterStore(ctx, second))
}

func TestAToolThatChangesLabelsAndSubscribesFencesNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	_, err := c.StartFeed()
	require.NoError(t, err)
	live, tool := c.startNode(1), c.newClient(c.Endpoints()...)
	stores, err := tool.Stores(t.Context())
	require.NoError(t, err)
	store := stores[0]
	store.Labels = map[string]string{"zone": "west"}
	require.NoError(t, tool.RegisterStore(t.Context(), store))
	feed, err := tool.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()
	require.NoError(t, takeTimestamp(t, live.client))
}

func TestNoFeedTrustsAStoreThatCannotBeFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	conn, err := dial.GRPC(c.Endpoints()[0], nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	// The node is registered where nothing answers, and then at its own address without a session.
	var address string
	n := c.startNodeBehind(1, func(own string) string { address = own; return "store.invalid:1" })
	n.lead(storefeed.Handover{}, 1)
	n.client.Close()
	require.Eventually(t, func() bool {
		_, err := quarryv1.NewMapServiceClient(conn).RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: address}})
		return err == nil
	}, patience, 100*time.Millisecond)
	_, err = c.StartFeed()
	require.NoError(t, err)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()
	_, now := c.issue()
	n.feed.Tick(now)

	resolved := make(chan error, 1)
	go func() { _, err := readThrough(feed, now); resolved <- err }()
	select {
	case err := <-resolved:
		require.FailNow(t, "the feed took the store's word", "%v", err)
	case <-time.After(3 * time.Second):
	}
	require.Contains(t, c.quarry("stores"), "unowned")
	c.registered(client.Store{ID: 1, Address: address})
	require.NoError(t, <-resolved)
}
