package topology

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsGoRoundAnyOneSlowFollowerOrGatewayAndComeBack(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 3+2*int(seed%2), int(seed/2))
		w.run(time.Second, nil)
		home := w.orders.View
		for _, name := range append([]string{"r2", "r3"}, w.gateways...) {
			w.servers[name].slow = true
			w.run(5*time.Second, nil)
			w.run(10*time.Second, func() {
				if w.isSlow(w.orders.Leader.Way()) || w.isSlow(w.orders.Reader.Way()) || w.orders.Reader.Direct.ID == 1 {
					t.Fatalf("seed %d, with %s slow: %+v", seed, name, w.orders.View)
				}
			})
			w.servers[name].slow = false
		}
		w.run(3*time.Minute, nil)
		require.Equal(t, []Way{home.Leader.Way(), home.Reader.Way()}, []Way{w.orders.Leader.Way(), w.orders.Reader.Way()}, "seed %d", seed)
	}
}

func TestAWayThatLosesPacketsIsLeftThoughEachRaceCuresIt(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 3, 2*int(seed%2))
		w.run(time.Second, nil)
		w.servers[cmp.Or(w.orders.Leader.Gateway, w.orders.Reader.Direct.Address)].lossy = true
		w.run(2*time.Second, nil)
		w.run(time.Minute, func() {
			require.False(t, w.isLossy(w.orders.Leader.Way()) || w.isLossy(w.orders.Reader.Way()), "seed %d", seed)
		})
	}
}

func TestAFollowerThatLosesPacketsIsNamedSoThatWatchesLeaveItToo(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
	w.run(time.Second, nil)
	first := w.orders.Reader
	require.Zero(t, first.Shunned)
	w.servers[first.Direct.Address].lossy = true
	w.run(2*time.Second, nil)
	require.Equal(t, first.Direct.ID, w.orders.Reader.Shunned)
}

func TestASlowGatewayIsLeftOnlyForOneThatHasBeenQuicker(t *testing.T) {
	for _, others := range []server{{health: frozen}, {health: dead}, {slow: true}} {
		w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 24)
		w.run(time.Second, nil)
		first := w.orders.Leader.Way()
		for _, gateway := range w.gateways {
			*w.servers[gateway] = others
		}
		*w.servers[first.Gateway] = server{slow: true}
		w.run(10*time.Second, func() { require.Equal(t, first, w.orders.Leader.Way()) })
	}
}

func TestAFailoverNeedsNoNewConnectionForReportsIfTheClientStandsBy(t *testing.T) {
	for next := uint64(2); next <= 5; next++ {
		w := newWorld(Config{Endpoints: []string{"r1"}}, 5, 3)
		w.StandBy()
		w.run(time.Second, nil)
		before := w.orders
		w.servers["r1"].health = dead
		w.elect(next)
		w.run(20*time.Millisecond, nil)
		require.Equal(t, next, w.orders.Leader.Direct.ID)
		require.Contains(t, before.Open, w.orders.Leader.Way())
		require.Contains(t, before.Heirs, w.orders.Leader.Way())
	}
}

func TestCopiesAreOneInAHundredReadsOrOneInTenIfTheyWin(t *testing.T) {
	const reads = 100_000
	for win, most := range map[bool]int{false: reads / 100, true: reads / 10} {
		var r Retry
		copies := 0
		for range reads {
			if r.MayCopy() {
				if copies++; win {
					r.CopyWon()
				}
			}
			r.Succeeded()
		}
		require.InEpsilon(t, most, copies, 0.1)
	}
}

func TestAFrozenFollowerStopsBeingTheRival(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
	w.run(time.Second, nil)
	w.servers[w.orders.Reader.Direct.Address].slow, w.servers[w.orders.Reader.Rival.Address].health = true, frozen
	w.run(time.Second, nil)
	require.Zero(t, w.orders.Reader.Rival)
}

func TestWritesThatAreAlwaysOverdueCostAPingASecond(t *testing.T) {
	var r Retry
	pings := 0
	for at := range int64(60_000) {
		if r.MayNudge(time.UnixMilli(at)) {
			pings++
		}
	}
	require.Equal(t, 60+sparePings, pings)
}

func TestAGatewayThatFreezesAgainAfterItsTrialIsLeftAsSoon(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 3)
	w.run(time.Second, nil)
	first := w.orders.Leader.Gateway
	for range 2 {
		require.Equal(t, first, w.orders.Leader.Gateway)
		w.servers[first].health = frozen
		w.run(2*StallAfter+pingSlack, nil)
		require.NotEqual(t, first, w.orders.Leader.Gateway)
		w.run(time.Second, nil)
		*w.servers[first] = server{slow: true}
		w.run(5*time.Second, nil)
		w.servers[first].slow = false
		w.run(time.Minute, nil)
	}
}

func TestReportsGoRoundGatewaysThatAreAllFarTooSlowAndComeBack(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 3, 2+int(seed))
		w.slower = 100 * time.Millisecond
		w.run(time.Second, nil)
		w.servers["r1"].slow = true
		w.run(20*time.Second, func() { require.NotEmpty(t, w.orders.Leader.Gateway, "seed %d: the leader is what is slow", seed) })
		w.servers["r1"].slow = false
		w.slowGateways(true)
		w.run(10*time.Second, nil)
		w.run(time.Minute, func() { require.Empty(t, w.orders.Leader.Gateway, "seed %d", seed) })
		w.slowGateways(false)
		w.run(5*time.Minute, nil)
		require.NotEmpty(t, w.orders.Leader.Gateway, "seed %d", seed)
	}
}

func (w *world) slowGateways(slow bool) {
	for _, gateway := range w.gateways {
		w.servers[gateway].slow = slow
	}
}

func TestReadsGoRoundGatewaysThatAreAllSlowAndComeBack(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 1+2*int(seed%3), 2+int(seed/3))
		w.run(time.Second, nil)
		w.slowGateways(true)
		w.run(10*time.Second, nil)
		w.run(time.Minute, func() { require.Empty(t, w.orders.Reader.Gateway, "seed %d", seed) })
		w.slowGateways(false)
		w.run(5*time.Minute, nil)
		require.NotEmpty(t, w.orders.Reader.Gateway, "seed %d", seed)
	}
}
