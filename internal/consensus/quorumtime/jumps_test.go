package quorumtime

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *cluster) run(steps int) {
	for range steps {
		c.ping()
		c.write()
	}
}

func (c *cluster) setClocks(wrong int64) {
	for _, m := range c.machines {
		m.wrong = wrong
	}
}

func TestLateReadingsNeitherSetTheTimeBackNorPassForAJump(t *testing.T) {
	c := newCluster(1, 3, 0)
	for i, late := range []int64{0, 1200, 1200, 0, 60_000, 0, 3000, 3000, 0} {
		c.late, c.leader = late, i%3
		c.ping()
		require.Zero(t, c.write())
	}
	for _, m := range c.machines {
		require.Zero(t, m.clock.Doubts())
	}
}

func TestALeaderThatStartsAmidLateReadingsDoubtsOnlyItsStampsFromThen(t *testing.T) {
	c := newCluster(1, 3, 0)
	c.late, c.now = 2000, c.now+10_000
	for i := range c.machines {
		c.start(i)
	}
	c.run(3)
	meanwhile := c.machines[0].clock.Doubts()
	require.NotZero(t, meanwhile.Stamps)
	c.late = 0
	c.run(3)
	require.Equal(t, Doubts{Stamps: meanwhile.Stamps}, c.machines[0].clock.Doubts())
}

func TestClocksThatAreSetBackAreFollowedHoweverLateTheirReadings(t *testing.T) {
	c := newCluster(1, 3, 0)
	c.late, c.machines[1].wrong, c.machines[2].wrong = 2000, -60_000, -60_000
	c.run(2)
	require.InDelta(t, -60_000, c.write(), 2*(2000+maxDelay))
	require.Zero(t, c.machines[0].clock.Doubts())
}

// It learns of the jump from the clocks, or from the last leader's entries.
func TestAFollowerNoticesThatSlowClocksWereSetRight(t *testing.T) {
	for _, entryFirst := range []bool{false, true} {
		c := newCluster(1, 3, -60_000)
		c.run(2)
		require.Zero(t, c.machines[1].clock.Doubts())
		c.setClocks(0)
		if entryFirst {
			c.machines[1].clock.Follow(c.now, c.elapsed(c.machines[1]))
		}
		c.ping()
		require.NotZero(t, c.machines[1].clock.Doubts().Jumps)
	}
}

func TestAnEntryFromBeforeTheClocksWereSetBackIsNoJump(t *testing.T) {
	c := newCluster(1, 3, 60_000)
	c.run(2)
	c.setClocks(0)
	c.ping()
	c.machines[1].clock.Follow(c.stamp, c.elapsed(c.machines[1]))
	c.run(2)
	require.Zero(t, c.machines[1].clock.Doubts())
}

func TestReplayingAnEntryThatSetTheTimeBackIsNoJump(t *testing.T) {
	c := newCluster(1, 3, 0)
	c.run(2)
	for _, ago := range []int64{60_000, 60_001, 30_000, 0} {
		c.machines[1].clock.Follow(c.stamp-ago, c.elapsed(c.machines[1]))
	}
	c.run(2)
	require.Zero(t, c.machines[1].clock.Doubts())
}
