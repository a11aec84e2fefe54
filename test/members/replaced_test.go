package members

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestAStoreThatIsReplacedUnderTheSameNameIsFenced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	store := client.Store{ID: 7, Address: "store-7.invalid:7600"}
	first, second := c.Registered(store), c.NewClient(c.Endpoints()...)
	before := firstUpdate(c, client.MapWatch{ChangesOnly: true})
	require.NoError(t, second.RegisterStore(t.Context(), store))
	require.ErrorIs(t, harness.TakeTimestamp(t, first), client.ErrFenced)
	require.Len(t, firstUpdate(c, client.MapWatch{After: before.Position}).Stores, 1, "feed servers are told")

	store.Labels = map[string]string{"zone": "west"}
	for range 2 {
		require.NoError(t, c.Client.SetStoreLabels(t.Context(), store.ID, store.Labels))
		require.NoError(t, harness.TakeTimestamp(t, second), "changing labels fences nobody")
	}

	store.Labels["release"] = "2"
	third := c.Registered(store)
	require.ErrorIs(t, harness.TakeTimestamp(t, second), client.ErrFenced)
	require.NoError(t, harness.TakeTimestamp(t, third))
}

// floatingAddress returns a function that points one address at another, and returns the first.
// Connections that are open stay where they are.
func floatingAddress(t *testing.T) (pointAt func(string) string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var target atomic.Value
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := new(net.Dialer).DialContext(t.Context(), "tcp", target.Load().(string)); err == nil {
				go pipe(in, out)
				go pipe(out, in)
			}
		}
	}()
	return func(address string) string {
		target.Store(address)
		return listener.Addr().String()
	}
}

func TestAFeedFollowsAFloatingAddressToTheNewProcess(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	floating := floatingAddress(t)
	old := c.StartNodeBehind(1, floating)
	old.Lead(storefeed.Handover{}, 1)
	_, err := c.StartFeed()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Deduplicate: true})
	require.NoError(t, err)
	defer feed.Close()
	expectWriteTo := func(n *harness.Node) {
		changes, err := harness.ReadThrough(feed, n.Put(nil, []byte("key")))
		require.NoError(t, err)
		require.Equal(t, 1, changes)
	}
	expectWriteTo(old)

	successor := c.StartNodeBehind(1, floating)
	require.ErrorIs(t, harness.TakeTimestamp(t, old.Client), client.ErrFenced)
	successor.Lead(storefeed.Handover{}, 2)
	expectWriteTo(successor)
}

func TestAStoreOnGRPCIsFenced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	conn, err := dial.GRPC(c.Endpoints()[0], nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	service := quarryv1.NewMapServiceClient(conn)
	for session, successor := range map[uint64]string{1: "old.invalid:7600", 2: "new.invalid:7600"} {
		_, err = service.RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: session, Address: "old.invalid:7600"}, Session: session})
		require.NoError(t, err)
		request := &quarryv1.AllocateTimestampsRequest{Count: 1, Session: session}
		_, err = service.AllocateTimestamps(t.Context(), request)
		require.NoError(t, err)
		c.Registered(client.Store{ID: session, Address: successor})
		_, err = service.AllocateTimestamps(t.Context(), request)
		require.ErrorIs(t, refusal.From(err), client.ErrFenced)
	}
}
