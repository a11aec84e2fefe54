package quorumtime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader's time comes back from a follower with a fast clock, in well under a millisecond.
func TestTimeGainsNothingByGoingRound(t *testing.T) {
	const date, apart = 1_800_000_000_000, 500 * time.Microsecond
	var leader, follower Clock
	leader.SetVoters(1, []uint64{1, 2, 3})
	random, now := rand.New(rand.NewPCG(1, 0)), time.Duration(0)
	for range 10_000 {
		now += time.Duration(random.Int64N(int64(time.Second)))
		leader.HearKept(2, follower.Kept(now+apart), now)
		leader.Hear(2, date+60_000+now.Milliseconds(), now)
		now += time.Duration(random.Int64N(int64(time.Second)))
		stamp := leader.Stamp(date+now.Milliseconds(), now)
		follower.Follow(stamp, now+apart)
		require.InDelta(t, date+now.Milliseconds(), stamp, 2)
	}
}
