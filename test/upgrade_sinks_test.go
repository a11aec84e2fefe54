//go:build upgrade

package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

func TestUpgradedSinkSkipsToNoMarkerThatMayBeAnothers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Binary: lastRelease.build(t)})
	_, err := c.StartFeed()
	require.NoError(t, err)
	store := c.startNode(1)
	store.lead(storefeed.Handover{}, 1)
	c.quarry("subscription", "create", "out")
	to, first := toFolder(t), store.put(nil, []byte("a"))
	for range 2 {
		running := c.startSink(to)
		to.awaitMarkers(t, store.put(nil, []byte("b")))
		require.NoError(t, running.Cancel())
	}

	c.quarry("subscription", "drop", "out")
	c.quarry("subscription", "create", "out", fmt.Sprint("--after=", first))
	_, await := c.sinkLog(to.flags...)
	await("is for another subscription")
}
