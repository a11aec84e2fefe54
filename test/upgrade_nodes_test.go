//go:build upgrade

package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

// Three moves are under way on earlier example nodes: one region has not arrived, one has had no receipt, and one is from
// a node that is still old when its taker is new.
func TestUpgradeExampleNodesInTheMiddleOfMoves(t *testing.T) {
	t.Parallel()
	dir := fifthRelease.checkOut(t)
	oldReplica, oldNode, newNode := buildIn(t, dir, "./cmd/quarry"), buildIn(t, dir, "./examples/node"), buildExample(t, "node")
	o := newOwners(t, oldNode, 0, localcluster.Config{Replicas: 1, Unpinned: true, Binary: oldReplica})
	o.startNode(4)
	before := o.put("old")
	o.split("x", "k10", "k20", "k30")
	stale := o.copyFolder(1)
	o.move("k00", 4)
	o.await("a write", func() bool { return o.write(o.keys[0], 4) })
	o.beginMove("k10", 2, takerBeforeParcel)
	o.beginMove("k20", 3, takerBeforeReceipt)
	o.await("a write", func() bool { return o.write(o.keys[20], 3) })

	// A new program on old replicas leaves the folder as it was.
	o.kill(4)
	o.binary = newNode
	o.requireRefused(4, o.dirs[4], "upgraded")
	o.binary = oldNode
	o.startNode(4)

	current, err := os.Executable()
	require.NoError(t, err)
	c := o.now.Load()
	for _, p := range c.Processes() {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
	}
	o.await("the cluster's new version", func() bool { return c.clusterVersion() == state.Newest })
	upgrade := func(id uint64) {
		o.kill(id)
		o.binary = newNode
		o.startNode(id)
	}
	upgrade(2)
	o.requireValue("x", "old")
	o.requireUnserved(2, "k10")
	fails(t, "1", c.aimed("survey", "--wait=3s")...)
	o.kill(1)
	for _, id := range []uint64{3, 4} {
		upgrade(id)
	}
	o.startNode(1)
	o.requireValue("x", "old")
	fails(t, "quarry survey", c.aimed("order", "move", fmt.Sprint(o.regionOf("x").ID), "1", "2")...)

	o.quarry("survey")
	o.move("x", 2)
	for _, k := range o.keys {
		o.requireValue(k.name, k.confirmed)
	}
	require.NoError(t, o.replay(before))
	o.requireOld(1, stale)
	o.kill(3)
	o.binary = oldNode
	o.requireRefused(3, o.dirs[3], "unmarshal")
}

// An earlier node served only what the map had saved, and so must one that has been upgraded, until the first survey.
func TestUpgradeServesNoOutdatedCopyOfAnExampleNode(t *testing.T) {
	t.Parallel()
	oldNode, node := buildIn(t, fifthRelease.checkOut(t), "./examples/node"), buildExample(t, "node")
	for _, reset := range []bool{false, true} {
		t.Run(fmt.Sprint("reset=", reset), func(t *testing.T) {
			t.Parallel()
			upgradeOutdatedNode(t, oldNode, node, reset)
		})
	}
}

func upgradeOutdatedNode(t *testing.T, oldNode, newNode string, reset bool) {
	o := startOwners(t, oldNode, 0)
	o.put("old")
	stale := o.copyFolder(1)
	o.move("x", 2)
	before := o.put("new")
	o.kill(1, 2, 3)
	if reset {
		o.quarry("reset-range", "--all", "--yes")
	}
	o.binary, o.dirs[1] = newNode, stale
	o.startNode(1)
	o.requireUnserved(1, "x")
	if reset {
		o.startNode(2)
		o.startNode(3)
		o.quarry("survey")
		o.requireValue("x", "new")
		return
	}
	o.giveUp(2)
	o.giveUp(3)
	fails(t, "--give-up-keys", o.now.Load().aimed("survey")...)
	o.survey()
	o.requireValue("x", "old")
	require.ErrorIs(t, o.replay(before), client.ErrExpired)
}
