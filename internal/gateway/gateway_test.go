package gateway_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/gateway"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

const patience = time.Minute

// start runs a gateway that is told of one replica, and waits until all of them list it.
func start(t *testing.T, cluster *replicatest.Cluster, advertise string) (server *gateway.Server, stop func()) {
	server, err := gateway.Listen(gateway.Config{
		Endpoints: cluster.Endpoints[:1], Listen: "127.0.0.1:0", Advertise: advertise, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = server.Run(ctx)
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	if advertise == "" {
		advertise = server.Address()
	}
	awaitListing(t, cluster, advertise, true)
	require.Eventually(t, func() bool { return server.Stats().Replicas == len(cluster.Endpoints) }, patience, time.Millisecond)
	return server, stop
}

func awaitListing(t *testing.T, cluster *replicatest.Cluster, address string, listed bool) {
	c := cluster.Client()
	for _, replica := range cluster.Endpoints {
		require.Eventually(t, func() bool {
			status, err := c.Status(t.Context(), replica)
			return err == nil && slices.Contains(status.GetGateways(), address) == listed
		}, patience, time.Millisecond)
	}
}

// resize reports the map's one region at a new size, and requires that a lookup then finds it.
func resize(t *testing.T, c *client.Client, bytes uint64) {
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: "store:1"}))
	answers := make(chan client.Answer, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) { answers <- batch[0] }})
	defer reporter.Close()
	require.NoError(t, reporter.Heartbeat(&region.Report{Counter: bytes, Region: region.Region{
		ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1}, Bytes: bytes,
	}}, 0))
	require.Equal(t, region.Saved, (<-answers).Verdict)
	span, err := c.Locate(t.Context(), []byte("k"))
	require.NoError(t, err)
	require.Equal(t, bytes, span.Bytes)
}

// carries requires that the gateway comes to forward what call sends. On a busy machine a client may
// go round it for a while.
func carries(t *testing.T, server *gateway.Server, call func()) {
	before := server.Stats().Requests
	for deadline := time.Now().Add(patience); server.Stats().Requests == before; call() {
		require.Positive(t, time.Until(deadline))
	}
}

func TestClientsFindAGatewayAndSendItOnlyWhatItCarries(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 3)
	server, _ := start(t, cluster, "")
	c, ctx := cluster.Client(), t.Context()
	var bytes uint64
	carries(t, server, func() { bytes++; resize(t, c, bytes) })
	var last region.Timestamp
	carries(t, server, func() {
		next, err := c.Timestamp(ctx)
		require.NoError(t, err)
		require.Greater(t, next, last)
		last = next
	})
	carries(t, server, func() {
		_, err := c.RegionByID(ctx, 2)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
	_, err := c.Locate(ctx, make([]byte, region.MaxKeyBytes+1))
	require.ErrorIs(t, err, client.ErrInvalid)

	spans, err := c.Lookup(ctx, slices.Repeat([]region.Query{{By: region.ByID, ID: 1}}, 129))
	require.NoError(t, err)
	require.Equal(t, bytes, spans[128].Bytes)
	size, err := c.Size(ctx, region.Range{})
	require.NoError(t, err)
	require.Equal(t, bytes, size.Bytes)
}

func TestOnlyEndpointsLeavesGatewaysOut(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	server, _ := start(t, cluster, "")
	resize(t, cluster.Client(0), 1)
	require.Zero(t, server.Stats().Requests)
}

func TestAGatewayFollowsTheLeaderPastTheLossOfItsOnlyEndpoint(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 3)
	server, _ := start(t, cluster, "")
	c := cluster.Client()
	require.NoError(t, c.TransferLeader(t.Context(), 1))
	resize(t, c, 1)
	cluster.Stop(0)
	carries(t, server, func() {
		_, err := c.Timestamp(t.Context())
		require.NoError(t, err)
	})
	resize(t, c, 2)
}

func TestClientsGoOnWhenTheirGatewayStops(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	server, stop := start(t, cluster, "")
	c := cluster.Client()
	resize(t, c, 1)
	stop()
	resize(t, c, 2)
	awaitListing(t, cluster, server.Address(), false)
}

func TestClientsReturnToTheGatewaysThatTheyCanReach(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	for range 8 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		start(t, cluster, silent.Addr().String())
	}
	server, _ := start(t, cluster, "")
	c := cluster.Client()
	carries(t, server, func() {
		_, err := c.Timestamp(t.Context())
		require.NoError(t, err)
	})
}

func TestClientsGoRoundAReplicaThatIsListedAsAGateway(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 3)
	start(t, cluster, cluster.Endpoints[(cluster.Leader()+1)%3])
	resize(t, cluster.Client(), 1)
}

func TestClientsGoRoundAListedGatewayThatTheyCannotReach(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 3)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	start(t, cluster, silent.Addr().String())
	resize(t, cluster.Client(), 1)
	_, err = cluster.Client().Locate(t.Context(), nil)
	require.NoError(t, err)
}

func TestClientsGoRoundAGatewayThatCannotReachTheirReplica(t *testing.T) {
	t.Parallel()
	stranger, _ := start(t, replicatest.Start(t, 1), "")
	cluster := replicatest.Start(t, 3)
	start(t, cluster, stranger.Address())
	resize(t, cluster.Client(), 1)
	require.Zero(t, stranger.Stats().Requests)
}

func TestAGatewayGivenAsAnEndpointSaysWhatItIs(t *testing.T) {
	t.Parallel()
	server, _ := start(t, replicatest.Start(t, 1), "")
	c, err := client.New(client.Config{Endpoints: []string{server.Address()}, Timeout: patience})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Locate(t.Context(), nil)
	require.ErrorContains(t, err, "is a gateway, and endpoints must be replicas")
}
