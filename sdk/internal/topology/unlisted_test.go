package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnIdleClientAtOnceAsksAnEndpointThatItsClusterDoesNotList(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(Config{Endpoints: []string{"r2", "balancer"}, Handshakes: true, Seed: seed}, 3, 0)
		w.calling = false
		w.run(StallAfter, nil)
		require.NotNil(t, w.find(Way{Address: "balancer"}).status, "seed %d", seed)
	}
}
