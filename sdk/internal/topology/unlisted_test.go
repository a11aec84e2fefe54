package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

func TestAnIdleClientAtOnceAsksAnEndpointThatItsClusterDoesNotList(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(Config{Endpoints: []string{"r2", "balancer"}, Handshakes: true, Seed: seed}, 3, 0)
		w.calling = false
		w.run(StallAfter, nil)
		require.NotNil(t, w.find(Way{Address: "balancer"}).status, "seed %d", seed)
	}
}

func TestAnIdleClientAtOnceNoticesEndpointsOfTwoClusters(t *testing.T) {
	for seed := range uint64(20) {
		s, now := New(Config{Endpoints: []string{"a", "b"}, Handshakes: true, Timeout: time.Second, Seed: seed}), time.Unix(1e9, 0)
		first := s.Step(now).Asks[0]
		s.Answered(first, &quarryv1.StatusResponse{ClusterId: 7, Id: 1, Leader: 1, Serving: true, Members: []*quarryv1.Member{{Id: 1, Address: first.Address}}}, nil, now)
		second := s.Step(now).Dial
		require.Len(t, second, 1, "seed %d", seed)
		s.Answered(Ask{Way: Way{Address: second[0].Address}}, nil, refusal.WrongCluster.Because("this is cluster 8"), now)
		require.ErrorIs(t, s.Step(now).Reader.Err, refusal.WrongCluster, "seed %d", seed)
	}
}
