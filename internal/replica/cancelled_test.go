package replica_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// gRPC drops an answer without freeing it if the call is cancelled just as the answer is sent.
func TestCallsThatTimeOutLeaveNoDebtOnTheirConnection(t *testing.T) {
	cluster := withLongKeys(t)
	service, request := defaultClient(t, cluster.Endpoints[0]), &quarryv1.ScanRequest{Limit: 3}
	began := time.Now()
	for range 20 {
		require.NoError(t, failure(service.Scan(t.Context(), request)))
	}
	usual := time.Since(began) / 20
	var calling sync.WaitGroup
	for seed := range uint64(8) {
		calling.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 1500 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(3*usual))))
				_, _ = service.Scan(ctx, request)
				cancel()
			}
		})
	}
	calling.Wait()
	require.Eventually(t, func() bool { return cluster.Servers[0].Budget().Stats().AnswerBytes == 0 }, 20*time.Second, time.Millisecond)
	require.NoError(t, failure(service.Scan(t.Context(), request)))
}
