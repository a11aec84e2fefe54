//go:build known

package cases

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/serving/budget"
)

// Reads over gRPC get their share of the leader, though goroutines queue for its cores. The clock is simulated.
func TestKF61_ReadsKeepTheirShareOfABusyLeader(t *testing.T) { readForAMinute(t, true) }

func TestKF61_Control(t *testing.T) { readForAMinute(t, false) }

func readForAMinute(t *testing.T, busy bool) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 10 * time.Millisecond
		b := budget.New(budget.Limits{Connections: 1, OpenBytes: 1 << 20, RequestBytes: 1 << 20, AnswerBytes: 1 << 20, Stall: time.Minute}, func([]*budget.Job) {})
		b.SetShares(1, 1)
		b.YieldWhile(func() bool { return busy })
		ctx, leave := b.Join(t.Context())
		defer leave()
		var used time.Duration
		for began := time.Now(); time.Since(began) < time.Minute; used += cost {
			require.NoError(t, budget.ClientOf(ctx).Do(ctx, &budget.Job{Outside: cost}, time.Time{}))
		}
		if used < time.Minute/2 {
			t.Errorf("with a share of one core, reads had %v of a minute", used)
		}
	})
}
