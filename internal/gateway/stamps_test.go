package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestAFollowedHeartbeatIsStampedAtEveryHop(t *testing.T) {
	cluster := replicatest.Start(t, 1)
	start(t, cluster, "")
	var paths []hops.Path
	hops.Watch(func(path hops.Path) { paths = append(paths, path) })
	defer hops.Watch(nil)
	c, bytes := cluster.Client(), uint64(0)
	for deadline := time.Now().Add(patience); len(paths) == 0 || paths[len(paths)-1].Gateway == ""; resize(t, c, bytes) {
		require.Positive(t, time.Until(deadline))
		bytes++
	}
	// Here all have one clock.
	p := paths[len(paths)-1]
	inOrder := []time.Duration{p.Given, p.Near.Sent, p.Near.Arrived, p.Far.Sent, p.Far.Arrived, p.Far.Left, p.Far.Returned, p.Near.Left, p.Near.Returned, p.Delivered}
	require.True(t, slices.IsSorted(inOrder), inOrder)
}
