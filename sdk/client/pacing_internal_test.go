package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesThinOutWhileTroubleLasts(t *testing.T) {
	var pacer probePacer
	start := time.Unix(1000, 0)
	require.Zero(t, pacer.wait(start), "the first round is at once")

	now, inLastSecond := start, 0
	for now.Sub(start) < 5*time.Second {
		now = now.Add(time.Millisecond)
		wait := pacer.wait(now)
		require.LessOrEqual(t, wait, min(now.Sub(start)/probeGapShare, longestProbeGap))
		if now.Sub(start) < electionSpell {
			require.LessOrEqual(t, wait, electionGap)
		}
		now = now.Add(wait)
		if now.Sub(start) > 4*time.Second {
			inLastSecond++
		}
	}
	require.LessOrEqual(t, inLastSecond, 5)

	now = now.Add(time.Second)
	require.Zero(t, pacer.wait(now), "new trouble after a calm")
	require.Zero(t, pacer.wait(now.Add(time.Millisecond)))
}

func TestReportsAreHeldOnlyWhileAnswersStaySlow(t *testing.T) {
	now := time.Unix(1000, 0)
	var pacer reportPacer
	answer := func(times int, took time.Duration) time.Duration {
		for range times {
			for range maxFrames {
				pacer.answered(now, now.Add(took))
			}
			now = now.Add(took)
		}
		pacer.lastSent = now
		return pacer.wait(now)
	}
	require.LessOrEqual(t, answer(1, time.Minute), time.Duration(0), "one stall")
	require.LessOrEqual(t, answer(100, 9*time.Millisecond), time.Duration(0))
	require.Greater(t, answer(100, 30*time.Millisecond), 30*time.Millisecond)
	require.Less(t, answer(100, time.Minute), 250*time.Millisecond)
	require.LessOrEqual(t, answer(4, 5*time.Millisecond), time.Duration(0))
	answer(100, time.Minute)
	require.LessOrEqual(t, answer(1, time.Millisecond), time.Duration(0), "the way is clear")
	answer(100, time.Minute)
	now = now.Add(time.Second)
	require.LessOrEqual(t, answer(1, 9*time.Millisecond), time.Duration(0), "the slow answers are old")
}

func TestARouteReturnsToItsOwnReplica(t *testing.T) {
	now := time.Unix(1000, 0)
	clock := func() time.Time { return now }
	r := newRoute(t.Context(), nil, anyReplica)
	home := r.turn(clock)
	r.detour(now)
	now = now.Add(detourLife)
	require.Equal(t, home+1, r.turn(clock))
	now = now.Add(time.Millisecond)
	require.Equal(t, home, r.turn(clock))
}
