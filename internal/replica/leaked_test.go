package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/server/internal/transport/budget"
)

func TestAStoresOpenCallsAreChargedToItsConnection(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	reads := cluster.Servers[0].Budget()
	// Readers leave 8 MiB, and so do other stores.
	for i := range 2 * 376 / 4 {
		other, leave := reads.Join(t.Context())
		defer leave()
		if i%2 == 0 {
			budget.ClientOf(other).Writes()
		}
		budget.ClientOf(other).Grow(4<<20 - 24<<10)
	}
	require.Zero(t, reads.Stats().Evictions)
	leaking := defaultClient(t, cluster.Endpoints[0])
	for range 1000 {
		_, _ = leaking.Report(t.Context()) // It fails once the connection is closed.
	}
	require.Eventually(t, func() bool { return reads.Stats().Evictions > 0 }, time.Minute, time.Millisecond)
}
