//go:build upgrade

package upgrade

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradedLeaderHandsOutNoIDThatAnOldOneCouldRepeat(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: fifthRelease.build(t), Unpinned: true})
	reportOwnIDs(c, 4100)
	switchTo(c, current, c.Replicas[0])
	c.Quarry("member", "transfer", "1")
	upgraded, err := client.New(client.Config{Endpoints: c.Endpoints()[:1], OnlyEndpoints: true})
	require.NoError(t, err)
	defer upgraded.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = upgraded.AllocateIDs(ctx, 100)
	require.Error(t, err)
	t.Log(err)

	switchTo(c, current, c.Replicas[1:]...)
	awaitVersion(c, state.Newest)
	c.HandOut()
}
