//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/quorumtime"
)

func TestNC1_AFastFollowerDragsNoStampAlong(t *testing.T) { besideAFastFollower(t, false) }
func TestNC1_Control(t *testing.T)                        { besideAFastFollower(t, true) }

// The follower's wall clock and its monotonic one both run 8% fast.
func besideAFastFollower(t *testing.T, thirdLives bool) {
	const epoch = 1_800_000_000_000
	var leader, follower quorumtime.Clock
	leader.SetVoters(1, []uint64{1, 2, 3})
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		date, fast := epoch+now.Milliseconds(), now*108/100
		leader.Hear(2, epoch+fast.Milliseconds(), now, 0)
		leader.HearKept(2, follower.Kept(fast), now)
		if thirdLives {
			leader.Hear(3, date, now, 0)
		}
		stamp := leader.Stamp(date, now)
		follower.Follow(stamp, fast)
		require.InDelta(t, date, stamp, float64(quorumtime.Lateness.Milliseconds()))
	}
}
