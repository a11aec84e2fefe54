package admin

import (
	"context"

	"quarry.example/quarry/server/internal/gateway"
)

// ListenGateway opens the HTTP port of a gateway, which has only probes, metrics and profiles.
func ListenGateway(config Config, stats func() gateway.Stats) (*Server, error) {
	s, err := listenBeside(config, nil)
	if err != nil {
		return nil, err
	}
	s.metrics.MustRegister(collector(func(_ context.Context, m *meter) error {
		now := stats()
		m.gauge("gateway_clients", float64(now.Clients), "Connections from stores and routers.")
		m.gauge("gateway_replicas", float64(now.Replicas), "Replicas that this gateway can reach.")
		m.counter("gateway_requests_total", now.Requests, "Requests forwarded.")
		m.counter("gateway_overload_refusals_total", now.Overloads, "Requests refused because a replica had left too many unanswered.")
		return nil
	}))
	s.handleProbes(func(context.Context) bool { return stats().Replicas > 0 })
	return s, nil
}
