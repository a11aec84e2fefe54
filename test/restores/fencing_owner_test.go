package restores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestAFencedProcessStaysFencedWhenItRegistersAnotherStore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	store := client.Store{ID: 7, Address: "host.invalid:7600"}
	old, successor := c.Registered(store), c.Registered(store)
	require.ErrorIs(t, harness.TakeTimestamp(t, old), client.ErrFenced)

	_ = old.RegisterStore(t.Context(), client.Store{ID: 8, Address: store.Address})
	require.NoError(t, harness.TakeTimestamp(t, successor))
	require.ErrorIs(t, harness.TakeTimestamp(t, old), client.ErrFenced, "two processes can commit as store 7")
}

func TestAFencedProcessWithTwoStoresLosesNoChangeInSilence(t *testing.T) {
	t.Parallel()
	c, _, old := harness.StartFed(t, "", 1)
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	old.Stop() // It is paused, and so has yet to hear that it is fenced.
	time.Sleep(4 * time.Second)
	successor := c.StartNode(old.ID)
	successor.Lead(storefeed.Handover{}, 2)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()

	_ = old.Client.RegisterStore(t.Context(), client.Store{ID: 2, Address: stores[0].Address})
	require.ErrorIs(t, harness.TakeTimestamp(t, old.Client), client.ErrFenced, "it could commit what the feed never gives")
	changes, err := harness.ReadThrough(feed, successor.Put([]byte("value"), []byte("key")))
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}

// The tool makes the calls of a successor that does not name the process which it replaces.
func TestAToolThatRegistersALiveStoreFencesNobody(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Alone)
	live := c.Registered(client.Store{ID: 1, Address: "store.invalid:1"})
	stores, err := c.Client.Stores(t.Context())
	require.NoError(t, err)
	conn, err := dial.GRPC(c.Endpoints()[0], nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	built := &quarryv1.Store{Id: 1, Address: stores[0].Address, Labels: map[string]string{"rack": "7"}}
	listed := &quarryv1.Store{Id: 1, Address: stores[0].Address, Position: stores[0].Position}
	for session, record := range []*quarryv1.Store{built, listed} {
		require.NoError(t, harness.TakeTimestamp(t, live))
		service, request := quarryv1.NewMapServiceClient(conn), &quarryv1.RegisterStoreRequest{Store: record, Session: uint64(session + 1)}
		require.ErrorContains(t, harness.ErrorOf(service.RegisterStore(t.Context(), request)), "SetStoreLabels")
		require.NoError(t, harness.ErrorOf(service.AllocateTimestamps(t.Context(), &quarryv1.AllocateTimestampsRequest{Count: 1, Session: request.GetSession()})))
	}
	c.Quarry("store", "label", "1", "rack=7")
	require.NoError(t, harness.TakeTimestamp(t, live))
}

func TestOnlyTheNewestFolderOfAStoreRegisters(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Alone)
	gateway, store := c.AddGateway(), client.Store{ID: 1, Address: "store.invalid:1"}
	first := c.NewClient(c.Replicas[0].Addr, c.Replicas[0].Addr)
	registration, err := first.RegisterFolder(t.Context(), store, client.Folder{})
	require.NoError(t, err)
	const saves = 200
	var writers errgroup.Group
	for save := range uint64(saves) {
		writers.Go(func() error {
			mark := region.Mark{Registration: registration, Saves: save + 1}
			if save%2 == 0 {
				return harness.ErrorOf(first.TimestampAfter(t.Context(), mark))
			}
			return first.SaveMark(t.Context(), mark)
		})
	}
	require.NoError(t, writers.Wait())
	newest := client.Folder{ClusterID: first.ClusterID(), Mark: region.Mark{Registration: registration, Saves: saves}}
	require.Eventually(t, func() bool {
		_, metrics := harness.Get(t, nil, "http://"+gateway.HTTPAddr+"/metrics")
		return first.SaveMark(t.Context(), region.Mark{Registration: registration}) == nil && harness.SomeForwarded.MatchString(metrics)
	}, harness.Patience, 10*time.Millisecond, "marks pass through a gateway")
	c.Replicas[0].Kill()
	require.NoError(t, c.Replicas[0].Start())

	older, foreign, second := newest, newest, c.NewClient(c.Endpoints()...)
	older.Mark.Saves--
	foreign.ClusterID++
	for _, folder := range []client.Folder{{}, older, foreign} {
		require.ErrorIs(t, harness.ErrorOf(second.RegisterFolder(t.Context(), store, folder)), client.ErrOldFolder)
	}
	require.ErrorIs(t, second.TakeOverStore(t.Context(), store), client.ErrInvalid)
	require.NoError(t, harness.TakeTimestamp(t, first))
	require.NoError(t, harness.ErrorOf(second.RegisterFolder(t.Context(), store, newest)))
	require.ErrorIs(t, first.SaveMark(t.Context(), newest.Mark), client.ErrFenced)
}

func TestNoFeedTrustsAStoreThatCannotBeFenced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	conn, err := dial.GRPC(c.Endpoints()[0], nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	// The node is registered where nothing answers, and then at its own address without a session.
	var address string
	n := c.StartNodeBehind(1, func(own string) string { address = own; return "store.invalid:1" })
	n.Lead(storefeed.Handover{}, 1)
	n.Client.Close()
	require.Eventually(t, func() bool {
		_, err := quarryv1.NewMapServiceClient(conn).RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: address}})
		return err == nil
	}, harness.Patience, 100*time.Millisecond)
	_, err = c.StartFeed()
	require.NoError(t, err)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()
	_, now := c.HandOut()
	n.Feed.Tick(now)

	resolved := make(chan error, 1)
	go func() { _, err := harness.ReadThrough(feed, now); resolved <- err }()
	select {
	case err := <-resolved:
		require.FailNow(t, "the feed took the store's word", "%v", err)
	case <-time.After(3 * time.Second):
	}
	require.Contains(t, c.Quarry("stores"), "unowned")
	c.Registered(client.Store{ID: 1, Address: address})
	require.NoError(t, <-resolved)
}
