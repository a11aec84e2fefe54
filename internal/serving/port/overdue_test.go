package port

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/budget"
)

func TestOpenCallsGetPastAnEmptyBudgetOnlyOneAtATime(t *testing.T) {
	t.Parallel()
	reads := budget.New(budget.Limits{Connections: 8, OpenBytes: 1 << 20, AnswerBytes: 1 << 20}, func([]*budget.Job) {})
	server := serveWithin(t, reads)
	conn, err := dial.GRPC(server.Address(), nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	check := func() error {
		_, err := healthpb.NewHealthClient(conn).Check(t.Context(), new(healthpb.HealthCheckRequest), grpc.WaitForReady(true))
		return err
	}
	require.NoError(t, check())

	reads.SetShares(0, 0)
	began, before := time.Now(), reads.Stats().Refusals
	var calling errgroup.Group
	for range 4 {
		calling.Go(check)
	}
	require.NoError(t, calling.Wait())
	withoutTurn := reads.Stats().Refusals - before
	require.Greater(t, withoutTurn, uint64(1))
	require.LessOrEqual(t, withoutTurn, uint64(time.Since(began)/callPatience))
}

func TestACrowdThatDialledTogetherDoesNotRunOutOfPatienceTogether(t *testing.T) {
	const crowd, moment = 5000, 100 * time.Millisecond
	together := map[time.Duration]int{}
	for range crowd {
		waited := setUpPatience()
		require.LessOrEqual(t, waited, longestSetUpPatience)
		together[waited/moment]++
		require.Less(t, together[waited/moment], crowd/10)
	}
}
