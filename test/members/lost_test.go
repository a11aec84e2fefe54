package members

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// The only feed server is told by the leader. A gateway and a planner, which is an ordinary client, then ask it.
func TestProgramsThatWereCutOffWhileEveryReplicaMovedFindThemAgain(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 2, TLS: true})
	eventually := func(what string, done func() bool) {
		require.Eventually(t, done, harness.Patience, 20*time.Millisecond, what)
	}
	feed, err := c.StartFeed()
	require.NoError(t, err)
	guidesAre := func(guides ...string) func() bool {
		return func() bool {
			return !slices.ContainsFunc(c.Endpoints(), func(replica string) bool {
				status, err := c.Client.Status(t.Context(), replica)
				return err != nil || !slices.Equal(status.GetGuides(), guides)
			})
		}
	}
	plannersAre := func(count int) func() bool {
		return func() bool {
			listed, err := c.Client.Planners(t.Context())
			return err == nil && len(listed.Alive) == count
		}
	}
	eventually("the feed server is named", guidesAre(feed.Addr))
	gateway := c.AddGateway()
	planner, err := c.StartPlanner()
	require.NoError(t, err)
	eventually("the planner runs", plannersAre(1))

	cutOff := []*localcluster.Process{feed, gateway, planner}
	for _, p := range cutOff {
		p.Pause()
	}
	// The first newcomer goes too, since news of it may wait in their sockets.
	for _, id := range []string{"1", "2", "3"} {
		spare := c.StartSpare()
		c.Quarry("member", "replace", id, spare.Addr)
		c.Replicas[0].Kill()
		c.Replicas = append(c.Replicas[1:], spare)
		c.WaitHealthy()
	}
	eventually("the feed server is missed", guidesAre())
	eventually("the planner is missed", plannersAre(0))
	for _, p := range cutOff {
		p.Resume()
	}
	eventually("the feed server is back", guidesAre(feed.Addr))
	c.AwaitListing(gateway, true)
	eventually("the planner is back", plannersAre(1))
}
