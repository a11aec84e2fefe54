package port

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/budget"
)

func serveWithin(t *testing.T, reads *budget.Budget) *Server {
	reads.SetShares(1, 1)
	server, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	server.Join = reads.Join
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return server
}

func TestHealthReflectionAndUnknownMethodsWaitForATurnAndAreNeverRefusedOne(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var done uint64
	reads := budget.New(budget.Limits{Connections: 8, OpenBytes: 1 << 20, AnswerBytes: 1 << 20}, func(jobs []*budget.Job) {
		mu.Lock()
		defer mu.Unlock()
		done += uint64(len(jobs))
	})
	asked := func() uint64 {
		mu.Lock()
		defer mu.Unlock()
		return done + reads.Stats().Refusals
	}
	server := serveWithin(t, reads)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, err := dial.GRPC(server.Address(), nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	check := func() error {
		_, err := healthpb.NewHealthClient(conn).Check(ctx, new(healthpb.HealthCheckRequest))
		return err
	}
	require.NoError(t, check())
	reflection, err := reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(ctx)
	require.NoError(t, err)

	for name, call := range map[string]func(){
		"health": func() { require.NoError(t, check()) },
		"reflection": func() {
			require.NoError(t, reflection.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: new(reflectionpb.ServerReflectionRequest_ListServices)}))
			_, err := reflection.Recv()
			require.NoError(t, err)
		},
		"unknown": func() {
			err := conn.Invoke(ctx, "/no.Such/Method", new(healthpb.HealthCheckRequest), new(healthpb.HealthCheckResponse))
			require.Equal(t, codes.Unimplemented, status.Code(err))
		},
	} {
		before := asked()
		call()
		call()
		require.GreaterOrEqual(t, asked()-before, uint64(2), name)
	}

	reads.SetShares(0, 0)
	require.NoError(t, check(), "with no turn to be had")
}
