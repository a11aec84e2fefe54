package poll

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongSweepPassesOnWhatItHasReadBeforeItEnds(t *testing.T) {
	const sockets = 4 * turnsPerPass
	// With no kernel and no relief, the sweep is the test's to run, and its last turn ends the run.
	loop, passedAt := &Loop{sweeping: true}, []int64{}
	var turns atomic.Int64
	passOn := loop.NewTimer(func() { passedAt = append(passedAt, turns.Load()) })
	for range sockets {
		loop.ready = append(loop.ready, &Socket{polled: polled{step: func() error {
			if passOn.AfterSweep(); turns.Add(1) == sockets {
				loop.keeper++
			}
			return ErrEmpty
		}}})
	}
	loop.run(0)
	require.Equal(t, []int64{turnsPerPass, 2 * turnsPerPass, 3 * turnsPerPass}, passedAt)
}
