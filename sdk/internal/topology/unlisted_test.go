package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

func TestAnIdleClientAtOnceNoticesEndpointsOfTwoClusters(t *testing.T) {
	s, now := New(Config{Endpoints: []string{"a", "b"}, Handshakes: true, Timeout: time.Second}), time.Unix(1e9, 0)
	first := s.Step(now).Asks[0]
	s.Answered(first, &quarryv1.StatusResponse{ClusterId: 7, Id: 1, Leader: 1, Serving: true, Members: []*quarryv1.Member{{Id: 1, Address: first.Address}}}, nil, now)
	second := s.Step(now).Dial
	require.Len(t, second, 1)
	s.Answered(Ask{Way: Way{Address: second[0].Address}}, nil, refusal.WrongCluster.Because("this is cluster 8"), now)
	require.ErrorIs(t, s.Step(now).Reader.Err, refusal.WrongCluster)
}
