package cores

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoreProcessorsNeverTakeMoreCores(t *testing.T) {
	for limit := 1; limit <= 8; limit++ {
		for machine := 1; machine <= 8; machine++ {
			require.Equal(t, min(limit, machine), min(processorsFor(limit, machine), machine))
		}
	}
	require.Equal(t, 3, processorsFor(1, 1))
}
