package ownership

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/test/harness"
)

// stories runs each on stores 1 to 3 of an example. The first has every key, and is the only one in the first backup.
func stories(t *testing.T, example string, all map[string]func(*harness.Owners)) {
	binary := harness.BuildExample(t, example)
	for name, story := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := harness.StartOwners(t, binary, 0)
			o.Put("old")
			story(o)
		})
	}
}

func TestARestoreLearnsFromStoresWithClaims(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"the advised survey waits for a successor":        advisedSurveyWaits,
		"so does a list from before any has come":         namedTooEarly,
		"a store that was given up is no owner":           givenUpStoreStandsIn,
		"a store that is not listed does not rejoin":      unlistedStoreRejoins,
		"another cluster's folder stays out":              strangerStaysOut,
		"feeds that restore was told to keep go on":       keptByRestore,
		"a copy from before the last start stays out":     copyNewerThanTheBackup,
		"no key is made anew while the old cluster runs":  oldClusterRunsOn,
		"IDs that no store used are not handed out again": raisedIDs,
		"a new store opens it if no other is left":        noFolderIsLeft,
		"an old folder needs consent":                     oldFolderIsAccepted,
	})
}

func TestARestoreLearnsFromReplicatedStores(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*harness.Owners){
		"the advised survey waits for a successor": advisedSurveyWaits,
		"a store that was given up stays out":      givenUpStoreStaysOut,
		"a late store keeps its keys and its ID":   lateStoreKeepsItsKeys,
		"a majority serves without a newer peer":   newerPeerIsDown,
		"another cluster's folder stays out":       strangerStaysOut,
		"a new store opens it if no other is left": noFolderIsLeft,
		"a new store gets copies":                  newStoreGetsCopies,
		"one old peer of three loses no write":     oldPeerVotes,
	})
}

// abandon kills a store and gives it up. Resets save the wait until it counts as down.
func abandon(o *harness.Owners, id uint64) {
	o.Kill(id)
	o.Await("the store to be given up", func() bool {
		_ = o.Client().DrainStore(o.T.Context(), id)
		_, _, _ = o.Client().ResetRange(o.T.Context(), region.Range{})
		return o.Client().GiveUpStore(o.T.Context(), id) == nil
	})
}

// place gives x's region these peers, led by the first.
func place(o *harness.Owners, peers ...uint64) { placeKey(o, "x", peers...) }

func placeKey(o *harness.Owners, key string, peers ...uint64) {
	o.Await(key+" to be placed", func() bool {
		r := o.RegionOf(key)
		steps := client.MoveSteps(&r, peers, peers[0])
		if len(steps) > 0 {
			_, _ = o.Client().AddOrder(o.T.Context(), client.Order{Region: r, Steps: steps})
		}
		return len(steps) == 0 && len(r.Lagging()) == 0
	})
}

// replaceSecond has store 2 hold x in the second backup. It is then given up, and x is made anew and written on store 4.
func replaceSecond(o *harness.Owners) {
	place(o, 2)
	o.BackUp()
	o.Quarry("store", "drain", "1")
	o.Await("store 1 to hold nothing", func() bool { return o.Client().RemoveStore(o.T.Context(), 1) == nil })
	o.AwaitExit(1)
	abandon(o, 2)
	o.StartNode(4)
	o.Survey()
	place(o, 4)
	o.Put("new")
}

func advisedSurveyWaits(o *harness.Owners) {
	replaceSecond(o)
	o.Refound(o.Backups[1])
	o.StartNode(2)
	o.StartNode(3)
	code, printed := o.Follow(o.Quarry("status"), "--wait=1s")
	require.NotZero(o.T, code)
	require.Contains(o.T, printed, "until these stores have registered: 4.")
	o.Kill(2)
	o.StartNode(4)
	o.Quarry("survey")
	o.RequireValue("x", "new")
}

func namedTooEarly(o *harness.Owners) {
	place(o, 2)
	o.BackUp()
	o.Restore(o.Backups[1], 1, 3)
	o.StartNode(1)
	o.StartNode(3)
	o.Survey()
	o.StartNode(4)
	place(o, 4)
	o.Put("new")

	o.Refound(o.Backups[1])
	o.Try("survey", "--stores=1-3", "--keep-feeds", "--wait=1s")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	code, printed := o.Try("survey", "--give-up-keys")
	require.NotZero(o.T, code, printed)
	require.Contains(o.T, printed, "`quarry survey --stores 1,3-4 --keep-feeds`")
	_, err := o.Client().Survey(o.T.Context(), client.SurveyConfig{GiveUpKeys: true})
	require.ErrorContains(o.T, err, "store 4 has not been named")
	o.StartNode(4)
	o.Kill(2)
	code, printed = o.Follow(printed)
	require.Zero(o.T, code, printed)
	o.RequireValue("x", "new")
}

func givenUpStoreStandsIn(o *harness.Owners) {
	replaceSecond(o)
	o.Refound(o.Backups[1])
	o.StartNode(2)
	o.StartNode(3)
	o.Now.Load().Refuses("would go to store 2, from its copy, which may be old", "survey", "--stores=2-3", "--yes", "--keep-feeds")
}

func givenUpStoreStaysOut(o *harness.Owners) {
	replaceSecond(o)
	o.Refound(o.Backups[1], harness.Vouched())
	o.StartNode(2)
	o.RequireUnserved(2, "x")
	o.StartNode(3)
	o.StartNode(4)
	o.Quarry("survey", "--stores=2-4")
	o.AwaitExit(2)
	o.RequireRefused(2, o.Dirs[2], "store 2 has been removed")
	o.RequireValue("x", "new")
}

func unlistedStoreRejoins(o *harness.Owners) {
	place(o, 2)
	o.Refound(o.Backups[0])
	o.RequireRefused(9, o.Dirs[2], "has not been given up", "-rejoin")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey", "--stores=1-3")
	o.RequireValue("x", "old")
}

func strangerStaysOut(o *harness.Owners) {
	other := harness.StartOwners(o.T, o.Binary, 0)
	other.StartNode(4)
	other.Kill(other.Running()...)
	o.Restore(o.Backups[0], 1, 2, 3)
	o.RequireRefused(2, other.Dirs[2], "belongs to another cluster")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey")
	o.RequireRefused(4, other.Dirs[4], "belongs to another cluster")
	o.RequireValue("x", "old")
}

func oldFolderIsAccepted(o *harness.Owners) {
	old := o.CopyFolder(1)
	before := o.Put("new")
	o.BackUp()
	o.Restore(o.Backups[1], 1, 2, 3)
	o.Dirs[1] = old
	o.RequireRefused(1, old, "--accept-old-folders")
	o.Try("survey", "--stores=1-3", "--accept-old-folders", "--wait=1s")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey")
	o.RequireValue("x", "old")
	require.ErrorIs(o.T, o.Replay(before), client.ErrExpired)
}

func copyNewerThanTheBackup(o *harness.Owners) {
	old := o.CopyFolder(1)
	o.Put("new")
	o.Restore(o.Backups[0], 1, 2, 3)
	o.StartNode(2)
	o.StartNode(3)
	o.RequireRefused(1, old, "start it on its newest folder")
	o.StartNode(1)
	o.Quarry("survey")
	o.RequireValue("x", "new")
}

func oldClusterRunsOn(o *harness.Owners) {
	old := o.Now.Load()
	o.Kill(2, 3)
	delete(o.Nodes, 1)
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	o.StartNode(2)
	o.Now.Load().Refuses("still runs at "+old.Replicas[0].Addr, "survey", "--stores=2", "--give-up-keys")
	old.Replicas[0].Kill()
	o.Quarry("survey", "--stores=2", "--give-up-keys")
	o.RequireValue("x", "")
}

func raisedIDs(o *harness.Owners) {
	o.Quarry("raise-floors", fmt.Sprint("--id-floor=", counters.UsualIDFloor(time.Now().Add(30*time.Minute).UnixMilli())))
	used, _ := o.Now.Load().HandOut()
	// A store that starts reads the roll before it answers a survey.
	o.Kill(2)
	o.StartNode(2)
	o.Quarry("survey")
	roster := o.Running()
	o.Restore(o.Backups[0], roster...)
	// The backup is from before the jump, which the store shows and the operator has to accept again.
	refused := harness.StartProgram(o.T, append([]string{o.Binary}, o.NodeFlags(2, o.Dirs[2], nil)...)...)
	advice := regexp.MustCompile("`quarry (raise-floors --id-floor [0-9]+)").FindStringSubmatch(o.Now.Load().AwaitAdvice("raise-floors"))
	refused.Kill()
	o.Quarry(strings.Fields(advice[1])...)
	for _, id := range roster {
		o.StartNode(id)
	}
	o.Survey()
	next, _ := o.Now.Load().HandOut()
	require.Greater(o.T, next, used)
}

func noFolderIsLeft(o *harness.Owners) {
	o.Refound(o.Backups[0])
	o.RequireRefused(4, o.T.TempDir(), "the cluster has been restored")
	o.GiveUp(1)
	o.StartNode(4)
	o.Quarry("survey", "--stores=4", "--give-up-keys")
	o.RequireValue("x", "")
}

func keptByRestore(o *harness.Owners) {
	before := o.Put("new")
	o.Refound(o.Backups[0], harness.Vouched(), "--keep-feeds")
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey", "--stores=1-3")
	_, err := o.Now.Load().StartFeed()
	require.NoError(o.T, err)
	require.NoError(o.T, o.Replay(before))
}

func lateStoreKeepsItsKeys(o *harness.Owners) {
	place(o, 2)
	o.Restore(o.Backups[0], 1, 3)
	o.StartNode(1)
	o.StartNode(3)
	o.Now.Load().Refuses("nothing has changed", "survey", "--give-up-keys", "--wait=3s")
	o.RequireRefused(2, o.T.TempDir(), "store 2")
	o.StartNode(2)
	o.RequireValue("x", "old")
}

func newerPeerIsDown(o *harness.Owners) {
	o.StartNode(4)
	place(o, 2, 3, 4)
	o.Restore(o.Backups[0], 1, 2, 3)
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	require.Contains(o.T, o.Quarry("stores", "--json"), `"id":"4"`)
	require.Equal(o.T, []uint64{2, 3, 4}, slices.Sorted(slices.Values(o.RegionOf("x").Peers)))
	o.RequireValue("x", "old")
}

func newStoreGetsCopies(o *harness.Owners) {
	o.Restore(o.Backups[0], 1)
	o.StartNode(1)
	o.StartNode(4)
	place(o, 4)
	o.RequireValue("x", "old")
}

// oldPeerVotes deletes the others' rolls, which stands for a copy so recent that none shows it to be old.
func oldPeerVotes(o *harness.Owners) {
	place(o, 1, 2, 3)
	old := o.CopyFolder(2)
	o.Kill(3)
	o.Put("new")
	o.Refound(o.Backups[0])
	require.NoError(o.T, o.Client().Name(o.T.Context(), client.Naming{Stores: []uint64{1, 2, 3}}))
	for _, id := range []uint64{1, 3} {
		db, err := pebble.Open(o.Dirs[id], new(pebble.Options))
		require.NoError(o.T, err)
		require.NoError(o.T, errors.Join(db.Delete([]byte("r"), pebble.Sync), db.Close()))
	}
	o.Dirs[2] = old
	o.StartNode(1)
	o.Kill(1)
	o.StartNode(2)
	o.StartNode(3)
	for range 4 {
		o.RequireUnserved(2, "x")
		o.RequireUnserved(3, "x")
	}
	o.StartNode(1)
	o.RequireValue("x", "new")
}
