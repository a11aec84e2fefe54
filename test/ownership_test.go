package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// Each case once lost a write, gave an old value or hid a loss from feeds. Example nodes 1 to 3 run, and the first has every key.
func TestOwnership(t *testing.T) {
	t.Parallel()
	binary := buildExample(t, "node")
	for name, story := range map[string]func(*owners){
		"TX7, a store's own old folder hides no loss":          (*owners).ownOldFolder,
		"TX3, a second old folder hides no write":              (*owners).twoOldFolders,
		"UA1, nor does it long after a restore":                (*owners).oldFoldersLongAfterARestore,
		"UG1, a late old folder hides no loss":                 (*owners).oldFolderAfterAReset,
		"UG4, a give-up and a reset expire no other feed":      (*owners).resetAfterAGiveUp,
		"PL19, a store whose removal is lost serves nothing":   func(o *owners) { o.removedStoreReturns(false) },
		"PL19, nor does it if the operator names it":           func(o *owners) { o.removedStoreReturns(true) },
		"TO1, many refused regions hold up no other store":     (*owners).manyRefusedRegions,
		"UF4, a move outlasts a give-up and a reset":           (*owners).resetDuringAMove,
		"UJ3, a move outlasts a restore":                       (*owners).restoreDuringAMove,
		"TF5, a region that left for a lost store comes back":  (*owners).takerIsLost,
		"PL14, a taker that held nothing costs no feed":        (*owners).emptyTakerIsLost,
		"UM1, a late region and a paused store lose no write":  (*owners).lateRegionAndPausedStore,
		"KB10, a tool that registers a store fences nobody":    (*owners).toolRegisters,
		"folders outlive a cluster that has no backup":         (*owners).noBackup,
		"a store that has answered never returns to its first": (*owners).noWayBack,
		"a folder older than the backup is only a spare":       (*owners).folderOlderThanTheBackup,
		"keys whose receipt is old are not lost unnoticed":     (*owners).oldReceipt,
		"the status leads out of a wrong report":               (*owners).statusAfterAWrongReport,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, binary, 0)
			o.put("old")
			story(o)
		})
	}
}

// put writes x through any node, and returns a timestamp from just before the write.
func (o *owners) put(value string) region.Timestamp {
	o.t.Helper()
	var commit uint64
	o.await("a write of x", func() bool {
		_, answer := o.request(http.DefaultClient, http.MethodPut, o.running()[0], "/keys/x", value)
		commit, _ = strconv.ParseUint(strings.TrimSpace(answer), 10, 64)
		return commit != 0
	})
	return region.Timestamp(commit - 1)
}

func (o *owners) get(node uint64, key string) (value string, answered bool) {
	status, value := o.request(http.DefaultClient, http.MethodGet, node, "/keys/"+key, "")
	if status != http.StatusOK {
		return "", status == http.StatusNotFound
	}
	return value, true
}

// requireValue requires that the first answer of each running node is the one wanted.
func (o *owners) requireValue(key, want string) {
	o.t.Helper()
	for _, id := range o.running() {
		o.await("a read of "+key, func() bool {
			value, answered := o.get(id, key)
			require.True(o.t, !answered || value == want, "node %d reads %s as %q, not %q", id, key, value, want)
			return answered
		})
	}
}

func (o *owners) requireUnserved(node uint64, key string) {
	o.t.Helper()
	require.Never(o.t, func() bool { _, answered := o.get(node, key); return answered }, timeToErr, 20*time.Millisecond)
}

func (o *owners) quarry(args ...string) string { return o.now.Load().quarry(args...) }

func (o *owners) regionOf(key string) (r region.Region) {
	o.await("the map to have "+key, func() bool {
		span, err := o.client().Locate(o.t.Context(), []byte(key))
		r = span.Region
		return err == nil && !span.IsGap() && !span.Unconfirmed()
	})
	return r
}

func (o *owners) split(key string, cuts ...string) {
	o.quarry(append([]string{"order", "split", fmt.Sprint(o.regionOf(key).ID)}, cuts...)...)
}

func (o *owners) move(key string, to uint64, flags ...string) {
	r := o.regionOf(key)
	o.quarry(append([]string{"order", "move", fmt.Sprint(r.ID), fmt.Sprint(r.Leader), fmt.Sprint(to)}, flags...)...)
}

// beginMove takes a key's region as far as a step, and holds it there until the taker restarts or is reconnected.
func (o *owners) beginMove(key string, to uint64, step moveStep) {
	reached := o.intercept(to, step)
	o.move(key, to, "--no-wait")
	select {
	case <-reached:
	case <-time.After(patience):
		o.t.Fatal("the region was never sent")
	}
}

func (o *owners) kill(ids ...uint64) {
	for _, id := range ids {
		o.nodes[id].Kill()
		delete(o.nodes, id)
	}
}

func (o *owners) copyFolder(id uint64) (dir string) {
	o.kill(id)
	dir = o.t.TempDir()
	require.NoError(o.t, os.CopyFS(dir, os.DirFS(o.dirs[id])))
	o.startNode(id)
	return dir
}

// requireRefused starts a node on a folder, at the addresses of its ID.
func (o *owners) requireRefused(id uint64, dir, cause string, flags ...string) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	said, err := exec.CommandContext(ctx, o.binary, o.nodeFlags(id, dir, flags)...).CombinedOutput()
	require.Error(o.t, err)
	require.Contains(o.t, string(said), cause)
}

// requireOld tries an old folder in place of a node's own, which then goes on.
func (o *owners) requireOld(id uint64, dir string) {
	o.t.Helper()
	o.kill(id)
	o.requireRefused(id, dir, "folder")
	o.startNode(id)
}

// replay returns the error of a feed of x from a timestamp until now.
func (o *owners) replay(after region.Timestamp) error {
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	_, now := o.now.Load().issue()
	feed, err := o.client().Subscribe(ctx, client.SubscribeOptions{After: after, Range: region.Range{Start: []byte("x"), End: []byte("x\x00")}})
	if err != nil {
		return err
	}
	defer feed.Close()
	_, err = readThrough(feed, now)
	return err
}

func (o *owners) ownOldFolder() {
	first, second := o.copyFolder(1), o.copyFolder(2)
	o.move("x", 2)
	before := o.put("new")
	o.kill(1, 2)
	o.quarry("reset-range", "--all", "--yes")
	o.requireRefused(2, second, "folder")
	o.requireRefused(2, o.t.TempDir(), "folder")
	o.requireRefused(1, first, "folder")
	o.requireRefused(4, first, "that of store 1")
	o.requireRefused(4, first, "has not been given up", "-rejoin")
	o.giveUp(1)
	o.giveUp(2)
	o.dirs[4] = first
	o.startNode(4, "-rejoin")
	o.requireUnserved(4, "x")
	fails(o.t, "--give-up-keys", o.now.Load().aimed("survey")...)
	o.survey()
	o.requireValue("x", "old")
	o.move("x", 3)
	require.ErrorIs(o.t, o.replay(before), client.ErrExpired)
}

// passOn takes x from store 1 by 2 to 3, where it is written. It returns folders of the first two that had it.
func (o *owners) passOn() (first, second string, before region.Timestamp) {
	first = o.copyFolder(1)
	o.move("x", 2)
	second = o.copyFolder(2)
	o.backUp()
	o.move("x", 3)
	return first, second, o.put("lost")
}

func (o *owners) twoOldFolders() {
	first, second, before := o.passOn()
	o.kill(3)
	o.dirs[1] = first
	o.restore(o.backups[0], 1, 2)
	require.NoError(o.t, o.client().Name(o.t.Context(), client.Naming{Stores: []uint64{1, 2}, OthersGone: true, AcceptOldFolders: true}))
	o.startNode(1)
	o.requireUnserved(1, "x")
	o.startNode(2)
	o.survey()
	o.requireValue("x", "old")
	require.ErrorIs(o.t, o.replay(before), client.ErrExpired)
	o.put("confirmed")
	o.requireOld(2, second)
	o.requireValue("x", "confirmed")
}

// surround gives a store regions with long keys on both sides of x.
func (o *owners) surround(store uint64) {
	o.split("x", "w", "y")
	for _, side := range []string{"a", "z"} {
		o.move(side, store)
		var cuts []string
		for c := 'b'; c < 'h'; c++ {
			cuts = append(cuts, fmt.Sprintf("%s%c%s", side, c, strings.Repeat("k", 900)))
		}
		o.split(side, cuts...)
	}
}

func (o *owners) oldFoldersLongAfterARestore() {
	o.upset("restore")
	o.surround(3)
	first, second, before := o.passOn()
	o.kill(1, 3)
	o.quarry("reset-range", "--all", "--yes")
	o.giveUp(3)
	o.requireRefused(1, first, "folder")
	o.giveUp(1)
	o.dirs[4] = first
	o.startNode(4, "-rejoin")
	o.survey()
	o.requireValue("x", "old")
	require.ErrorIs(o.t, o.replay(before), client.ErrExpired)
	o.put("confirmed")

	o.kill(2)
	o.requireRefused(2, second, "folder")
	o.giveUp(2)
	o.dirs[5] = second
	o.startNode(5, "-rejoin")
	o.survey()
	o.requireValue("x", "confirmed")
}

func (o *owners) oldFolderAfterAReset() {
	first, _, before := o.passOn()
	o.kill(3)
	o.restore(o.backups[1], 1, 2)
	o.startNode(1)
	o.startNode(2)
	o.survey()
	o.quarry("reset-range", "--all", "--yes")
	o.requireOld(1, first)
	o.requireValue("x", "")
	require.ErrorIs(o.t, o.replay(before), client.ErrExpired)
}

func (o *owners) resetAfterAGiveUp() {
	o.surround(2)
	o.kill(2)
	o.giveUp(2)
	before := o.put("kept")
	o.kill(1)
	o.quarry("reset-range", "--all", "--yes")
	o.startNode(1)
	o.survey()
	o.requireValue("x", "kept")
	require.NoError(o.t, o.replay(before))
}

func (o *owners) removedStoreReturns(named bool) {
	o.split("x", "m")
	o.move("x", 2)
	o.backUp()
	o.kill(2)
	o.giveUp(2)
	o.survey()
	o.put("new")
	if named {
		o.restore(o.backups[1], 1, 2, 3)
		o.startNode(2)
		o.requireUnserved(2, "x")
	} else {
		o.restore(o.backups[1], 1, 3)
	}
	o.startNode(1)
	o.startNode(3)
	o.quarry("survey", fmt.Sprint("--give-up-keys=", !named))
	if !named {
		o.requireRefused(2, o.dirs[2], "store 2")
	}
	o.requireValue("x", "new")
}

func (o *owners) manyRefusedRegions() {
	o.split("x", "w", "y")
	o.move("x", 3)
	var cuts []string
	for i := range 1100 {
		cuts = append(cuts, fmt.Sprintf("b%05d", i))
	}
	for part := range slices.Chunk(cuts, 550) {
		o.split(part[0], part...)
	}
	o.split("y", "z")
	claim := func() {
		for i, keys := range []region.Range{{End: []byte("w")}, {Start: []byte("y")}} {
			o.now.Load().claim(region.Region{ID: 1<<20 + uint64(i), Range: keys, Epoch: region.Epoch{Version: 99}, Leader: 2, Term: 1, Peers: []uint64{2}})
		}
	}
	claim()
	o.kill(1)
	o.quarry("reset-range", "--all", "--yes")
	claim()
	o.startNode(1)
	o.put("mine")
	o.kill(3)
	o.startNode(3)
	o.requireValue("x", "mine")
}

func (o *owners) statusAfterAWrongReport() {
	refusing := func() bool { return strings.Contains(o.quarry("status"), "keeps refusing") }
	for i, cut := range []string{"c", "f", "m", "p"} {
		o.split("x", cut)
		require.False(o.t, refusing())
		o.move("x", uint64(2+i%2))
		require.False(o.t, refusing())
	}
	o.now.Load().claim(region.Region{ID: 1 << 20, Epoch: region.Epoch{Version: 99}, Leader: 2, Term: 1, Peers: []uint64{2}})
	o.await("the status to name the stores and the remedy", func() bool {
		status := o.quarry("status")
		return strings.Contains(status, "their keys: "+health.StoreList([]uint64{1, 2, 3})) && strings.Contains(status, "`quarry reset-range --all")
	})
	o.quarry("reset-range", "--all", "--yes")
	o.await("the status to be healthy", func() bool { return strings.Contains(o.quarry("status"), "Healthy.") })
	o.requireValue("x", "old")
}

func (o *owners) resetDuringAMove() {
	o.beginMove("x", 2, takerBeforeParcel)
	o.kill(3)
	o.giveUp(3)
	o.quarry("reset-range", "--all", "--yes")
	// The keys are on their way, so a survey does not take them for lost.
	o.survey()
	o.reconnect(2)
	o.requireValue("x", "old")
}

func (o *owners) restoreDuringAMove() {
	o.beginMove("x", 2, takerBeforeParcel)
	o.upset("restore")
	o.requireValue("x", "old")
	o.await("the giver to be dropped", func() bool {
		r := o.regionOf("x")
		_, _ = o.client().AddOrder(o.t.Context(), client.Order{Region: r, Steps: client.MoveSteps(&r, []uint64{2}, 2)})
		return len(r.Peers) == 1
	})
	o.move("x", 1)
	o.requireValue("x", "old")
}

func (o *owners) emptyTakerIsLost() {
	before := o.put("kept")
	o.beginMove("x", 2, takerBeforeParcel)
	// The second report from now was made after its last save.
	for range 2 {
		heard := o.store(2).Heard
		o.await("the taker to report", func() bool { return o.store(2).Heard.After(heard) })
	}
	o.kill(2)
	o.await("the taker to be given up, which a reset hastens", func() bool {
		_ = o.client().DrainStore(o.t.Context(), 2)
		_, _, _ = o.client().ResetRange(o.t.Context(), region.Range{})
		return o.client().GiveUpStore(o.t.Context(), 2) == nil
	})
	o.quarry("survey")
	o.requireValue("x", "kept")
	o.put("after")
	require.NoError(o.t, o.replay(before))
}

func (o *owners) takerIsLost() {
	o.split("x", "m")
	o.move("a", 2)
	o.beginMove("x", 2, takerBeforeParcel)
	o.kill(2)
	o.giveUp(2)
	o.requireUnserved(1, "x")
	o.survey()
	o.requireValue("x", "old")
}

// lateRegionAndPausedStore gives up a store whose region is still on the wire. The store that is granted its keys sleeps through a restore.
func (o *owners) lateRegionAndPausedStore() {
	o.beginMove("x", 2, takerBeforeParcel)
	o.kill(1)
	o.giveUp(1)
	o.reconnect(2)
	arrives := func() bool {
		status, _ := o.request(http.DefaultClient, http.MethodPost, 2, "/stores/2", *o.parcel.Load())
		return status == http.StatusOK
	}
	o.survey()
	o.put("granted")
	require.False(o.t, arrives())
	owner := o.regionOf("x").Leader
	other, sleeper := 5-owner, o.nodes[owner]
	sleeper.Pause()
	delete(o.nodes, owner)

	o.restore(o.backups[0], 2, 3)
	o.startNode(other)
	ctx, cancel := context.WithTimeout(o.t.Context(), 3*timeToErr)
	defer cancel()
	require.NotZero(o.t, cli.Run(ctx, o.now.Load().aimed("survey", "--give-up-keys"), io.Discard, io.Discard), "silence is no answer")
	require.False(o.t, arrives())
	o.requireUnserved(other, "x")
	sleeper.Kill()
	o.startNode(owner)
	o.survey()
	require.False(o.t, arrives())
	o.requireValue("x", "granted")
}

func (o *owners) toolRegisters() {
	tool := o.now.Load().newClient(o.now.Load().Endpoints()...)
	require.Error(o.t, tool.RegisterStore(o.t.Context(), client.Store{ID: 1, Address: o.store(1).Address, Labels: map[string]string{"rack": "7"}}))
	require.NoError(o.t, takeTimestamp(o.t, tool))
	o.put("after")
	o.requireValue("x", "after")
}

func (o *owners) noWayBack() {
	old := o.now.Load()
	o.kill(1, 2, 3)
	o.now.Store(restored(o.t, o.backups[0]))
	require.NoError(o.t, o.client().NameStores(o.t.Context(), []uint64{1}, false))
	o.startNode(1)
	o.quarry("survey")
	o.put("new")
	o.kill(1)
	o.now.Store(old)
	o.requireRefused(1, o.dirs[1], "cluster")
}

func (o *owners) noBackup() {
	o.split("x", "m")
	o.move("x", 2)
	o.kill(1, 2, 3)
	o.now.Store(startCluster(o.t, localcluster.Config{Replicas: 1, Unpinned: true}))
	o.requireRefused(1, o.dirs[1], "cluster")
	for _, id := range []uint64{4, 5} {
		o.dirs[id] = o.dirs[id-3]
		o.startNode(id, "-rejoin", "-first")
	}
	o.survey()
	o.requireValue("x", "old")
	o.requireValue(o.keys[0].name, o.keys[0].confirmed)
}

// The folders are from the program of 94ca7c1, and have the value k00 at the key k00, and so on. Store 1 had sent the keys
// from k10 to store 2, which never got them, and those from k20 to store 3, whose receipt was lost. That then wrote k20 again.
func TestExampleNodesOpenFoldersOfAnEarlierReleaseInTheMiddleOfMoves(t *testing.T) {
	t.Parallel()
	o := placeOwners(t, buildExample(t, "node"), 0, localcluster.Config{Replicas: 1, Unpinned: true})
	for id := uint64(1); id <= 3; id++ {
		o.dirs[id] = t.TempDir()
		require.NoError(t, os.CopyFS(o.dirs[id], os.DirFS(fmt.Sprint("testdata/nodes/94ca7c1/", id))))
		o.startNode(id)
	}
	o.requireValue("k00", "k00")
	o.quarry("survey")
	for key, value := range map[string]string{"k00": "k00", "k10": "k10", "k20": "again", "k21": "k21", "k30": "k30"} {
		o.requireValue(key, value)
	}
}

func (o *owners) folderOlderThanTheBackup() {
	o.dirs[4] = o.copyFolder(1)
	o.put("new")
	o.backUp()
	o.restore(o.backups[1], 1, 2, 4)
	o.requireRefused(1, o.dirs[4], "has been at")
	o.giveUp(1)
	o.startNode(2)
	o.startNode(4, "-rejoin")
	o.kill(4)
	o.startNode(4)
	fails(o.t, "from its copy", o.now.Load().aimed("survey")...)
	o.survey()
	o.requireValue("x", "old")
}

// oldReceipt has x leave store 1, which gets no receipt, and go on from 2 to 3, which is lost.
func (o *owners) oldReceipt() {
	o.beginMove("x", 2, takerBeforeReceipt)
	o.kill(1)
	o.reconnect(2)
	o.await("x to move on", func() bool {
		r := o.regionOf("x")
		_, _ = o.client().AddOrder(o.t.Context(), client.Order{Region: r, Steps: client.MoveSteps(&r, []uint64{3}, 3)})
		return len(r.Peers) == 1 && r.Leader == 3
	})
	o.restore(o.backups[0], 1, 2)
	o.startNode(1)
	o.startNode(2)
	o.survey()
	o.await("x to be served", func() bool {
		if _, status, _ := run(o.t, o.now.Load().aimed("status")...); strings.Contains(status, "`quarry survey") {
			o.survey()
		}
		_, answered := o.get(1, "x")
		return answered
	})
	o.requireValue("x", "old")
}
