package port

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
)

// The stream's type is internal to gRPC, so the compiler cannot check this.
func TestThePinnedGRPCLetsAMessageBeReadInTwoSteps(t *testing.T) {
	streams := make(chan grpc.ServerTransportStream, 1)
	server, err := Listen("127.0.0.1:0", nil, grpc.ChainUnaryInterceptor(
		func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			streams <- grpc.ServerTransportStreamFromContext(ctx)
			return handle(ctx, request)
		}))
	require.NoError(t, err)
	go server.Serve(t.Context())
	conn, err := dial.GRPC(server.Address(), nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	_, err = healthpb.NewHealthClient(conn).Check(t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(t, err)
	require.Implements(t, (*messageReader)(nil), <-streams)
}
