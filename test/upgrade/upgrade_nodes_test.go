//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// Three moves are under way on earlier example nodes: one region has not arrived, one has had no receipt, and one is from
// a node that is still old when its taker is new.
func TestUpgradeExampleNodesInTheMiddleOfMoves(t *testing.T) {
	t.Parallel()
	dir := fifthRelease.checkOut(t)
	oldReplica, oldNode, newNode := buildIn(t, dir, "./cmd/quarry"), buildIn(t, dir, "./examples/node"), harness.BuildExample(t, "node")
	o := harness.NewOwners(t, oldNode, 0, localcluster.Config{Replicas: 1, Unpinned: true, Binary: oldReplica})
	o.StartNode(4)
	before := o.Put("old")
	o.Split("x", "k10", "k20", "k30")
	stale := o.CopyFolder(1)
	o.Move("k00", 4)
	o.Await("a write", func() bool { return o.Write(o.Keys[0], 4) })
	o.BeginMove("k10", 2, harness.TakerBeforeParcel)
	o.BeginMove("k20", 3, harness.TakerBeforeReceipt)
	o.Await("a write", func() bool { return o.Write(o.Keys[20], 3) })

	// A new program on old replicas leaves the folder as it was.
	o.Kill(4)
	o.Binary = newNode
	o.RequireRefused(4, o.Dirs[4], "upgraded")
	o.Binary = oldNode
	o.StartNode(4)

	current, err := os.Executable()
	require.NoError(t, err)
	c := o.Now.Load()
	for _, p := range c.Processes() {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
	}
	o.Await("the cluster's new version", func() bool { return clusterVersion(c) == state.Newest })
	upgrade := func(id uint64) {
		o.Kill(id)
		o.Binary = newNode
		o.StartNode(id)
	}
	upgrade(2)
	o.RequireValue("x", "old")
	o.RequireUnserved(2, "k10")
	harness.Fails(t, "1", c.Aimed("survey", "--wait=3s")...)
	o.Kill(1)
	for _, id := range []uint64{3, 4} {
		upgrade(id)
	}
	o.StartNode(1)
	o.RequireValue("x", "old")
	harness.Fails(t, "quarry survey", c.Aimed("order", "move", fmt.Sprint(o.RegionOf("x").ID), "1", "2")...)

	o.Quarry("survey")
	o.Move("x", 2)
	for _, k := range o.Keys {
		o.RequireValue(k.Name, k.Confirmed)
	}
	require.NoError(t, o.Replay(before))
	o.RequireOld(1, stale)
	o.Kill(3)
	o.Binary = oldNode
	o.RequireRefused(3, o.Dirs[3], "unmarshal")
}

// An earlier node served only what the map had saved, and so must one that has been upgraded, until the first survey.
func TestUpgradeServesNoOutdatedCopyOfAnExampleNode(t *testing.T) {
	t.Parallel()
	oldNode, node := buildIn(t, fifthRelease.checkOut(t), "./examples/node"), harness.BuildExample(t, "node")
	for _, reset := range []bool{false, true} {
		t.Run(fmt.Sprint("reset=", reset), func(t *testing.T) {
			t.Parallel()
			upgradeOutdatedNode(t, oldNode, node, reset)
		})
	}
}

func upgradeOutdatedNode(t *testing.T, oldNode, newNode string, reset bool) {
	o := harness.StartOwners(t, oldNode, 0)
	o.Put("old")
	stale := o.CopyFolder(1)
	o.Move("x", 2)
	before := o.Put("new")
	o.Kill(1, 2, 3)
	if reset {
		o.Quarry("reset-range", "--all", "--yes")
	}
	o.Binary, o.Dirs[1] = newNode, stale
	o.StartNode(1)
	o.RequireUnserved(1, "x")
	if reset {
		o.StartNode(2)
		o.StartNode(3)
		o.Quarry("survey")
		o.RequireValue("x", "new")
		return
	}
	o.GiveUp(2)
	o.GiveUp(3)
	harness.Fails(t, "--give-up-keys", o.Now.Load().Aimed("survey")...)
	o.Survey()
	o.RequireValue("x", "old")
	require.ErrorIs(t, o.Replay(before), client.ErrExpired)
}
