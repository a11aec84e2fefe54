package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFloorInTheEnvironmentIsRefused(t *testing.T) {
	for variable, value := range map[string]string{"QUARRY_ID_FLOOR": "7", "QUARRY_TIME_FLOOR": "2027-01-31T12:00:00Z"} {
		t.Setenv(variable, value)
		for _, command := range []string{"restore", "recover"} {
			var stderr strings.Builder
			require.Equal(t, exitUsage, Run(t.Context(), []string{command, t.TempDir(), "--data", t.TempDir()}, io.Discard, &stderr))
			require.Contains(t, stderr.String(), "is not taken from "+variable)
		}
		t.Setenv(variable, "")
	}
}
