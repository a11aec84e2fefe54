package members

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
	"quarry.example/quarry/server/test/harness"
)

func TestKillingTheLeaderLosesNothingAcknowledged(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	load := c.StartLoad()
	for range 3 {
		leader := c.AwaitLeader()
		leader.Kill()
		load.WaitForProgress()
		require.NoError(t, leader.Start())
		c.WaitHealthy()
	}
	load.Finish(c, c.Endpoints()...)
}

func TestAWipedReplicaIsRefilled(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	load := c.StartLoad()
	leader := c.AwaitLeader()
	require.NoError(t, leader.Wipe())
	require.NoError(t, leader.Start())
	c.WaitHealthy()
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()...)
}

func TestALoneReplicaAcknowledgesNothing(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	load := c.StartLoad()
	lone := c.AwaitLeader()
	conn, err := dial.GRPC(lone.Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	// Plain gRPC reaches the replica whatever a client's own view of the cluster is.
	direct := quarryv1.NewMapServiceClient(conn)
	report := func(ctx context.Context) error {
		stream, err := direct.Report(ctx)
		if err == nil {
			_ = stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{{Seen: 1, Region: &quarryv1.Region{
				Id: 1 << 40, Range: &quarryv1.KeyRange{End: []byte("a")}, Epoch: &quarryv1.Epoch{Version: 1}, Leader: harness.LoadStore, Peers: []uint64{harness.LoadStore},
			}}}}}})
			_, err = stream.Recv()
		}
		return err
	}
	lookup := func(ctx context.Context) error {
		_, err := direct.Lookup(ctx, &quarryv1.LookupRequest{Queries: []*quarryv1.Query{{By: &quarryv1.Query_Id{Id: 1}}}})
		return err
	}
	require.NoError(t, report(t.Context()))
	require.NoError(t, lookup(t.Context()))

	for _, p := range c.Replicas {
		if p != lone {
			p.Kill()
		}
	}
	// The first try finds it still leading, and the later ones find it after it has given up.
	for _, try := range []func(context.Context) error{report, lookup, report} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, try(ctx))
		cancel()
	}
	harness.Fails(t, "no replica leads", c.Aimed("status")...)

	for _, p := range c.Replicas {
		require.NoError(t, p.Start())
	}
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()...)
}

func TestRestartingEveryReplicaRestoresTheSameMap(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	restartAll := func() {
		for _, p := range c.Replicas {
			p.Kill()
		}
		for _, p := range c.Replicas {
			require.NoError(t, p.Start())
		}
		c.WaitHealthy()
	}
	load := c.StartLoad()
	restartAll()
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()...)

	// A write after the load's last reports leaves none of them on its way.
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 2, Address: "127.0.0.1:2"}))
	before := harness.WholeMap(t, c.Client)
	restartAll()
	for _, endpoint := range c.Endpoints() {
		require.Equal(t, before, harness.WholeMap(t, c.NewClient(endpoint)))
	}
}
