package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
)

func TestCancelledCallsLeaveNoDebtOnTheirConnection(t *testing.T) {
	cluster := withLongKeys(t)
	budget := cluster.Servers[0].Budget()
	// With a fixed window most of an answer stays in the replica until it is read.
	service := defaultClient(t, cluster.Endpoints[0], grpc.WithStaticStreamWindowSize(64<<10))
	for range 12 {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := service.LookupStream(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&quarryv1.LookupRequest{Queries: byIDs(30)}))
		require.Eventually(t, func() bool { return budget.Stats().AnswerBytes > 512<<10 }, time.Minute, time.Millisecond)
		cancel()
		require.Eventually(t, func() bool { return budget.Stats().AnswerBytes == 0 }, 20*time.Second, time.Millisecond)
	}
	require.NoError(t, failure(service.Lookup(t.Context(), &quarryv1.LookupRequest{Queries: byIDs(1)})))
}
