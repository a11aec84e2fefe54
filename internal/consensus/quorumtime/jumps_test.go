package quorumtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAJumpPastEveryEarlierTimeDoubtsAllOfThem(t *testing.T) {
	t.Parallel()
	const began = 1_800_000_000_000
	var c Clock
	c.SetVoters(1, []uint64{1, 2, 3})
	stamp := func(elapsed, own, others time.Duration) {
		c.Hear(2, began+(elapsed+others).Milliseconds(), elapsed)
		c.Hear(3, began+(elapsed+others).Milliseconds(), elapsed)
		c.Stamp(began+(elapsed+own).Milliseconds(), elapsed)
	}
	stamp(time.Hour, 0, 0)
	stamp(time.Hour+time.Second, 0, -2*time.Second)
	stamp(time.Hour+5*time.Second, 0, -2*time.Second)
	require.Zero(t, c.Doubts())

	stamp(time.Hour+9*time.Second, 0, 0)
	require.Equal(t, Doubts{Returns: 1, SetBack: began + (time.Hour - 2*time.Second).Milliseconds()}, c.Doubts(), "the readings were late")

	stamp(2*time.Hour, time.Minute, time.Minute)
	require.Equal(t, uint64(1), c.Doubts().Jumps)
}
