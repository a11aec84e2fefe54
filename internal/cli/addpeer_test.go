package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAPeerThatAPlannerWouldDropIsNotAddedByHand(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	t.Setenv("QUARRY_ENDPOINTS", cluster.Endpoints[0])
	c := cluster.Client()
	for id := range uint64(4) {
		require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: id + 1, Address: fmt.Sprint("127.0.0.1:", id+1)}))
	}
	saved := make(chan error, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { saved <- answers[0].Err }})
	defer reporter.Close()
	whole := region.Region{ID: 5, Epoch: region.Epoch{Version: 1}, Term: 1, Leader: 1, Peers: []uint64{1, 2, 3}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: whole, Counter: 1}}, 0))
	require.NoError(t, <-saved)
	// The stores take no orders, so the replicas refuse whatever the command lets through.
	isRefused := func(peers int, planned bool) bool {
		require.NoError(t, c.SaveUnmetRule(t.Context(), placement.Rule{Name: "all", Peers: peers}))
		for {
			if planned {
				_, err := c.RenewPlannerLease(t.Context(), 1, "planner", client.MoveSummary{})
				require.NoError(t, err)
			}
			_, output := run(t, "order", "add-peer", "5", "4", "--no-wait")
			planners, err := c.Planners(t.Context())
			require.NoError(t, err)
			// A stall may have ended the lease.
			if planners.Active() == planned {
				return strings.Contains(output, "the planner would drop")
			}
		}
	}
	require.False(t, isRefused(3, false))
	require.False(t, isRefused(4, true))
	require.True(t, isRefused(3, true))
}
