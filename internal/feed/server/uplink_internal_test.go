package server

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// linkRate is in bytes a second, as are the other rates here.
const linkRate = 12.5e6

// modelLink is a server's link. Its flows send all that they want and may, and so share it as they fill its queue.
type modelLink struct {
	*bench
	flows []*modelFlow
	// What does not fit in deepest is lost. foreign is a wait that the server does not cause.
	queue, deepest, foreign time.Duration
}

type modelFlow struct {
	*path
	// gets is its rate lately. own is a wait beyond the link.
	wants, limit, gets float64
	own                time.Duration
	now                pathState
}

func (l *modelLink) add(count int, wants float64, own time.Duration) (last *modelFlow) {
	for range count {
		f := &modelFlow{wants: wants, own: own}
		f.path = &path{state: func() pathState { return f.now }, pace: func(limit float64) { f.limit = limit }}
		l.uplink.add(f.path)
		l.flows, last = append(l.flows, f), f
	}
	return last
}

// run returns the longest queue.
func (l *modelLink) run(d time.Duration) (longest time.Duration) {
	sends := func(f *modelFlow) float64 { return min(f.wants, cmp.Or(f.limit, math.Inf(1))) }
	for range d / uplinkEvery {
		var load float64
		for _, f := range l.flows {
			load += sends(f) / linkRate
		}
		l.queue = min(max(l.queue+time.Duration((load-1)*float64(uplinkEvery)), 0), l.deepest)
		for _, f := range l.flows {
			rate := sends(f) / max(load, 1)
			f.gets += (rate - f.gets) / 64
			f.give(int(rate * uplinkEvery.Seconds()))
			f.now.carried += uint64(rate * uplinkEvery.Seconds())
			f.now.inFlight = int64(rate * (l.queue + l.foreign + f.own).Seconds())
			f.now.queued += (l.queue + l.foreign + f.own - f.now.queued) / 2
			if f.now.underWay, f.now.unsent = rate < f.wants, rate < f.wants || l.foreign > 0; l.queue == l.deepest {
				f.now.lost += 3
			}
		}
		time.Sleep(uplinkEvery)
		l.uplink.look()
		longest = max(longest, l.queue)
	}
	return longest
}

// onLink has a relay's path, and 50 subscribers that want little.
func onLink(t *testing.T, test func(t *testing.T, l *modelLink, relay, narrow *modelFlow)) {
	onBench(t, func(t *testing.T, b *bench) {
		l := &modelLink{bench: b, deepest: 160 * time.Millisecond}
		relay, narrow := l.add(1, linkRate/8, 0), l.add(50, linkRate/400, 0)
		relay.unpaced()
		l.run(time.Second)
		test(t, l, relay, narrow)
	})
}

func TestAFullLinkDelaysOnlyThoseWhoFillIt(t *testing.T) {
	for _, crowd := range []int{1, 15, 60} {
		t.Run("", func(t *testing.T) {
			onLink(t, func(t *testing.T, l *modelLink, relay, narrow *modelFlow) {
				wide := l.add(crowd, 5*linkRate/float64(crowd), 0)
				l.run(2 * time.Second)
				require.Less(t, l.run(20*time.Second), 3*shortQueue)
				require.InEpsilon(t, relay.wants, relay.gets, 0.02)
				require.InEpsilon(t, narrow.wants, narrow.gets, 0.02)
				require.InEpsilon(t, linkRate*3/4, wide.gets*float64(crowd), 0.05, "the rest of the link is used")
				_, err := l.newProbe(&quarryv1.SubscribeRequest{After: logBase}, new(sender))
				require.Error(t, err)

				for _, f := range l.flows[len(l.flows)-crowd:] {
					f.wants /= 10
				}
				l.run(calmSpan + time.Second)
				require.Zero(t, wide.limit)
				_, err = l.newProbe(&quarryv1.SubscribeRequest{After: logBase}, new(sender))
				require.NoError(t, err)
			})
		})
	}
}

func TestALinkWithNextToNoQueueShowsByItsLossesThatItIsFull(t *testing.T) {
	onLink(t, func(t *testing.T, l *modelLink, relay, _ *modelFlow) {
		l.deepest = time.Millisecond
		wide := l.add(15, linkRate/3, 0)
		l.run(20 * time.Second)
		require.InEpsilon(t, relay.wants, relay.gets, 0.05)
		require.Greater(t, 15*wide.gets, linkRate/2)
	})
}

func TestQueuesAtTheOtherEndPaceNobody(t *testing.T) {
	for name, ail := range map[string]func(l *modelLink, relay *modelFlow){
		"most subscribers": func(l *modelLink, _ *modelFlow) { l.add(100, linkRate/400, time.Second) },
		"the only peer":    func(_ *modelLink, relay *modelFlow) { relay.own = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			onLink(t, func(t *testing.T, l *modelLink, relay, _ *modelFlow) {
				ail(l, relay)
				l.add(1, linkRate/4, 0)
				for range 100 {
					l.run(100 * time.Millisecond)
					require.False(t, l.uplink.full.Load())
				}
			})
		})
	}
}

func TestALoneServerPacesNoSubscriberThatHasNoQueue(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		l := &modelLink{bench: b, deepest: time.Second}
		l.add(10, linkRate/50, time.Second)
		near := l.add(1, linkRate/2, 0)
		l.run(10 * time.Second)
		require.Zero(t, near.limit)
	})
}

func TestPacingEndsIfItOnlyCostsThroughput(t *testing.T) {
	onLink(t, func(t *testing.T, l *modelLink, _, _ *modelFlow) {
		wide := l.add(4, linkRate/6, 0)
		l.run(time.Second)
		l.foreign = 100 * time.Millisecond
		before := wide.now.carried
		l.run(time.Minute)
		require.Greater(t, float64(wide.now.carried-before)/60, 0.98*wide.wants)
	})
}

func TestAStallOfTheMachinePacesNobody(t *testing.T) {
	onLink(t, func(t *testing.T, l *modelLink, _, _ *modelFlow) {
		wide := l.add(1, linkRate/2, 0)
		l.run(3 * time.Second)
		wide.wants, l.foreign = wide.wants/4, 100*time.Millisecond
		l.run(300 * time.Millisecond)
		require.False(t, l.uplink.full.Load())
	})
}
