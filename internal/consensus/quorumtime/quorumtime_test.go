package quorumtime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	epoch = 1_800_000_000_000
	year  = 365 * 24 * 3600 * 1000
	// step is how many milliseconds pass between two entries.
	step = 100
	// maxDelay is how many a reading may take to arrive.
	maxDelay = 300
)

type machine struct {
	clock *Clock // nil while it is down
	// wrong is its wall clock's error, and booted when its monotonic clock was at 0.
	wrong, booted int64
}

// cluster has voters whose readings arrive late, and a leader that stamps an entry at each step.
type cluster struct {
	random   *rand.Rand
	machines []*machine
	leader   int
	now      int64
	stamp    int64
	// late is added to each reading's delay.
	late int64
}

func newCluster(seed uint64, size int, wrong int64) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0)), now: epoch}
	for range size {
		c.machines = append(c.machines, &machine{wrong: wrong})
	}
	for i := range size {
		c.start(i)
	}
	c.ping()
	c.write()
	return c
}

func (c *cluster) elapsed(m *machine) time.Duration {
	return time.Duration(c.now-m.booted) * time.Millisecond
}

// start replays the log.
func (c *cluster) start(i int) {
	m := c.machines[i]
	m.clock, m.booted = &Clock{}, c.now
	m.clock.SetVoters(uint64(i), []uint64{0, 1, 2, 3, 4}[:len(c.machines)])
	m.clock.Follow(c.stamp, 0)
}

func (c *cluster) stop(i int) {
	c.machines[i].clock = nil
	for _, m := range c.machines {
		if m.clock != nil {
			m.clock.Forget(uint64(i))
		}
	}
}

func (c *cluster) ping() {
	for i, from := range c.machines {
		for j, to := range c.machines {
			if i != j && from.clock != nil && to.clock != nil {
				late := c.late + c.random.Int64N(maxDelay)
				sent := c.elapsed(from) - time.Duration(late)*time.Millisecond
				roundTrip := time.UnixMilli(c.now + to.wrong).Sub(time.UnixMilli(from.clock.Echo(uint64(j), sent)))
				to.clock.Hear(uint64(i), c.now+from.wrong-late, c.elapsed(to), roundTrip)
				to.clock.HearKept(uint64(i), from.clock.Kept(c.elapsed(from))-c.late, c.elapsed(to))
				to.clock.Heed(c.now+to.wrong, c.elapsed(to))
			}
		}
	}
}

// write returns how far the stamp is ahead of the true time.
func (c *cluster) write() (ahead int64) {
	c.now += step
	leader := c.machines[c.leader]
	c.stamp = leader.clock.Stamp(c.now+leader.wrong, c.elapsed(leader))
	for _, m := range c.machines {
		if m.clock != nil {
			m.clock.Follow(c.stamp, c.elapsed(m))
		}
	}
	return c.stamp - c.now
}

// A minority of the clocks jump both ways, or creep, while any replicas stop, start and lead.
func TestAMinorityOfClocksCannotMoveTime(t *testing.T) {
	for seed := range uint64(400) {
		size := 3 + int(seed%3)
		c := newCluster(seed, size, 0)
		for range 2000 {
			i := c.random.IntN(size)
			switch m, sick := c.machines[i], i < (size-1)/2; c.random.IntN(8) {
			case 0:
				if sick {
					m.wrong = []int64{0, 900, -900, 3000, -3000, 5 * year, -50 * year}[c.random.IntN(7)]
				}
			case 1:
				if sick {
					m.wrong += 200
				}
			case 2:
				if i != c.leader {
					c.stop(i)
				}
			case 3:
				c.start(i)
			case 4:
				if m.clock != nil {
					c.leader = i
				}
			default:
				c.ping()
			}
			before := c.stamp
			require.LessOrEqual(t, c.write(), Lateness.Milliseconds(), "seed %d", seed)
			require.GreaterOrEqual(t, c.stamp, before-Lateness.Milliseconds()-maxDelay, "seed %d", seed)
		}
		for i := range size {
			c.start(i)
		}
		c.ping()
		require.InDelta(t, 0, c.write(), float64(Lateness.Milliseconds()), "seed %d", seed)
	}
}

func TestRightClocksGiveTheLeadersOwnTimeHoweverReadingsAreDelayed(t *testing.T) {
	c := newCluster(1, 3, 0)
	for i := range 100 {
		c.ping()
		c.leader = i % 3
		require.Zero(t, c.write())
	}
}

func TestClocksThatWereAllWrongAreFollowedOnceAMajorityIsSet(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 5} {
		for _, wrong := range []int64{5 * year, -50 * year} {
			t.Run(fmt.Sprint(size, wrong/year), func(t *testing.T) {
				c := newCluster(1, size, wrong)
				for _, m := range c.machines[:size/2+1] {
					require.InDelta(t, wrong, c.write(), maxDelay)
					m.wrong = 0
					c.ping()
				}
				require.InDelta(t, 0, c.write(), maxDelay)
			})
		}
	}
}

func TestWithOneOfThreeDeadAWrongClockNeitherStopsTimeNorMovesIt(t *testing.T) {
	for wrongOne := range 2 {
		for _, wrong := range []int64{5 * year, -50 * year} {
			c := newCluster(1, 3, 0)
			c.stop(2)
			c.machines[wrongOne].wrong = wrong
			for range 100 {
				c.ping()
				require.Zero(t, c.write())
			}
		}
	}
}

func TestALearnersClockDoesNotCount(t *testing.T) {
	var c Clock
	c.SetVoters(1, []uint64{1, 2, 3})
	c.Follow(epoch, 0)
	c.Hear(4, epoch+year, 0, 0)
	require.EqualValues(t, epoch+1000, c.Stamp(epoch+year, time.Second))
}
