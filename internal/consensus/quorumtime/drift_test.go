package quorumtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The follower's wall clock and its monotonic one both run 8% fast. The third voter dies at once, or after ten minutes.
func TestAFollowerWhoseClocksRunFastDragsNoStampAlong(t *testing.T) {
	for _, dies := range []time.Duration{time.Second, 10 * time.Minute} {
		var leader, follower Clock
		leader.SetVoters(1, []uint64{1, 2, 3})
		for now := time.Duration(0); now < 20*time.Minute; now += time.Second {
			date, fast := epoch+now.Milliseconds(), now*108/100
			leader.Hear(2, epoch+fast.Milliseconds(), now)
			leader.HearKept(2, follower.Kept(fast), now)
			if now < dies {
				leader.Hear(3, date, now)
			} else {
				leader.Forget(3)
			}
			stamp := leader.Stamp(date, now)
			follower.Follow(stamp, fast)
			require.InDelta(t, date, stamp, float64(Lateness.Milliseconds()))
		}
	}
}

// The third voter dies after the clocks have agreed. To the leader, this is the same as a fast follower.
func TestALeaderWhoseClocksRunSlowDoubtsEachStampThatIsBehind(t *testing.T) {
	var leader Clock
	leader.SetVoters(1, []uint64{1, 2, 3})
	leader.Hear(3, epoch, 0)
	leader.Stamp(epoch, 0)
	leader.Forget(3)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		date, slow, before := epoch+now.Milliseconds(), now*92/100, leader.Doubts()
		leader.Hear(2, date, slow)
		behind := date-leader.Stamp(epoch+slow.Milliseconds(), slow) > Lateness.Milliseconds()
		require.Equal(t, behind, leader.Doubts() > before, now)
	}
	require.Positive(t, leader.Doubts())
}
