package reading

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadersGiveWayOnceTheCoresAreOverHalfFull(t *testing.T) {
	require.False(t, crowds(4, 3, 8))
	require.True(t, crowds(5, 0, 8))
	require.False(t, crowds(16, 0, 32))
	require.False(t, crowds(3, 3, 2), "a small machine is always that full")
	require.True(t, crowds(3, 9, 2))
}
