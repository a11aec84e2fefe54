package alarm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABusyProcessGetsItsProcessorsAtOnceAndKeepsThemUntilItIsCalm(t *testing.T) {
	var g gauge
	require.False(t, g.needsSeveral(0.5))
	require.True(t, g.needsSeveral(0.95))
	for range 2 * calmLooks {
		require.True(t, g.needsSeveral(1.2))
	}
	for range calmLooks - 1 {
		require.True(t, g.needsSeveral(0.3))
	}
	require.False(t, g.needsSeveral(0.3))
}
