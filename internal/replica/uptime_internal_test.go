package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/quorumtime"
	"quarry.example/quarry/server/internal/replica/state"
)

// A worker that renewed just before one tick may use its part until two periods later, and the third tick frees it.
func TestNoTickFollowsTheLastByLessThanAPeriod(t *testing.T) {
	for _, commit := range []time.Duration{0, 90 * time.Millisecond, 800 * time.Millisecond} {
		now := time.Unix(0, 0)
		watch := stopwatch{looked: now}
		for uptime := range int64(5) {
			last := now
			for watch.served < state.TickPeriod {
				now = now.Add(uptimeStep + 9*time.Millisecond)
				watch.look(uptime, now, true)
			}
			require.WithinRange(t, now, last.Add(state.TickPeriod), last.Add(state.TickPeriod+uptimeStep))
			now = now.Add(commit)
			watch.look(uptime+1, now, true)
		}
	}
}

func TestANewLeaderTellsOfAJumpUnlessTheLastHadTimeTo(t *testing.T) {
	var watch stopwatch
	jumped, silent := quorumtime.Doubts{Jumps: 1}, watch.tick(quorumtime.Doubts{})
	for range 3 {
		require.NotEqual(t, silent, watch.tick(jumped))
		watch.follow(jumped)
	}
	require.Equal(t, silent, watch.tick(jumped))

	jumped.Jumps++
	watch.told(jumped)
	watch.follow(jumped)
	require.Equal(t, silent, watch.tick(jumped), "it has told of that itself")
}
