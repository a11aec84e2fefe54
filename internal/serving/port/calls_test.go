package port

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/budget"
)

func TestTheConnectionWhoseCallsTakeMostIsClosed(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	for name, heavy := range map[string]struct{ service, baggage, calls int }{
		"many calls":    {calls: limit / callBytes},
		"long requests": {service: 60 << 10, calls: 8},
		"metadata":      {baggage: 15 << 10, calls: 40},
	} {
		t.Run(name, func(t *testing.T) {
			server, err := Listen("127.0.0.1:0", nil)
			require.NoError(t, err)
			server.calls = budget.NewPool(limit, "open calls")
			var serving sync.WaitGroup
			serving.Go(func() { server.Serve(t.Context()) })
			t.Cleanup(serving.Wait)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			watch := func(calls, service, baggage int) (first healthpb.Health_WatchClient) {
				conn, err := dial.GRPC(server.Address(), nil, security.Replica)
				require.NoError(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				ctx := metadata.AppendToOutgoingContext(ctx, "baggage", strings.Repeat("x", baggage))
				for range calls {
					stream, err := healthpb.NewHealthClient(conn).Watch(ctx, &healthpb.HealthCheckRequest{Service: strings.Repeat("x", service)})
					if err == nil {
						_, err = stream.Recv()
					}
					if first == nil {
						require.NoError(t, err)
						first = stream
					}
				}
				return first
			}
			light := watch(1, 0, 0)
			_, err = watch(heavy.calls, heavy.service, heavy.baggage).Recv()
			require.Error(t, err)
			require.NoError(t, ctx.Err())
			server.Health.SetServingStatus("", healthpb.HealthCheckResponse_NOT_SERVING)
			_, err = light.Recv()
			require.NoError(t, err)

			cancel()
			require.Eventually(t, func() bool {
				bytes, holders := server.calls.Held()
				return bytes == 0 && holders == 0
			}, time.Minute, time.Millisecond)
		})
	}
}
