package quorumtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The third voter dies after the clocks have agreed. To the leader, this is the same as a fast follower.
func TestALeaderWhoseClocksRunSlowLosesNoTime(t *testing.T) {
	var leader, follower Clock
	leader.SetVoters(1, []uint64{1, 2, 3})
	leader.Hear(3, epoch, 0, 0)
	follower.Follow(leader.Stamp(epoch, 0), 0)
	leader.Forget(3)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		date, slow := epoch+now.Milliseconds(), now*92/100
		leader.Hear(2, date, slow, 0)
		leader.HearKept(2, follower.Kept(now), slow)
		stamp := leader.Stamp(epoch+slow.Milliseconds(), slow)
		follower.Follow(stamp, now)
		require.InDelta(t, date, stamp, float64(Lateness.Milliseconds()))
	}
}
