package quorumtime

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOutageBesideAWrongClockLosesNoTime(t *testing.T) {
	for wrongOne := range 2 {
		for _, wrong := range []int64{-60_000, 5 * year} {
			c := newCluster(1, 3, 0)
			c.stop(2)
			c.machines[wrongOne].wrong = wrong
			c.stop(1)
			c.now += 15_000
			c.start(1)
			c.machines[0].clock.Follow(c.stamp, c.elapsed(c.machines[0])) // An entry from before the outage commits.
			c.leader = 1
			c.ping()
			require.InDelta(t, 0, c.write(), maxDelay)
		}
	}
}
