//go:build upgrade

package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// startEarlierNodes runs three example nodes on a replica of their release.
func startEarlierNodes(t *testing.T, from earlierRelease) *harness.Owners {
	o := harness.PlaceOwners(t, from.program(t, "./examples/node"), 0, localcluster.Config{Replicas: 1, Unpinned: true, Binary: from.program(t, "./cmd/quarry")})
	o.StartNode(1)
	o.WriteFirstKeys()
	o.StartNode(2)
	o.StartNode(3)
	return o
}

// upgradeServers leaves the nodes stopped.
func upgradeServers(o *harness.Owners) {
	current, err := os.Executable()
	require.NoError(o.T, err)
	o.Kill(o.Running()...)
	restartAll(o.Now.Load(), current)
	awaitVersion(o.Now.Load(), state.Newest)
}

func upgradeNodes(o *harness.Owners) {
	o.Binary = harness.BuildExample(o.T, "node")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
}

// requireOperatorsWord grants the nodes their keys, which nothing else does.
func requireOperatorsWord(o *harness.Owners) {
	o.RequireUnserved(1, "x")
	o.Now.Load().Refuses("from its copy, which may be old", "survey")
	o.RequireUnserved(1, "x")
	o.SurveyByRank()
}

// requireToldToUpgrade is for a node of v0.5.0, which logs a refusal and tries again.
func requireToldToUpgrade(o *harness.Owners) {
	log, err := os.Create(filepath.Join(o.T.TempDir(), "log"))
	require.NoError(o.T, err)
	defer log.Close()
	node := exec.CommandContext(o.T.Context(), o.Binary, o.NodeFlags(1, o.Dirs[1], nil)...)
	node.Stderr = log
	require.NoError(o.T, node.Start())
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	o.Await("the refusal", func() bool {
		said, _ := os.ReadFile(log.Name())
		return bytes.Contains(said, []byte("too old to work with these replicas"))
	})
	o.RequireUnserved(1, "x")
}

func TestUpgradeKeepsTheNodesOfTheSixthReleaseServing(t *testing.T) {
	t.Parallel()
	o := startEarlierNodes(t, sixthRelease)
	before := o.Put("old")
	o.Move("x", 2)
	upgradeServers(o)
	upgradeNodes(o)
	o.RequireValue("x", "old")
	require.NoError(t, o.Replay(before))
	o.Move("x", 3)
}

// One region has not arrived, and one has had no receipt.
func TestUpgradeLetsNoOlderLeaderIgnoreAPickAmongCopies(t *testing.T) {
	t.Parallel()
	o := startEarlierNodes(t, seventhRelease)
	o.Now.Load().Refuses("upgrade the replicas first", "survey", "--give-up-keys", "--prefer=1")
	upgradeServers(o)
	upgradeNodes(o)
	o.Quarry("survey", "--give-up-keys", "--prefer=1")
}

func TestUpgradeExampleNodesInTheMiddleOfMoves(t *testing.T) {
	t.Parallel()
	o := startEarlierNodes(t, fifthRelease)
	oldNode := o.Binary
	o.Put("old")
	o.Split("x", "k10", "k20", "k30")
	stale := o.CopyFolder(1)
	o.Move("k00", 2)
	o.Await("a write", func() bool { return o.Write(o.Keys[0], 2) })
	o.BeginMove("k10", 2, harness.TakerBeforeParcel)
	o.BeginMove("k20", 3, harness.TakerBeforeReceipt)
	o.Await("a write", func() bool { return o.Write(o.Keys[20], 3) })

	upgradeServers(o)
	requireToldToUpgrade(o)
	upgradeNodes(o)
	requireOperatorsWord(o)
	o.RequireValue("x", "old")
	o.Move("x", 2)
	for _, k := range o.Keys {
		o.RequireValue(k.Name, k.Confirmed)
	}
	o.RequireOld(1, stale)
	o.Kill(3)
	o.Binary = oldNode
	o.RequireRefused(3, o.Dirs[3], "unmarshal")
}

// The copy is a second old, and the map has nothing against it.
func TestUpgradeServesNoCopyOfAFolderWithoutMarksUnasked(t *testing.T) {
	t.Parallel()
	o := startEarlierNodes(t, fifthRelease)
	o.Put("old")
	stale := o.CopyFolder(1)
	before := o.Put("new")
	upgradeServers(o)
	o.Dirs[1] = stale
	upgradeNodes(o)
	o.RequireUnserved(1, "x")
	o.Now.Load().AwaitStatus("quarry survey")

	// The doubt outlasts the process.
	o.Kill(1)
	o.StartNode(1)
	requireOperatorsWord(o)
	o.RequireValue("x", "old")
	require.ErrorIs(t, o.Replay(before), client.ErrExpired)
}

func TestUpgradeOfNodesByARestoreOfTheirBackup(t *testing.T) {
	t.Parallel()
	o, backup := startEarlierNodes(t, fifthRelease), filepath.Join(t.TempDir(), "backup")
	o.Put("old")
	o.Quarry("backup", backup)
	o.Move("x", 2)
	o.Put("new")
	o.Restore(backup, 1, 2, 3)
	upgradeNodes(o)
	requireOperatorsWord(o)
	o.RequireValue("x", "new")
}
