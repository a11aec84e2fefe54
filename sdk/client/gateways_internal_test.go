package client

import (
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostGatewaysOwnClientsMove(t *testing.T) {
	all, shares := []string{"a:1", "b:1", "c:1", "d:1"}, map[string]int{}
	for range 4000 {
		seed := maphash.MakeSeed()
		chosen := chooseGateway(seed, all)
		shares[chosen]++
		if chosen != all[0] {
			require.Equal(t, chosen, chooseGateway(seed, all[1:]))
		}
	}
	for _, gateway := range all {
		require.InDelta(t, 1000, shares[gateway], 300)
	}
}
