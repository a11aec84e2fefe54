package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPartIsDoneOnceBeforeForReturns(t *testing.T) {
	for parts := range 200 {
		calls := make([]int, parts)
		For(parts, func(part int) { calls[part]++ })
		require.Equal(t, slices.Repeat([]int{1}, parts), calls)
	}
}
