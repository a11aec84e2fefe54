package topology

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
)

func TestAClientFindsWhatWorksAfterAnyFaultsAndThenAsksNothing(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		endpoints := [][]string{{"r1"}, {"r1", "r2", "r3"}, {"balancer"}}[seed%3]
		w := newWorld(Config{Endpoints: endpoints, Seed: seed}, 3+2*random.IntN(2), random.IntN(5))
		w.run(time.Second/4, nil)
		names := append([]string{"r1", "r2", "r3"}, w.gateways...)
		for range 20 {
			s := w.servers[names[random.IntN(len(names))]]
			s.health, s.behind = health(random.IntN(3)), random.IntN(3) == 0
			if random.IntN(4) == 0 {
				w.elect(w.members[random.IntN(len(w.members))])
			}
			w.calling = random.IntN(4) > 0
			w.run(time.Duration(random.IntN(300))*time.Millisecond, nil)
		}

		// The leader and one follower recover, and the rest stay as they are.
		w.elect(2)
		*w.servers["r2"], *w.servers["r3"], w.calling = server{}, server{}, true
		w.run(2*time.Second, nil)
		v := w.orders.View
		require.NoError(t, v.Leader.Err, "seed %d", seed)
		require.Equal(t, "r2", v.Leader.Direct.Address, "seed %d", seed)
		require.NotEqualValues(t, 2, v.Reader.Direct.ID, "seed %d", seed)
		require.False(t, w.servers[v.Reader.Direct.Address].behind, "seed %d", seed)
		require.Equal(t, []health{up, up}, []health{w.healthOf(v.Leader.Way()), w.healthOf(v.Reader.Way())}, "seed %d", seed)

		for _, s := range w.servers {
			s.health = up
		}
		w.run(2*time.Second, nil)
		require.Equal(t, len(w.gateways) > 0, w.orders.Leader.Gateway != "", "seed %d", seed)
		w.asks = 0
		w.run(time.Second, nil)
		require.Zero(t, w.asks, "seed %d", seed)
	}
}

// Member 1 leads.
func TestReadsGoToTheLeaderOnlyIfNoFollowerCanAnswer(t *testing.T) {
	slow, stuck := server{behind: true}, server{behind: true, stuck: true}
	for _, c := range []struct {
		servers [3]server
		readers []uint64
	}{
		{readers: []uint64{2, 3}},
		{[3]server{{}, {}, slow}, []uint64{2}},
		{[3]server{{}, {health: dead}, slow}, []uint64{3}},
		{[3]server{{}, slow, slow}, []uint64{2, 3}},
		{[3]server{{}, stuck, stuck}, []uint64{1}},
		{[3]server{slow, slow, stuck}, []uint64{2}},
		{[3]server{stuck, stuck, stuck}, []uint64{2, 3}},
		{[3]server{{}, {health: frozen}, {health: dead}}, []uint64{1}},
	} {
		readers := map[uint64]int{}
		for seed := range uint64(100) {
			w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 3, 0)
			for i, s := range c.servers {
				*w.servers[replicaAt(uint64(i+1))] = s
			}
			w.run(100*time.Millisecond, nil)
			readers[w.orders.Reader.Direct.ID]++
		}
		for _, id := range c.readers {
			require.InDelta(t, 100/len(c.readers), readers[id], 15, "%+v: %v", c.servers, readers)
		}
	}
}

func TestFollowersThatAreBrieflySilentKeepTheirReads(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
	w.run(time.Second, nil)
	w.servers["r2"].health, w.servers["r3"].health = frozen, frozen
	w.run(lostAfter, func() { require.NotEqualValues(t, 1, w.orders.Reader.Direct.ID) })
	w.run(lostAfter, nil)
	require.EqualValues(t, 1, w.orders.Reader.Direct.ID)
}

func TestAFrozenLeaderDrawsOnePingAndNoCrowd(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 24)
	w.run(time.Second, nil)
	way := w.orders.Leader.Way()
	w.servers["r1"].health, w.asks = frozen, 0
	w.run(5*time.Second, func() { require.Equal(t, way, w.orders.Leader.Way()) })
	require.Equal(t, 2, w.asks, "one each way")
	w.elect(2)
	w.run(10*time.Millisecond, nil)
	require.EqualValues(t, 2, w.orders.Leader.Direct.ID)
}

func TestAFrozenGatewayIsReplacedByAnother(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 24)
	w.run(time.Second, nil)
	first := w.orders.Leader.Gateway
	w.servers[first].health = frozen
	w.run(2*StallAfter+pingSlack, func() { require.NotEmpty(t, w.orders.Leader.Gateway) })
	require.NotEqual(t, first, w.orders.Leader.Gateway)
	w.servers[first].health = up
	w.run(10*time.Millisecond, nil)
	require.Equal(t, first, w.orders.Leader.Gateway)
}

func TestAnIdleClientKeepsOneConnectionAndFollowsEveryMemberAway(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1", "r2", "r3"}}, 3, 2)
	w.calling = false
	for id := range uint64(3) {
		w.run(time.Second, nil)
		require.Len(t, w.orders.Open, 1)
		w.members, w.servers[replicaAt(id+4)] = append(w.members[1:], id+4), new(server)
		w.elect(id + 2)
		w.run(20*time.Millisecond, nil)
		w.servers[replicaAt(id+1)].health = dead
	}
	w.run(time.Second, nil)
	require.Equal(t, "r4", w.orders.Leader.Direct.Address)
	require.Contains(t, []string{"r5", "r6"}, w.orders.Reader.Direct.Address)
}

func TestRetriesAreNoMoreThanSuccessesAllow(t *testing.T) {
	var r Retry
	way, now := Way{Address: "r1"}, time.Unix(1e9, 0)
	require.True(t, r.HasRoom(1<<20))
	for range 1000 {
		r.Failed(way, refusal.Overloaded.Because("full"), 1, now)
	}
	require.Equal(t, firstOverloadPause, r.Pause(way, now), "calls that fail together count once")
	require.Zero(t, r.Pause(Way{Address: "r2"}, now))
	for room := 1; room < 100; room++ {
		require.True(t, r.HasRoom(room-1))
		require.False(t, r.HasRoom(room))
		r.Succeeded()
	}
	r.Moved(1)
	r.Moved(2)
	for range 3 * successesPerMove {
		require.Equal(t, 4*StallAfter, r.Patience(StallAfter))
		r.Succeeded()
	}
	require.Equal(t, StallAfter, r.Patience(StallAfter))
}

func TestAClientStaysWithAFollowerThatIsBehindOnlyNowAndThen(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
	w.run(time.Second, nil)
	home := w.orders.Reader.Direct.Address
	for i := range 20 {
		w.servers["r2"].behind, w.servers["r3"].behind = i%2 == 0, i%2 == 1
		w.run(lostAfter/3, func() { require.Equal(t, home, w.orders.Reader.Direct.Address) })
	}
	w.servers["r2"].behind, w.servers["r3"].behind = home == "r2", home == "r3"
	w.run(lostAfter+StallAfter, nil)
	require.NotEqual(t, home, w.orders.Reader.Direct.Address)
}

func TestAClientThatIsCutFromTheLeaderGoesOnThroughItsGateway(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 2)
	w.run(time.Second, nil)
	way := w.orders.Leader.Way()
	w.servers["r1"].cut = true
	w.run(3*time.Second, func() { require.Equal(t, way, w.orders.Leader.Way()) })
	require.Error(t, w.orders.Leader.Err, "calls that gateways do not carry have no way")
	w.servers["r1"].health = dead
	w.run(time.Second, nil)
	require.Zero(t, w.orders.Leader.Way())
}

func TestOnlyASilentReplicaThatCallsWaitForIsProbedAndRarely(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 2)
	w.run(time.Second, nil)
	w.servers[w.orders.Reader.Direct.Address].health = frozen
	w.run(3*lostAfter, nil)
	require.Empty(t, w.probed)
	w.servers["r1"].health = frozen
	w.run(lostAfter, nil)
	require.Empty(t, w.probed)
	w.run(8*lostAfter, nil)
	require.Equal(t, []string{"r1"}, w.probed)
}
