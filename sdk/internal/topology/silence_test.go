package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsThatGoSilentWhileNobodyLeadsAreReplaced(t *testing.T) {
	for _, thrifty := range []bool{false, true} {
		w := newWorld(Config{Endpoints: []string{"r1", "r2", "r3"}, Handshakes: thrifty}, 3, 2)
		w.calling = !thrifty
		w.run(time.Second, nil)
		w.elect(0)
		w.run(time.Second, nil)
		require.False(t, w.callOnce(&w.orders.Reader, 3*time.Second))
		for _, s := range w.servers {
			s.mute = true
		}
		w.elect(1)
		require.True(t, w.callOnce(&w.orders.Reader, w.config.Timeout))
		require.True(t, w.callOnce(&w.orders.Leader, w.config.Timeout))
	}
}

func TestAReaderLeavesAStuckReplicaForOneWhoseRecoveryItDidNotHear(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 0)
	for _, s := range w.servers {
		s.stuck = true
	}
	w.run(time.Second, nil)
	stuck := w.orders.Reader.Way()
	for address, s := range w.servers {
		if address != stuck.Address && address != "r1" {
			s.stuck, s.mute = false, true
		}
	}
	w.run(w.config.Timeout, func() {
		if w.orders.Reader.Way() == stuck && w.Doubt(stuck, w.now) {
			w.step()
		}
	})
	require.NotEqual(t, stuck, w.orders.Reader.Way())
}

func TestAnOutageDrawsAPingASecondFromEachClient(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 3, 24)
	w.run(time.Second, nil)
	w.elect(0)
	w.run(time.Second, nil)
	w.asks = 0
	w.run(10*time.Second, nil)
	require.LessOrEqual(t, w.asks, 3*10)
}

func TestALeaderThatIsBehindDrawsAPingASecondAndIsStillReplacedAtOnce(t *testing.T) {
	for gateways := range 3 {
		w := newWorld(Config{Endpoints: []string{"r1"}}, 3, gateways)
		w.run(time.Second, nil)
		way := w.orders.Leader.Way()
		w.asks = 0
		w.run(10*time.Second, func() {
			if w.Doubt(way, w.now) {
				w.step()
			}
		})
		require.Equal(t, way, w.orders.Leader.Way())
		require.LessOrEqual(t, w.asks, (1+min(gateways, 1))*(10+sparePings))

		w.servers["r1"].health = frozen
		w.elect(2)
		w.run(10*time.Millisecond, nil)
		require.Equal(t, "r2", w.orders.Leader.Direct.Address)
	}
}
