package members

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/test/harness"
)

func TestVotersWhoseReadsOutlastAHealthCheckAreHealthyUntilTheyAreCutOff(t *testing.T) {
	t.Parallel()
	var links []*keeper.Proxy
	c := harness.StartCluster(t, localcluster.Config{PeerVia: func(_, _ uint64, address string) (string, error) {
		link, err := keeper.NewProxy(t.Context(), address)
		if err != nil {
			return "", err
		}
		links = append(links, link)
		return link.Address(), nil
	}})
	distant := keeper.Way{Delay: 300 * time.Millisecond}
	for _, link := range links {
		link.SetWays(distant, distant)
	}
	c.AwaitStatus("Healthy")

	for _, link := range links {
		link.SetCut(true)
	}
	for _, p := range c.Replicas {
		require.Eventually(t, func() bool {
			status, _ := c.Client.Status(t.Context(), p.Addr)
			return status.GetPhase() == "cut off"
		}, harness.Patience, 10*time.Millisecond, p.Name)
	}
}
