//go:build upgrade

package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestUpgradedSinkSkipsToNoMarkerThatMayBeAnothers(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Binary: seventhRelease.build(t)})
	_, err := c.StartFeed()
	require.NoError(t, err)
	store := c.StartNode(1)
	store.Lead(storefeed.Handover{}, 1)
	c.Quarry("subscription", "create", "out")
	to, first := harness.ToFolder(t), store.Put(nil, []byte("a"))
	for range 2 {
		running := c.StartSink(to)
		to.AwaitMarkers(t, store.Put(nil, []byte("b")))
		require.NoError(t, running.Cancel())
	}

	c.Quarry("subscription", "drop", "out")
	c.Quarry("subscription", "create", "out", fmt.Sprint("--after=", first))
	_, await := c.SinkLog(to.Flags...)
	await("is for another subscription")
}
