package client

import (
	"hash/maphash"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewayThatKeepsFailingIsLeftAloneForLonger(t *testing.T) {
	s, now, listed := shunned{}, time.Unix(1e9, 0), []string{"a:1", "b:1"}
	for _, length := range []time.Duration{firstShun, 2 * firstShun, 4 * firstShun} {
		s.add("a:1", now)
		s.add("a:1", now) // Another connection's news of the same failure.
		now = now.Add(length)
		require.Equal(t, listed[1:], s.usable(listed, now.Add(-1)))
		require.Equal(t, listed, s.usable(listed, now))
	}
	now = now.Add(2 * forgiveAfter)
	s.add("a:1", now)
	require.Equal(t, listed, s.usable(listed, now.Add(firstShun)))
}

func TestOnlyALostGatewaysOwnClientsMove(t *testing.T) {
	all, shares := []string{"a:1", "b:1", "c:1", "d:1"}, map[string]int{}
	for range 4000 {
		seed := maphash.MakeSeed()
		chosen := chooseGateway(seed, all)
		if shares[chosen]++; chosen != all[0] {
			require.Equal(t, chosen, chooseGateway(seed, all[1:]))
		}
	}
	for _, gateway := range all {
		require.InDelta(t, 1000, shares[gateway], 300)
	}
}
