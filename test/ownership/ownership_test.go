package ownership

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// Each case once lost a write, gave an old value or hid a loss from feeds. Example nodes 1 to 3 run, and the first has every key.
func TestOwnership(t *testing.T) {
	t.Parallel()
	binary := harness.BuildExample(t, "node")
	for name, story := range map[string]func(*harness.Owners){
		"TX7, a store's own old folder hides no loss":          ownOldFolder,
		"TX3, a second old folder hides no write":              twoOldFolders,
		"UA1, nor does it long after a restore":                oldFoldersLongAfterARestore,
		"UG1, a late old folder hides no loss":                 oldFolderAfterAReset,
		"UG4, a give-up and a reset expire no other feed":      resetAfterAGiveUp,
		"PL19, a store whose removal is lost serves nothing":   func(o *harness.Owners) { removedStoreReturns(o, false) },
		"PL19, nor does it if the operator names it":           func(o *harness.Owners) { removedStoreReturns(o, true) },
		"TO1, many refused regions hold up no other store":     manyRefusedRegions,
		"UF4, a move outlasts a give-up and a reset":           resetDuringAMove,
		"UJ3, a move outlasts a restore":                       restoreDuringAMove,
		"TF5, a region that left for a lost store comes back":  takerIsLost,
		"PL14, a taker that held nothing costs no feed":        emptyTakerIsLost,
		"UM1, a late region and a paused store lose no write":  lateRegionAndPausedStore,
		"KB10, a tool that registers a store fences nobody":    toolRegisters,
		"folders outlive a cluster that has no backup":         noBackup,
		"a store that has answered never returns to its first": noWayBack,
		"a folder older than the backup is only a spare":       folderOlderThanTheBackup,
		"keys whose receipt is old are not lost unnoticed":     oldReceipt,
		"the status leads out of a wrong report":               statusAfterAWrongReport,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := harness.StartOwners(t, binary, 0)
			o.Put("old")
			story(o)
		})
	}
}

func ownOldFolder(o *harness.Owners) {
	first, second := o.CopyFolder(1), o.CopyFolder(2)
	o.Move("x", 2)
	before := o.Put("new")
	o.Kill(1, 2)
	o.Quarry("reset-range", "--all", "--yes")
	o.RequireRefused(2, second, "folder")
	o.RequireRefused(2, o.T.TempDir(), "folder")
	o.RequireRefused(1, first, "folder")
	o.RequireRefused(4, first, "that of store 1")
	o.RequireRefused(4, first, "has not been given up", "-rejoin")
	o.GiveUp(1)
	o.GiveUp(2)
	o.Dirs[4] = first
	o.StartNode(4, "-rejoin")
	o.RequireUnserved(4, "x")
	harness.Fails(o.T, "--give-up-keys", o.Now.Load().Aimed("survey")...)
	o.Survey()
	o.RequireValue("x", "old")
	o.Move("x", 3)
	require.ErrorIs(o.T, o.Replay(before), client.ErrExpired)
}

// passOn takes x from store 1 by 2 to 3, where it is written. It returns folders of the first two that had it.
func passOn(o *harness.Owners) (first, second string, before region.Timestamp) {
	first = o.CopyFolder(1)
	o.Move("x", 2)
	second = o.CopyFolder(2)
	o.BackUp()
	o.Move("x", 3)
	return first, second, o.Put("lost")
}

func twoOldFolders(o *harness.Owners) {
	first, second, before := passOn(o)
	o.Kill(3)
	o.Dirs[1] = first
	o.Restore(o.Backups[0], 1, 2)
	require.NoError(o.T, o.Client().Name(o.T.Context(), client.Naming{Stores: []uint64{1, 2}, OthersGone: true, AcceptOldFolders: true}))
	o.StartNode(1)
	o.RequireUnserved(1, "x")
	o.StartNode(2)
	o.Survey()
	o.RequireValue("x", "old")
	require.ErrorIs(o.T, o.Replay(before), client.ErrExpired)
	o.Put("confirmed")
	o.RequireOld(2, second)
	o.RequireValue("x", "confirmed")
}

// surround gives a store regions with long keys on both sides of x.
func surround(o *harness.Owners, store uint64) {
	o.Split("x", "w", "y")
	for _, side := range []string{"a", "z"} {
		o.Move(side, store)
		var cuts []string
		for c := 'b'; c < 'h'; c++ {
			cuts = append(cuts, fmt.Sprintf("%s%c%s", side, c, strings.Repeat("k", 900)))
		}
		o.Split(side, cuts...)
	}
}

func oldFoldersLongAfterARestore(o *harness.Owners) {
	upset(o, "restore")
	surround(o, 3)
	first, second, before := passOn(o)
	o.Kill(1, 3)
	o.Quarry("reset-range", "--all", "--yes")
	o.GiveUp(3)
	o.RequireRefused(1, first, "folder")
	o.GiveUp(1)
	o.Dirs[4] = first
	o.StartNode(4, "-rejoin")
	o.Survey()
	o.RequireValue("x", "old")
	require.ErrorIs(o.T, o.Replay(before), client.ErrExpired)
	o.Put("confirmed")

	o.Kill(2)
	o.RequireRefused(2, second, "folder")
	o.GiveUp(2)
	o.Dirs[5] = second
	o.StartNode(5, "-rejoin")
	o.Survey()
	o.RequireValue("x", "confirmed")
}

func oldFolderAfterAReset(o *harness.Owners) {
	first, _, before := passOn(o)
	o.Kill(3)
	o.Restore(o.Backups[1], 1, 2)
	o.StartNode(1)
	o.StartNode(2)
	o.Survey()
	o.Quarry("reset-range", "--all", "--yes")
	o.RequireOld(1, first)
	o.RequireValue("x", "")
	require.ErrorIs(o.T, o.Replay(before), client.ErrExpired)
}

func resetAfterAGiveUp(o *harness.Owners) {
	surround(o, 2)
	o.Kill(2)
	o.GiveUp(2)
	before := o.Put("kept")
	o.Kill(1)
	o.Quarry("reset-range", "--all", "--yes")
	o.StartNode(1)
	o.Survey()
	o.RequireValue("x", "kept")
	require.NoError(o.T, o.Replay(before))
}

func removedStoreReturns(o *harness.Owners, named bool) {
	o.Split("x", "m")
	o.Move("x", 2)
	o.BackUp()
	o.Kill(2)
	o.GiveUp(2)
	o.Survey()
	o.Put("new")
	if named {
		o.Restore(o.Backups[1], 1, 2, 3)
		o.StartNode(2)
		o.RequireUnserved(2, "x")
	} else {
		o.Restore(o.Backups[1], 1, 3)
	}
	o.StartNode(1)
	o.StartNode(3)
	o.Quarry("survey", fmt.Sprint("--give-up-keys=", !named))
	if !named {
		o.RequireRefused(2, o.Dirs[2], "store 2")
	}
	o.RequireValue("x", "new")
}

func manyRefusedRegions(o *harness.Owners) {
	o.Split("x", "w", "y")
	o.Move("x", 3)
	var cuts []string
	for i := range 1100 {
		cuts = append(cuts, fmt.Sprintf("b%05d", i))
	}
	for part := range slices.Chunk(cuts, 550) {
		o.Split(part[0], part...)
	}
	o.Split("y", "z")
	claim := func() {
		for i, keys := range []region.Range{{End: []byte("w")}, {Start: []byte("y")}} {
			o.Now.Load().Claim(region.Region{ID: 1<<20 + uint64(i), Range: keys, Epoch: region.Epoch{Version: 99}, Leader: 2, Term: 1, Peers: []uint64{2}})
		}
	}
	claim()
	o.Kill(1)
	o.Quarry("reset-range", "--all", "--yes")
	claim()
	o.StartNode(1)
	o.Put("mine")
	o.Kill(3)
	o.StartNode(3)
	o.RequireValue("x", "mine")
}

func statusAfterAWrongReport(o *harness.Owners) {
	refusing := func() bool { return strings.Contains(o.Quarry("status"), "keeps refusing") }
	for i, cut := range []string{"c", "f", "m", "p"} {
		o.Split("x", cut)
		require.False(o.T, refusing())
		o.Move("x", uint64(2+i%2))
		require.False(o.T, refusing())
	}
	o.Now.Load().Claim(region.Region{ID: 1 << 20, Epoch: region.Epoch{Version: 99}, Leader: 2, Term: 1, Peers: []uint64{2}})
	o.Await("the status to name the stores and the remedy", func() bool {
		status := o.Quarry("status")
		return strings.Contains(status, "their keys: "+health.StoreList([]uint64{1, 2, 3})) && strings.Contains(status, "`quarry reset-range --all")
	})
	o.Quarry("reset-range", "--all", "--yes")
	o.Await("the status to be healthy", func() bool { return strings.Contains(o.Quarry("status"), "Healthy.") })
	o.RequireValue("x", "old")
}

func resetDuringAMove(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeParcel)
	o.Kill(3)
	o.GiveUp(3)
	o.Quarry("reset-range", "--all", "--yes")
	// The keys are on their way, so a survey does not take them for lost.
	o.Survey()
	reconnect(o, 2)
	o.RequireValue("x", "old")
}

func restoreDuringAMove(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeParcel)
	upset(o, "restore")
	o.RequireValue("x", "old")
	o.Await("the giver to be dropped", func() bool {
		r := o.RegionOf("x")
		_, _ = o.Client().AddOrder(o.T.Context(), client.Order{Region: r, Steps: client.MoveSteps(&r, []uint64{2}, 2)})
		return len(r.Peers) == 1
	})
	o.Move("x", 1)
	o.RequireValue("x", "old")
}

func emptyTakerIsLost(o *harness.Owners) {
	before := o.Put("kept")
	o.BeginMove("x", 2, harness.TakerBeforeParcel)
	// The second report from now was made after its last save.
	for range 2 {
		heard := o.Store(2).Heard
		o.Await("the taker to report", func() bool { return o.Store(2).Heard.After(heard) })
	}
	o.Kill(2)
	o.Await("the taker to be given up, which a reset hastens", func() bool {
		_ = o.Client().DrainStore(o.T.Context(), 2)
		_, _, _ = o.Client().ResetRange(o.T.Context(), region.Range{})
		return o.Client().GiveUpStore(o.T.Context(), 2) == nil
	})
	o.Quarry("survey")
	o.RequireValue("x", "kept")
	o.Put("after")
	require.NoError(o.T, o.Replay(before))
}

func takerIsLost(o *harness.Owners) {
	o.Split("x", "m")
	o.Move("a", 2)
	o.BeginMove("x", 2, harness.TakerBeforeParcel)
	o.Kill(2)
	o.GiveUp(2)
	o.RequireUnserved(1, "x")
	o.Survey()
	o.RequireValue("x", "old")
}

// lateRegionAndPausedStore gives up a store whose region is still on the wire. The store that is granted its keys sleeps through a restore.
func lateRegionAndPausedStore(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeParcel)
	o.Kill(1)
	o.GiveUp(1)
	reconnect(o, 2)
	arrives := func() bool {
		status, _ := o.Request(http.DefaultClient, http.MethodPost, 2, "/stores/2", *o.Parcel.Load())
		return status == http.StatusOK
	}
	o.Survey()
	o.Put("granted")
	require.False(o.T, arrives())
	owner := o.RegionOf("x").Leader
	other, sleeper := 5-owner, o.Nodes[owner]
	sleeper.Pause()
	delete(o.Nodes, owner)

	o.Restore(o.Backups[0], 2, 3)
	o.StartNode(other)
	ctx, cancel := context.WithTimeout(o.T.Context(), 3*harness.TimeToErr)
	defer cancel()
	require.NotZero(o.T, cli.Run(ctx, o.Now.Load().Aimed("survey", "--give-up-keys"), io.Discard, io.Discard), "silence is no answer")
	require.False(o.T, arrives())
	o.RequireUnserved(other, "x")
	sleeper.Kill()
	o.StartNode(owner)
	o.Survey()
	require.False(o.T, arrives())
	o.RequireValue("x", "granted")
}

func toolRegisters(o *harness.Owners) {
	tool := o.Now.Load().NewClient(o.Now.Load().Endpoints()...)
	require.Error(o.T, tool.RegisterStore(o.T.Context(), client.Store{ID: 1, Address: o.Store(1).Address, Labels: map[string]string{"rack": "7"}}))
	require.NoError(o.T, harness.TakeTimestamp(o.T, tool))
	o.Put("after")
	o.RequireValue("x", "after")
}

func noWayBack(o *harness.Owners) {
	old := o.Now.Load()
	o.Kill(1, 2, 3)
	old.Replicas[0].Stop()
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	require.NoError(o.T, o.Client().NameStores(o.T.Context(), []uint64{1}, false))
	o.StartNode(1)
	o.Quarry("survey")
	o.Put("new")
	o.Kill(1)
	require.NoError(o.T, old.Replicas[0].Start())
	o.Now.Store(old)
	o.RequireRefused(1, o.Dirs[1], "cluster")
}

func noBackup(o *harness.Owners) {
	o.Split("x", "m")
	o.Move("x", 2)
	o.Kill(1, 2, 3)
	o.Now.Store(harness.StartCluster(o.T, localcluster.Config{Replicas: 1, Unpinned: true}))
	o.RequireRefused(1, o.Dirs[1], "cluster")
	for _, id := range []uint64{4, 5} {
		o.Dirs[id] = o.Dirs[id-3]
		o.StartNode(id, "-rejoin", "-first")
	}
	o.Survey()
	o.RequireValue("x", "old")
	o.RequireValue(o.Keys[0].Name, o.Keys[0].Confirmed)
}

// The folders are from the program of 94ca7c1, and have the value k00 at the key k00, and so on. Store 1 had sent the keys
// from k10 to store 2, which never got them, and those from k20 to store 3, whose receipt was lost. That then wrote k20 again.
func TestExampleNodesOpenFoldersOfAnEarlierReleaseInTheMiddleOfMoves(t *testing.T) {
	t.Parallel()
	o := harness.PlaceOwners(t, harness.BuildExample(t, "node"), 0, localcluster.Config{Replicas: 1, Unpinned: true})
	for id := uint64(1); id <= 3; id++ {
		o.Dirs[id] = t.TempDir()
		require.NoError(t, os.CopyFS(o.Dirs[id], os.DirFS(fmt.Sprint("../testdata/nodes/94ca7c1/", id))))
		o.StartNode(id)
	}
	o.RequireUnserved(1, "k00")
	harness.Fails(t, "from its copy", o.Now.Load().Aimed("survey")...)
	o.Pick(3)
	for key, value := range map[string]string{"k00": "k00", "k10": "k10", "k20": "again", "k21": "k21", "k30": "k30"} {
		o.RequireValue(key, value)
	}
}

func folderOlderThanTheBackup(o *harness.Owners) {
	o.Dirs[4] = o.CopyFolder(1)
	o.Put("new")
	o.BackUp()
	o.Restore(o.Backups[1], 1, 2, 4)
	o.RequireRefused(1, o.Dirs[4], "has been at")
	o.GiveUp(1)
	o.StartNode(2)
	o.StartNode(4, "-rejoin")
	o.Kill(4)
	o.StartNode(4)
	harness.Fails(o.T, "from its copy", o.Now.Load().Aimed("survey")...)
	o.Survey()
	o.RequireValue("x", "old")
}

// oldReceipt has x leave store 1, which gets no receipt, and go on from 2 to 3, which is lost.
func oldReceipt(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeReceipt)
	o.Kill(1)
	reconnect(o, 2)
	o.Await("x to move on", func() bool {
		r := o.RegionOf("x")
		_, _ = o.Client().AddOrder(o.T.Context(), client.Order{Region: r, Steps: client.MoveSteps(&r, []uint64{3}, 3)})
		return len(r.Peers) == 1 && r.Leader == 3
	})
	o.Restore(o.Backups[0], 1, 2)
	o.StartNode(1)
	o.StartNode(2)
	o.Survey()
	o.Await("x to be served", func() bool {
		if _, status, _ := harness.Run(o.T, o.Now.Load().Aimed("status")...); strings.Contains(status, "`quarry survey") {
			o.Survey()
		}
		_, answered := o.Get(1, "x")
		return answered
	})
	o.RequireValue("x", "old")
}
