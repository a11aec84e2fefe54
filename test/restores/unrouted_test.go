package restores

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestStatusIsNotHealthyWhileKeysHaveNoRoute(t *testing.T) {
	t.Parallel()
	whole := harness.RegionOf(1, "", "", 1, 1)
	old, backup := harness.StartCluster(t, harness.Alone), filepath.Join(t.TempDir(), "backup")
	harness.Announce(t, old.Client, whole)
	old.Quarry("backup", backup)
	old.Lose()
	c := harness.Restored(t, backup).Open()
	const unrouted = "no store has reported since the restore: 1, such as region 1"
	gaps := func() (note string) {
		code, _, note := harness.Run(t, c.Aimed("scan", "--gaps", "--timeout", harness.Patience.String())...)
		require.Zero(t, code, note)
		return note
	}
	require.NotContains(t, c.AwaitAdvice(unrouted), "Healthy.")
	require.Contains(t, gaps(), "region 1 is known only from the backup")
	require.Contains(t, c.Typed("scan --silent 1h"), "unconfirmed")

	harness.Announce(t, c.Client, whole)
	require.Empty(t, gaps())
	c.RepeatUntil("status", func(status string) bool {
		return !strings.Contains(status, unrouted) && !strings.Contains(status, "unknown")
	})
}
