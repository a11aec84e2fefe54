package harness

import (
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
)

// AddGateway returns once every replica lists it.
func (c *Rig) AddGateway() *localcluster.Process {
	c.T.Helper()
	gateway, err := c.StartGateway()
	require.NoError(c.T, err)
	c.AwaitListing(gateway, true)
	return gateway
}

func (c *Rig) AwaitListing(gateway *localcluster.Process, listed bool) {
	c.T.Helper()
	_, err := c.WaitUntil(func(replicas probe.Replicas) bool {
		return !slices.ContainsFunc(replicas, func(r probe.Replica) bool { return slices.Contains(r.Status.GetGateways(), gateway.Addr) != listed })
	})
	require.NoError(c.T, err)
}

var SomeForwarded = regexp.MustCompile(`(?m)^quarry_gateway_requests_total [1-9]`)

func (c *Rig) HasForwarded(gateway *localcluster.Process) bool {
	scheme := map[bool]string{false: "http://", true: "https://"}[c.TLS != nil]
	status, metrics := Get(c.T, c.TLS, scheme+gateway.HTTPAddr+"/metrics")
	return status == http.StatusOK && SomeForwarded.MatchString(metrics)
}

func (c *Rig) AwaitTraffic(gateway *localcluster.Process) {
	c.T.Helper()
	require.Eventually(c.T, func() bool { return c.HasForwarded(gateway) }, Patience, 10*time.Millisecond)
}
