//go:build upgrade

package test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradedLeaderHandsOutNoIDThatAnOldOneCouldRepeat(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: fifthRelease.build(t), Unpinned: true})
	c.reportOwnIDs(4100)
	c.switchTo(current, c.Replicas[0])
	c.quarry("member", "transfer", "1")
	upgraded, err := client.New(client.Config{Endpoints: c.Endpoints()[:1], OnlyEndpoints: true})
	require.NoError(t, err)
	defer upgraded.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = upgraded.AllocateIDs(ctx, 100)
	require.Error(t, err)
	t.Log(err)

	c.switchTo(current, c.Replicas[1:]...)
	c.awaitVersion(state.Newest)
	c.issue()
}
