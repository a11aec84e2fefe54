package topology

import (
	"errors"
	"strconv"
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

func TestAClusterIsReplacedOnceMostAddressesAreAnothersAndTheRestFail(t *testing.T) {
	// Each replica is a stranger, dead, the client's own with no leader, or has yet to answer.
	for replicas, want := range map[string]bool{"ssd": true, "sss": true, "sdd": false, "sso": false, "ss?": false} {
		s, now := New(Config{Endpoints: []string{"0", "1", "2"}, ClusterID: 7, Timeout: time.Minute}), time.Unix(1e9, 0)
		s.Use(now)
		s.Step(now)
		for i, replica := range replicas {
			switch ask := (Ask{Way: Way{Address: strconv.Itoa(i)}}); replica {
			case 's':
				s.Answered(ask, &quarryv1.StatusResponse{ClusterId: 8}, nil, now)
			case 'd':
				s.Answered(ask, nil, refusal.Unavailable.Because("connection refused"), now)
			case 'o':
				s.Answered(ask, &quarryv1.StatusResponse{ClusterId: 7, Id: 3, Serving: true}, nil, now)
			}
		}
		require.Equal(t, want, errors.Is(s.Step(now).Leader.Err, refusal.WrongCluster), replicas)
	}
}

func TestARetiredEndpointDoesNotCountForOrAgainstAReplacement(t *testing.T) {
	// The first three are endpoints that are no longer members.
	for replicas, want := range map[string]bool{"dddssd": true, "ssssdd": false} {
		s, now := New(Config{Endpoints: []string{"0", "1", "2", "3"}, ClusterID: 7, Timeout: time.Minute}), time.Unix(1e9, 0)
		s.Use(now)
		s.Step(now)
		members := []*quarryv1.Member{{Id: 3, Address: "3"}, {Id: 4, Address: "4"}, {Id: 5, Address: "5"}}
		s.Answered(Ask{Way: Way{Address: "3"}}, &quarryv1.StatusResponse{ClusterId: 7, Id: 3, Leader: 3, Serving: true, Members: members}, nil, now)
		s.Step(now)
		for i, replica := range replicas {
			reason := map[rune]refusal.Reason{'s': refusal.WrongCluster, 'd': refusal.Unavailable}[replica]
			s.Answered(Ask{Way: Way{Address: strconv.Itoa(i)}}, nil, reason.Because("refused"), now)
		}
		require.Equal(t, want, errors.Is(s.Step(now).Leader.Err, refusal.WrongCluster), replicas)
	}
}
