package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/replica"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAReplicaThatHasJustBegunToServeIsNotCalledStuck(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, 1)
	c := cluster.Client()
	for range 3 {
		cluster.Stop(0)
		cluster.Restart(0)
		var status *quarryv1.StatusResponse
		var took time.Duration
		require.Eventually(t, func() bool {
			began := time.Now()
			status, _ = c.Status(t.Context(), cluster.Endpoints[0])
			took = time.Since(began)
			return status.GetServing() && status.GetIndexReady()
		}, time.Minute, time.Millisecond)
		// On a busy machine it may really be slow, but only a read that was waited for shows that.
		require.False(t, status.GetStuck() && took < reading.RecheckTimeout)
	}
}

func TestReadersAreSentAwayForDistanceButNotForStallsThatTheyMayCause(t *testing.T) {
	t.Parallel()
	server := replicatest.Start(t, 1).Servers[0]
	behind := func(slow core.Slowness) bool { return replica.Role(server, core.Status{Slowness: &slow}).GetBehind() }
	require.Eventually(t, func() bool { return !behind(core.Slowness{}) }, time.Minute, time.Millisecond)
	require.True(t, behind(core.Slowness{Distant: true}))
}
