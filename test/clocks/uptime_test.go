package clocks

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestUptimeGoesOnWhileTheLeaderKeepsChanging(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Unpinned: true})
	c.WaitHealthy()
	_, err := c.Client.SaveSubscription(t.Context(), client.NamedSubscription{Name: "brief", TTL: 2 * time.Second})
	require.NoError(t, err)
	for change := range uint64(17) {
		// A transfer to a member that lags may fail, and the next is tried.
		_ = c.Client.TransferLeader(t.Context(), 1+change%3)
		time.Sleep(700 * time.Millisecond)
		if _, err := c.Client.Subscription(t.Context(), "brief"); errors.Is(err, client.ErrNotFound) {
			return
		}
	}
	require.Fail(t, "a TTL of 2 s had not ended after 12")
}
