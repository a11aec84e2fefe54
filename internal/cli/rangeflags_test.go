package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATypedRangeBeatsOneThatWasSetElsewhere(t *testing.T) {
	_, quarry := unevenStores(t)
	regions := func(args ...string) int {
		code, stdout, stderr := quarry(append([]string{"scan", "--json"}, args...)...)
		require.Zero(t, code, stderr)
		return strings.Count(stdout, "\n")
	}
	file := filepath.Join(t.TempDir(), "quarry.toml")
	require.NoError(t, os.WriteFile(file, []byte(`prefix = "0xff"`), 0o600))
	require.Equal(t, 1, regions("--config", file))
	require.Greater(t, regions("--config", file, "--from=0x00"), 1)

	code, _, stderr := quarry("scan", "--from=a", "--prefix=b")
	require.Equal(t, exitUsage, code, stderr)
	code, _, stderr = quarry("reset-range", "--config", file, "--yes")
	require.Equal(t, exitUsage, code, stderr)
	_, _, stderr = quarry("reset-range", "--config", file, "--all")
	require.Contains(t, stderr, "until you add --yes")
}
