package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

func TestOnlyEndpointsThatDisagreeFromTheStartLeaveTheClusterInDoubt(t *testing.T) {
	for _, deadAtFirst := range []bool{false, true} {
		s, now := New(Config{Endpoints: []string{"own", "other"}, Timeout: time.Minute}), time.Unix(1e9, 0)
		own, other := Ask{Way: Way{Address: "own"}}, Ask{Way: Way{Address: "other"}}
		s.Use(now)
		s.Step(now)
		s.Answered(own, &quarryv1.StatusResponse{ClusterId: 7, Id: 1, Leader: 1, Serving: true}, nil, now)
		if deadAtFirst {
			s.Answered(other, nil, refusal.Unavailable.Because("connection refused"), now)
			now = now.Add(longestRedial)
			require.Len(t, s.Step(now).Dial, 1)
		}
		s.Answered(other, &quarryv1.StatusResponse{ClusterId: 8, Id: 1, Leader: 1, Serving: true}, nil, now)
		if leader := s.Step(now).Leader; deadAtFirst {
			require.NoError(t, leader.Err)
			require.Equal(t, "own", leader.Direct.Address)
		} else {
			require.ErrorIs(t, leader.Err, refusal.WrongCluster)
		}
	}
}
