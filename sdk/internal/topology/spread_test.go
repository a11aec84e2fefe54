package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostGatewaysOwnClientsMove(t *testing.T) {
	shares := map[string]int{}
	for seed := range uint64(4000) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 1, 4)
		w.run(10*time.Millisecond, nil)
		chosen, lost := w.orders.Leader.Gateway, w.gateways[0]
		shares[chosen]++
		w.gateways = w.gateways[1:]
		w.elect(1) // The world pushes a status only with a new term.
		w.run(10*time.Millisecond, nil)
		require.Equal(t, chosen != lost, w.orders.Leader.Gateway == chosen, "seed %d", seed)
	}
	require.Len(t, shares, 4)
	for _, share := range shares {
		require.InDelta(t, 1000, share, 300)
	}
}

func TestAClientReturnsToItsOwnFollower(t *testing.T) {
	for _, fault := range []server{{health: dead}, {health: frozen}, {behind: true}} {
		w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
		w.run(time.Second, nil)
		home := w.orders.Reader.Direct.Address
		*w.servers[home] = fault
		w.run(2*time.Second, nil)
		require.NotEqual(t, home, w.orders.Reader.Direct.Address, "%+v", fault)
		*w.servers[home] = server{}
		w.run(2*time.Second, nil)
		require.Equal(t, home, w.orders.Reader.Direct.Address, "%+v", fault)
	}
}

func TestRedialsThinOutWhileTroubleLasts(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(Config{Endpoints: []string{"r1"}, Seed: seed}, 1, 0)
		w.servers["r1"].health = dead
		w.run(4*time.Second, nil)
		w.asks = 0
		w.run(time.Second, nil)
		require.Positive(t, w.asks, "seed %d", seed)
		require.LessOrEqual(t, w.asks, 5, "seed %d", seed)
	}
}
