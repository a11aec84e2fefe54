package replica

import (
	"context"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

const healthCheckPeriod = 100 * time.Millisecond

// publishHealth keeps the answer to gRPC health checks up to date until ctx ends.
func (s *Server) publishHealth(ctx context.Context) {
	for tick := time.Tick(healthCheckPeriod); ; {
		s.setHealth(s.node.CheckHealth(ctx).Serving)
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) setHealth(serving bool) {
	s.current.Store(serving)
	status := healthpb.HealthCheckResponse_NOT_SERVING
	if serving {
		status = healthpb.HealthCheckResponse_SERVING
	}
	s.port.Health.SetServingStatus("", status)
}
