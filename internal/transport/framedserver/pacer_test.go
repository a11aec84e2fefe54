package framedserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThePaceFollowsWhatAnsweringCosts(t *testing.T) {
	var p Pacer
	now := time.Unix(1e9, 0)
	// run has 600 stores report 200,000 heartbeats a second to 8 cores.
	run := func(length, perAnswer time.Duration) time.Duration {
		for end := now.Add(length); now.Before(end); now = now.Add(time.Millisecond) {
			answers := 600 * float64(time.Millisecond) / float64(p.Pace()+3*time.Millisecond)
			p.note(now.Add(-time.Duration(answers*float64(perAnswer))), now, func(int) int { return 8 })
		}
		return p.Pace()
	}
	require.Equal(t, QuickestPace, run(time.Second, 8*time.Microsecond))
	require.Equal(t, QuickestPace+paceStep, run(pacePeriod, time.Millisecond), "a stall is one step")
	require.InDelta(t, 7*time.Millisecond, run(2*time.Second, 27*time.Microsecond), float64(paceStep))
	require.Equal(t, SlowestPace, run(2*time.Second, 100*time.Microsecond))
	require.Equal(t, QuickestPace, run(time.Second, 8*time.Microsecond))
}
