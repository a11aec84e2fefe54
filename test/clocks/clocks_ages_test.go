package clocks

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestTypedDurationsAndSubscriptionsGoByTheClustersClock(t *testing.T) {
	t.Parallel()
	c, fast := harness.StartCluster(t, localcluster.Config{Replicas: 1}), clockshim.New(t, 1)[0]
	fast.Step(100 * time.Hour)
	for _, args := range [][]string{{"subscription", "create", "s", "--after=0s", "--ttl=10h30m"}, {"subscription", "list"}} {
		cmd := harness.Command(t, "", "quarry", c.Aimed(args...)...)
		cmd.Env = append(cmd.Env, fast.Env...)
		printed, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", printed)
		require.Contains(t, string(printed), " 10h")
		require.NotRegexp(t, "100h|99h", string(printed))
	}
	all, err := c.Client.Subscriptions(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), all[0].Checkpoint.Time(), time.Hour)
}

func TestAFeedServersLagGoesByTheClustersClock(t *testing.T) {
	fast := clockshim.New(t, 1)[0]
	c := harness.StartWithSimulatedStores(t)
	feed, err := c.StartFeed()
	require.NoError(t, err)
	for _, p := range c.Processes() {
		if p.Role == localcluster.RoleFeed {
			p.Stop()
		}
	}
	fast.Step(100 * time.Hour)
	feed.AddEnv(fast.Env...)
	require.NoError(t, feed.Start())
	require.NoError(t, feed.WaitListening(t.Context()))
	var lag float64
	for deadline := time.Now().Add(harness.Patience); lag == 0 || math.IsInf(lag, 0); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "it resolves nothing")
		_, metrics := harness.Get(t, nil, "http://"+feed.HTTPAddr+"/metrics")
		_, value, _ := strings.Cut(metrics, "\nquarry_feed_resolved_lag_seconds ")
		_, _ = fmt.Sscan(value, &lag) // A scrape can fail after a stall.
	}
	require.Less(t, lag, time.Hour.Seconds())
}
