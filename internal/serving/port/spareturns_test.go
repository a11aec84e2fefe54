package port

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
)

func TestHealthChecksThatNoBudgetPaysForShareOneRate(t *testing.T) {
	server, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context()) })
	t.Cleanup(serving.Wait)

	began := time.Now()
	var calling errgroup.Group
	for range 20 {
		conn, err := dial.GRPC(server.Address(), nil, security.Replica)
		require.NoError(t, err)
		calling.Go(func() (err error) {
			defer conn.Close()
			for i := 0; i < 106 && err == nil; i++ {
				_, err = healthpb.NewHealthClient(conn).Check(t.Context(), new(healthpb.HealthCheckRequest), grpc.WaitForReady(true))
			}
			return err
		})
	}
	require.NoError(t, calling.Wait())
	require.Greater(t, time.Since(began), 1990*time.Millisecond, "all but 120 wait, at 1,000 a second")
}
