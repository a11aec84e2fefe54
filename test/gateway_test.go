package test

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/survey"
)

// startGateway returns once every replica lists it.
func (c *cluster) startGateway() *localcluster.Process {
	c.t.Helper()
	gateway, err := c.StartGateway()
	require.NoError(c.t, err)
	c.awaitListing(gateway, true)
	return gateway
}

func (c *cluster) awaitListing(gateway *localcluster.Process, listed bool) {
	c.t.Helper()
	_, err := c.WaitUntil(func(replicas survey.Replicas) bool {
		return !slices.ContainsFunc(replicas, func(r survey.Replica) bool { return slices.Contains(r.Status.GetGateways(), gateway.Addr) != listed })
	})
	require.NoError(c.t, err)
}

var someForwarded = regexp.MustCompile(`(?m)^quarry_gateway_requests_total [1-9]`)

func (c *cluster) hasForwarded(gateway *localcluster.Process) bool {
	scheme := map[bool]string{false: "http://", true: "https://"}[c.TLS != nil]
	status, metrics := get(c.t, c.TLS, scheme+gateway.HTTPAddr+"/metrics")
	return status == http.StatusOK && someForwarded.MatchString(metrics)
}

func (c *cluster) awaitTraffic(gateway *localcluster.Process) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.hasForwarded(gateway) }, patience, 10*time.Millisecond)
}

func TestLosingGatewaysAndLeadersLosesNothingAcknowledged(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	gateway := c.startGateway()
	c.awaitStatus("Gateways: " + gateway.Addr)
	load := c.startLoad()
	c.awaitTraffic(gateway)

	leader := c.leader()
	leader.Pause()
	load.waitForProgress()
	leader.Resume()

	gateway.Pause()
	load.waitForProgress()
	c.awaitListing(gateway, false)
	gateway.Resume()
	c.awaitListing(gateway, true)

	gateway.Kill()
	load.waitForProgress()
	require.NoError(t, gateway.Start())
	c.awaitTraffic(gateway)
	load.finish(c, c.Endpoints()...)
}
