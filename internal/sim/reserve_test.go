package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoresAreReservedFromNoReplicaAndThenFromEachInTurn(t *testing.T) {
	order := leastMissed([]int{0, 1, 2, 3, 4, 5, 6, 7}, [][]int{{0, 1, 2}, {3, 4, 5}})
	require.Equal(t, []int{6, 7, 2, 5, 1, 4, 0, 3}, order)
}
