//go:build upgrade

package upgrade

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeTakesABackupsRegionsFromWatchers(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	config, backup := harness.Alone, filepath.Join(t.TempDir(), "backup")
	config.Binary = seventhRelease.build(t)
	lost := harness.StartCluster(t, config)
	harness.Announce(t, lost.Client, numbered(1))
	lost.Quarry("backup", backup)
	lost.Lose()
	config.Dir = t.TempDir()
	harness.Output(t, exec.CommandContext(t.Context(), config.Binary, "restore", backup, "--data", harness.FirstReplica(config.Dir), harness.Vouched()))
	c := harness.StartCluster(t, config)

	var from client.MapWatch
	regions, caughtUp := 0, errors.New("caught up")
	watch := func() {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		defer cancel()
		before := from.After
		require.ErrorIs(t, c.Client.WatchMap(ctx, from, func(update client.MapUpdate) error {
			if update.Clear {
				regions = 0
			}
			regions += len(update.Regions) - len(update.Removed)
			if from.After, from.Recovery = update.Position, update.Recovery; from.After > before {
				return caughtUp
			}
			return nil
		}), caughtUp)
	}
	watch()
	require.Equal(t, 1, regions, "that release gives the backup's region")

	switchTo(c, current, c.Replicas...)
	awaitVersion(c, state.Newest)
	watch()
	require.Zero(t, regions)
}
