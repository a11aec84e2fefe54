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
)

func TestKillingTheLeaderLosesNothingAcknowledged(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	load := c.startLoad()
	for range 3 {
		leader := c.leader()
		leader.Kill()
		load.waitForProgress()
		require.NoError(t, leader.Start())
		c.waitHealthy()
	}
	load.finish(c, c.Endpoints()...)
}

func TestAWipedReplicaIsRefilled(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	load := c.startLoad()
	leader := c.leader()
	require.NoError(t, leader.Wipe())
	require.NoError(t, leader.Start())
	c.waitHealthy()
	load.waitForProgress()
	load.finish(c, c.Endpoints()...)
}

func TestALoneReplicaAcknowledgesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	load := c.startLoad()
	lone := c.leader()
	conn, err := dial.GRPC(lone.Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	// Plain gRPC reaches the replica whatever a client's own view of the cluster is.
	direct := quarryv1.NewMapServiceClient(conn)
	report := func(ctx context.Context) error {
		stream, err := direct.Report(ctx)
		if err == nil {
			_ = stream.Send(&quarryv1.ReportRequest{Reports: []*quarryv1.Report{{Pieces: []*quarryv1.RegionReport{{Region: &quarryv1.Region{
				Id: 1 << 40, Range: &quarryv1.KeyRange{End: []byte("a")}, Epoch: &quarryv1.Epoch{Version: 1}, Leader: loadStore, Peers: []uint64{loadStore},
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
	fails(t, "no replica leads", c.aimed("status")...)

	for _, p := range c.Replicas {
		require.NoError(t, p.Start())
	}
	load.waitForProgress()
	load.finish(c, c.Endpoints()...)
}

func TestRestartingEveryReplicaRestoresTheSameMap(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	restartAll := func() {
		for _, p := range c.Replicas {
			p.Kill()
		}
		for _, p := range c.Replicas {
			require.NoError(t, p.Start())
		}
		c.waitHealthy()
	}
	load := c.startLoad()
	restartAll()
	load.waitForProgress()
	load.finish(c, c.Endpoints()...)

	// A write after the load's last reports leaves none of them on its way.
	require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: 2, Address: "127.0.0.1:2"}))
	before := wholeMap(t, c.Client)
	restartAll()
	for _, endpoint := range c.Endpoints() {
		require.Equal(t, before, wholeMap(t, c.newClient(endpoint)))
	}
}
