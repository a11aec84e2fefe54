package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASurgeEndsWithTheReplayThatBeganIt(t *testing.T) {
	var now time.Duration
	y := &yielding{elapsed: func() time.Duration { return now }}
	// The member replays at a quarter of the leader's speed.
	run := func(applyingShare float64, replaying bool) (yielded bool) {
		for end := now + 3*loadWindow; now < end; now += TickInterval {
			if replaying {
				y.receive(2, Replay{Bytes: 2500, Took: replayWindow})
			}
			y.observeProposed(int(1000 * applyingShare))
			y.observeApplied(time.Duration(applyingShare * float64(TickInterval)))
			y.tick()
			yielded = yielded || y.holds()
		}
		return yielded
	}
	require.True(t, run(1, true))
	run(0.5, false)
	require.False(t, run(0.5, true), "a leader with room yields to the next replay")
}
