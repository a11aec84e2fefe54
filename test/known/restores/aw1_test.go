//go:build known

package cases

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestAW1_AStoreThatRoundsItsIDUpLeavesTheNextRestoreAbove(t *testing.T) { joinRestored(t, 1024) }
func TestAW1_Control(t *testing.T)                                          { joinRestored(t, 0) }

// joinRestored adds a store to the restore of a backup that is a day old, and then restores that cluster too.
func joinRestored(t *testing.T, rounding uint64) {
	yesterday, config, backup := clockshim.New(t, 1)[0], harness.Alone, filepath.Join(t.TempDir(), "backup")
	yesterday.Step(-harness.Day)
	config.Prepare = func(p *localcluster.Process) error { p.AddEnv(yesterday.Env...); return nil }
	first := harness.StartCluster(t, config)
	first.HandOut()
	first.Quarry("backup", backup)
	first.Lose()

	second := harness.Restored(t, backup).Open()
	second.Quarry("backup", backup, "--overwrite")
	used, _ := second.HandOut()
	store := client.Store{ID: 2, Address: "127.0.0.1:2", HighestRegionID: used + rounding}
	if err := second.NewClient(second.Endpoints()...).RegisterStore(t.Context(), store); err != nil {
		require.ErrorContains(t, err, "quarry raise-floors")
	}
	last, _ := second.HandOut()
	second.Lose()

	next, _ := harness.Restored(t, backup).Open().HandOut()
	require.Greater(t, next, last)
}
