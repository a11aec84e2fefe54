//go:build known

package cases

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestAR1_StatusIsNotHealthyWhileKeysHaveNoRoute(t *testing.T) { reopen(t, false) }
func TestAR1_Control(t *testing.T)                                { reopen(t, true) }

func reopen(t *testing.T, reported bool) {
	t.Parallel()
	whole := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Term: 1, Leader: 1, Peers: []uint64{1}}
	old, backup := harness.StartCluster(t, harness.Alone), filepath.Join(t.TempDir(), "backup")
	harness.Announce(t, old.Client, whole)
	old.Quarry("backup", backup)
	old.Lose()
	c := harness.Restored(t, backup).Open()
	if reported {
		harness.Announce(t, c.Client, whole)
	}
	c.WaitHealthy()
	span, err := c.Client.Locate(t.Context(), []byte("a"))
	require.NoError(t, err)
	_, printed, _ := harness.Run(t, c.Aimed("status")...)
	if span.IsGap() {
		require.NotContains(t, printed, "Healthy.", "the key has no route")
	} else {
		require.Contains(t, printed, "Healthy.")
	}
}
