package choice_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func calm(*crowd, int) time.Duration { return 0 }

func adding(d time.Duration) fault { return func(*crowd, int) time.Duration { return d } }

// losing loses so many packets each way.
func losing(share float64) fault {
	return func(c *crowd, _ int) time.Duration {
		if c.random.Float64() < 2*share {
			return 200 * ms
		}
		return 0
	}
}

// starved stops each way for half of every 100 ms, out of step with the others.
func starved(c *crowd, way int) time.Duration {
	return max(50*ms-(c.now+time.Duration(way)*33*ms)%(100*ms), 0)
}

func (f fault) only(slow int) fault {
	return func(c *crowd, way int) time.Duration {
		if way != slow {
			return 0
		}
		return f(c, way)
	}
}

var faults = map[string]fault{
	"10 ms away": adding(20 * ms), "nearly cut off": adding(2 * time.Second), "losing 1%": losing(0.01), "losing 5%": losing(0.05), "starved": starved,
}

var even = [ways]int{clients / ways, clients / ways, clients / ways}

func eachSeed(t *testing.T, story func(*testing.T, *crowd)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(t, newCrowd(seed)) })
	}
}

func eachFault(t *testing.T, story func(*testing.T, *crowd, fault)) {
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, func(t *testing.T, c *crowd) { story(t, c, f) })
		})
	}
}

func TestEachWayThatTurnsSlowIsLeftWithinFiveSeconds(t *testing.T) {
	eachFault(t, func(t *testing.T, c *crowd, f fault) {
		for turn := range 2 * ways {
			c.run(5*time.Second, f.only(turn%ways))
			after := c.run(5*time.Second, f.only(turn%ways))
			require.Less(t, after.late, after.calls/100, "turn %d", turn)
			c.run(15*time.Second, f.only(turn%ways))
		}
	})
}

func TestAWayGetsItsClientsBackOnlyOnceItIsQuick(t *testing.T) {
	for _, f := range []fault{adding(20 * ms), starved} {
		eachSeed(t, func(t *testing.T, c *crowd) {
			require.Equal(t, clients/ways, c.run(10*time.Second, f.only(0)).moves)
			meanwhile := c.run(3*time.Minute, f.only(0))
			require.Zero(t, meanwhile.moves+meanwhile.late)
			c.run(5*time.Minute, calm)
			require.Equal(t, even, c.users)
		})
	}
}

func TestClientsSeldomMoveWhileEveryWayIsSlow(t *testing.T) {
	eachFault(t, func(t *testing.T, c *crowd, f fault) {
		first, then := c.run(2*time.Minute, f), c.run(3*time.Minute, f)
		require.Less(t, then.moves, 3*2*clients, "two a minute")
		require.Less(t, max(first.mostUsers, then.mostUsers), 2*clients/ways)
	})
}

func TestWhatSlowsAllWaysAlikeMovesNobodyAndCostsARaceASecond(t *testing.T) {
	eachSeed(t, func(t *testing.T, c *crowd) {
		require.Less(t, c.run(time.Minute, calm).races, clients)
		all := c.run(time.Minute, func(c *crowd, _ int) time.Duration { return starved(c, 0) })
		require.Zero(t, all.moves)
		require.Less(t, all.races, 70*clients)
	})
}

func TestRareStallsMoveNobody(t *testing.T) {
	eachSeed(t, func(t *testing.T, c *crowd) {
		var stalls fault = func(c *crowd, _ int) time.Duration { return max(400*ms-c.now%(15*time.Second), 0) }
		require.Zero(t, c.run(time.Minute, stalls.only(0)).moves)
	})
}

func TestACrowdThatSlowsWhereverItGoesSettles(t *testing.T) {
	// The first way has room for half of its share, and the others for little more than the rest.
	queueing := func(c *crowd, way int) time.Duration {
		return time.Duration(max(c.users[way]-[ways]int{10, 26, 26}[way], 0)) * 5 * ms
	}
	eachSeed(t, func(t *testing.T, c *crowd) {
		c.run(time.Minute, queueing)
		then := c.run(3*time.Minute, queueing)
		require.Less(t, then.moves, clients)
		require.Less(t, then.late, then.calls/100)
	})
}
