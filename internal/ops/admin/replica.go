package admin

import (
	"context"
	"errors"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	routes "quarry.example/quarry/server/internal/ops/admin/quarryv1"
	"quarry.example/quarry/server/internal/ops/dashboard"
)

// ListenReplica opens the HTTP port of a metadata replica.
func ListenReplica(ctx context.Context, config Config) (*Server, error) {
	c, err := client.New(client.Config{Endpoints: []string{config.Server}, TLS: config.TLS})
	if err != nil {
		return nil, err
	}
	s, err := listen(config)
	if err != nil {
		c.Close()
		return nil, err
	}
	s.release = c.Close
	s.metrics.MustRegister(collector(func(ctx context.Context, m *meter) error {
		status, err := quarryv1.NewClusterServiceClient(s.self).Status(ctx, &quarryv1.StatusRequest{Syncs: true})
		if err == nil {
			measureReplica(m, status)
		}
		return err
	}))
	s.handle("/overview", security.OpRead, s.limited(&dashboard.Overview{Address: config.Server, Self: s.self, Client: c, TLS: config.TLS}))
	s.handleReset()
	s.handle("/", security.OpRead, dashboard.Handler())
	return s, errors.Join(
		routes.RegisterClusterServiceHandler(ctx, s.json, s.self),
		routes.RegisterMapServiceHandler(ctx, s.json, s.self),
		routes.RegisterFeedRegistryServiceHandler(ctx, s.json, s.self),
	)
}

// behind is how far a resolved timestamp trails this machine's clock.
func behind(resolved uint64) time.Duration {
	return max(0, time.Since(region.Timestamp(resolved).Time()))
}
