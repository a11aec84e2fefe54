package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewaysThatAreCutOffTogetherAreLeftTogether(t *testing.T) {
	w := newWorld(Config{Endpoints: []string{"r1"}}, 1, 8)
	w.run(time.Second, nil)
	for range w.gateways {
		w.servers[w.orders.Leader.Gateway].health = frozen
		w.run(time.Second, nil)
	}
	for _, health := range []health{up, frozen} {
		w.run(10*time.Second, nil)
		for _, gateway := range w.gateways {
			w.servers[gateway].health = health
		}
	}
	// A call whose patience has grown stays on its way meanwhile, and no other is made.
	w.calling = false
	stalled := w.orders.Leader.Way()
	require.NotEmpty(t, stalled.Gateway)
	for range 15 {
		w.Doubt(stalled, w.now)
		w.step()
		w.run(StallAfter, nil)
	}
	require.Equal(t, Way{Address: "r1"}, w.orders.Leader.Way())
}
