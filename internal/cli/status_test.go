package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/probe"
)

func TestStatusAsksForGatewaysWhenTheLeadersReportsWaitOnTheNetwork(t *testing.T) {
	for _, c := range []struct {
		leader uint32
		advice string
	}{{0, ""}, {7000, ""}, {8000, "spend 8 ms"}, {30_000, "spend 30 ms"}} {
		result := newStatusResult(health.Observation{Replicas: probe.Replicas{
			{ID: 1, Status: &quarryv1.StatusResponse{Id: 1, Leader: 2, Serving: true, NetworkWaitMicros: 10_000}},
			{ID: 2, Status: &quarryv1.StatusResponse{Id: 2, Leader: 2, Serving: true, NetworkWaitMicros: c.leader}},
		}})
		var text strings.Builder
		result.write(&text)
		require.Equal(t, c.advice != "", strings.Contains(text.String(), "add gateways"), "%+v", c)
		require.Contains(t, text.String(), c.advice)
	}
}

func TestStatusNamesADistantLeaderAndAsksForNoGateways(t *testing.T) {
	slow := &quarryv1.Slowness{WaitMicros: 30_000, QuickestMicros: 400, Distant: true}
	result := newStatusResult(health.Observation{Replicas: probe.Replicas{
		{ID: 1, Address: "far:1", Status: &quarryv1.StatusResponse{Id: 1, Leader: 1, Serving: true, IndexReady: true, NetworkWaitMicros: 30_000, Slowness: slow}},
	}})
	var text strings.Builder
	result.write(&text)
	require.Contains(t, text.String(), "Replica far:1 is far from the others: it takes 30.0 ms to reach a majority, and another voter 0.4 ms.")
	require.NotContains(t, text.String(), "add gateways")
	require.True(t, result.Healthy)
}

func TestStatusNamesASlowGateway(t *testing.T) {
	slow := map[string]*quarryv1.SlowGateway{"far:2": {WaitMicros: 30_000, UsualMicros: 400}}
	var text strings.Builder
	newStatusResult(health.Observation{Replicas: probe.Replicas{
		{ID: 1, Status: &quarryv1.StatusResponse{Id: 1, Leader: 1, Serving: true, SlowGateways: slow}},
	}}).write(&text)
	require.Contains(t, text.String(), "Gateway far:2 is slow: it takes 30.0 ms to reach the leader, and others 0.4 ms.")
}
