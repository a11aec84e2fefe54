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
		leader.Hear(2, date+60_000+now.Milliseconds(), now, 0)
		now += time.Duration(random.Int64N(int64(time.Second)))
		stamp := leader.Stamp(date+now.Milliseconds(), now)
		follower.Follow(stamp, now+apart)
		require.InDelta(t, date+now.Milliseconds(), stamp, 2)
	}
}

// All clocks are right, but each monotonic one began at another fraction of a millisecond, and messages take no time.
func TestAStampNeverLeadsRightClocks(t *testing.T) {
	const date = 1_800_000_000_000
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		var clocks [3]Clock
		var apart [3]time.Duration
		for i := range clocks {
			clocks[i].SetVoters(uint64(i), []uint64{0, 1, 2})
			apart[i] = time.Duration(random.Int64N(int64(time.Second)))
		}
		for range 1000 {
			now += time.Duration(random.Int64N(int64(3 * time.Millisecond)))
			wall, leader := date+now.Milliseconds(), random.IntN(len(clocks))
			from := (leader + 1 + random.IntN(2)) % len(clocks)
			clocks[leader].Hear(uint64(from), wall, now+apart[leader], 0)
			clocks[leader].HearKept(uint64(from), clocks[from].Kept(now+apart[from]), now+apart[leader])
			stamp := clocks[leader].Stamp(wall, now+apart[leader])
			require.Equal(t, wall, stamp, "seed %d", seed)
			for i := range clocks {
				clocks[i].Follow(stamp, now+apart[i])
			}
		}
	}
}
