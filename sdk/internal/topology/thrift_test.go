package topology

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newThriftyWorld(seed uint64) *world {
	w := newWorld(Config{Endpoints: []string{"r1", "r2", "r3"}, Handshakes: true, Seed: seed}, 3, 0)
	w.calling = false
	return w
}

// callOnce is a gRPC call. It reports whether that found a replica which is up in time.
func (w *world) callOnce(choice *Choice, within time.Duration) bool {
	for end := w.now.Add(within); w.now.Before(end); w.run(10*time.Millisecond, nil) {
		if choice.Err == nil && w.healthOf(choice.Way()) == up && (choice == &w.orders.Reader || choice.Direct.ID == w.leader) {
			return true
		}
		if w.Doubt(choice.Way(), w.now) {
			w.step()
		}
	}
	return false
}

func TestIdleClientsSpreadTheHandshakesThatNoCallWaitsFor(t *testing.T) {
	const clients = 90
	var atStart, atElection int
	for seed := range uint64(clients) {
		w := newThriftyWorld(seed)
		require.True(t, w.callOnce(&w.orders.Reader, StallAfter), "seed %d", seed)
		require.NotEqual(t, w.leader, w.orders.Reader.Direct.ID, "seed %d", seed)
		w.run(time.Second/2, nil)
		atStart += w.dials
		w.run(idleSpread, nil)
		require.Empty(t, w.untried(), "seed %d", seed)

		w.dials = 0
		w.elect(0)
		w.run(time.Second/4, nil)
		w.elect(2)
		w.run(time.Second/4, nil)
		atElection += w.dials
		w.run(idleSpread, nil)
		require.Len(t, w.orders.Open, 1, "seed %d", seed)
		require.NotEqual(t, w.leader, w.orders.Reader.Direct.ID, "seed %d", seed)
	}
	require.Less(t, atStart, clients*5/3)
	require.Less(t, atElection, clients/3)
}

func TestAnIdleClientAsksEveryEndpointBeforeItWrites(t *testing.T) {
	w := newThriftyWorld(1)
	w.Write()
	w.step()
	require.Equal(t, 3, w.dials)
}

func TestAnIdleClientsCallFindsWhatWorksAfterAnyFaults(t *testing.T) {
	for seed := range uint64(300) {
		random, w := rand.New(rand.NewPCG(seed, 2)), newThriftyWorld(seed)
		for range 4 {
			for _, id := range w.members {
				w.servers[replicaAt(id)].health = health(random.IntN(3))
			}
			w.elect(w.members[random.IntN(len(w.members))])
			w.servers[replicaAt(w.leader)].health = up
			w.run(time.Duration(random.IntN(300))*time.Millisecond, nil)
			if random.IntN(3) == 0 {
				w.Write()
				w.step()
				require.True(t, w.callOnce(&w.orders.Leader, time.Second), "seed %d", seed)
			} else {
				require.True(t, w.callOnce(&w.orders.Reader, 2*lostAfter+time.Second/2), "seed %d", seed)
			}
		}
	}
}
