package commands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestLosingGatewaysAndLeadersLosesNothingAcknowledged(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	gateway := c.AddGateway()
	c.AwaitStatus("Gateways: " + gateway.Addr)
	load := c.StartLoad()
	c.AwaitTraffic(gateway)

	leader := c.AwaitLeader()
	leader.Pause()
	load.WaitForProgress()
	leader.Resume()

	gateway.Pause()
	load.WaitForProgress()
	c.AwaitListing(gateway, false)
	gateway.Resume()
	c.AwaitListing(gateway, true)

	gateway.Kill()
	load.WaitForProgress()
	require.NoError(t, gateway.Start())
	c.AwaitTraffic(gateway)
	load.Finish(c, c.Endpoints()...)
}
