package commands

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAFeedServerIsMissedUnlessItStoppedCleanly(t *testing.T) {
	t.Parallel()
	c := harness.StartWithSimulatedStores(t)
	c.AwaitVerdict("")
	var feeds []*localcluster.Process
	for range 3 {
		feed, err := c.StartFeed()
		require.NoError(t, err)
		feeds = append(feeds, feed)
		require.Eventually(t, func() bool { return strings.Contains(c.Quarry("status"), feed.Addr) }, harness.Patience, 10*time.Millisecond)
	}
	stopped, returning, gone := feeds[0], feeds[1], feeds[2]
	stopped.Stop()
	require.NotContains(t, c.Quarry("status"), stopped.Addr)
	returning.Kill()
	gone.Kill()
	c.AwaitVerdict("`quarry dismiss " + returning.Addr)

	// A backup makes a snapshot, from which the replicas then start.
	c.Quarry("backup", t.TempDir()+"/backup")
	for _, p := range c.Replicas {
		p.Stop()
		require.NoError(t, p.Start())
		c.WaitHealthy()
	}
	c.AwaitVerdict("`quarry dismiss " + gone.Addr)
	require.NoError(t, returning.Start())
	c.Quarry("dismiss", gone.Addr)
	harness.Fails(t, "no feed server", c.Aimed("dismiss", gone.Addr)...)
	c.AwaitVerdict("")

	c.Inject("pause", "store_host")
	c.AwaitVerdict("No store has reported")
	c.Inject("resume", "store_host")
}

func TestARefusalCarriesTheLeadersAddress(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	c.Quarry("member", "transfer", "1")
	conn, err := dial.GRPC(c.Replicas[1].Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool {
		_, err := quarryv1.NewMapServiceClient(conn).AllocateIds(t.Context(), &quarryv1.AllocateIdsRequest{Count: 1})
		details := status.Convert(err).Details()
		return len(details) == 1 && details[0].(*quarryv1.Refusal).GetLeaderAddress() == c.AwaitLeader().Addr
	}, harness.Patience, 10*time.Millisecond)
}
