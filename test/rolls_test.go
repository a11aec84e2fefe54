package test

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
)

// stories runs each on stores 1 to 3 of an example. The first has every key, and is the only one in the first backup.
func stories(t *testing.T, example string, all map[string]func(*owners)) {
	binary := buildExample(t, example)
	for name, story := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, binary, 0)
			o.put("old")
			story(o)
		})
	}
}

func TestARestoreLearnsFromStoresWithClaims(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"the advised survey waits for a successor":        (*owners).advisedSurveyWaits,
		"so does a list from before any has come":         (*owners).namedTooEarly,
		"a store that was given up is no owner":           (*owners).givenUpStoreStandsIn,
		"a store that is not listed does not rejoin":      (*owners).unlistedStoreRejoins,
		"another cluster's folder stays out":              (*owners).strangerStaysOut,
		"feeds that restore was told to keep go on":       (*owners).keptByRestore,
		"a copy from before the last start stays out":     (*owners).copyNewerThanTheBackup,
		"no key is made anew while the old cluster runs":  (*owners).oldClusterRunsOn,
		"IDs that no store used are not handed out again": (*owners).raisedIDs,
		"a new store opens it if no other is left":        (*owners).noFolderIsLeft,
		"an old folder needs consent":                     (*owners).oldFolderIsAccepted,
	})
}

func TestARestoreLearnsFromReplicatedStores(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*owners){
		"the advised survey waits for a successor": (*owners).advisedSurveyWaits,
		"a store that was given up stays out":      (*owners).givenUpStoreStaysOut,
		"a late store keeps its keys and its ID":   (*owners).lateStoreKeepsItsKeys,
		"a majority serves without a newer peer":   (*owners).newerPeerIsDown,
		"another cluster's folder stays out":       (*owners).strangerStaysOut,
		"a new store opens it if no other is left": (*owners).noFolderIsLeft,
		"a new store gets copies":                  (*owners).newStoreGetsCopies,
		"one old peer of three loses no write":     (*owners).oldPeerVotes,
	})
}

// follow runs the first survey that a text suggests, as it is printed.
func (o *owners) follow(advice string, more ...string) (code int, printed string) {
	o.t.Helper()
	line := regexp.MustCompile("[`\"]quarry (survey[^`\"]*)").FindStringSubmatch(advice)
	require.NotNil(o.t, line, advice)
	return o.try(append(strings.Fields(strings.ReplaceAll(line[1], "'", "")), more...)...)
}

func (o *owners) try(args ...string) (code int, printed string) {
	code, stdout, stderr := settled(o.t, o.now.Load().aimed(args...)...)
	return code, stdout + stderr
}

// refound is restore, with no store named.
func (o *owners) refound(backup string, flags ...string) {
	o.kill(o.running()...)
	for _, p := range o.now.Load().Processes() {
		p.Kill()
	}
	o.now.Store(restored(o.t, backup, flags...))
}

// abandon kills a store and gives it up. Resets save the wait until it counts as down.
func (o *owners) abandon(id uint64) {
	o.kill(id)
	o.await("the store to be given up", func() bool {
		_ = o.client().DrainStore(o.t.Context(), id)
		_, _, _ = o.client().ResetRange(o.t.Context(), region.Range{})
		return o.client().GiveUpStore(o.t.Context(), id) == nil
	})
}

// place gives x's region these peers, led by the first.
func (o *owners) place(peers ...uint64) { o.placeKey("x", peers...) }

func (o *owners) placeKey(key string, peers ...uint64) {
	o.await(key+" to be placed", func() bool {
		r := o.regionOf(key)
		steps := client.MoveSteps(&r, peers, peers[0])
		if len(steps) > 0 {
			_, _ = o.client().AddOrder(o.t.Context(), client.Order{Region: r, Steps: steps})
		}
		return len(steps) == 0 && len(r.Lagging()) == 0
	})
}

// replaceSecond has store 2 hold x in the second backup. It is then given up, and x is made anew and written on store 4.
func (o *owners) replaceSecond() {
	o.place(2)
	o.backUp()
	o.quarry("store", "drain", "1")
	o.await("store 1 to hold nothing", func() bool { return o.client().RemoveStore(o.t.Context(), 1) == nil })
	o.kill(1)
	o.abandon(2)
	o.startNode(4)
	o.survey()
	o.place(4)
	o.put("new")
}

func (o *owners) advisedSurveyWaits() {
	o.replaceSecond()
	o.refound(o.backups[1])
	o.startNode(2)
	o.startNode(3)
	code, printed := o.follow(o.quarry("status"), "--wait=1s")
	require.NotZero(o.t, code)
	require.Contains(o.t, printed, "until these stores have registered: 4.")
	o.kill(2)
	o.startNode(4)
	o.quarry("survey")
	o.requireValue("x", "new")
}

func (o *owners) namedTooEarly() {
	o.place(2)
	o.backUp()
	o.restore(o.backups[1], 1, 3)
	o.startNode(1)
	o.startNode(3)
	o.survey()
	o.startNode(4)
	o.place(4)
	o.put("new")

	o.refound(o.backups[1])
	o.try("survey", "--stores=1-3", "--keep-feeds", "--wait=1s")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	code, printed := o.try("survey", "--give-up-keys")
	require.NotZero(o.t, code, printed)
	require.Contains(o.t, printed, "`quarry survey --stores 1,3-4 --keep-feeds`")
	_, err := o.client().Survey(o.t.Context(), client.SurveyConfig{GiveUpKeys: true})
	require.ErrorContains(o.t, err, "store 4 has not been named")
	o.startNode(4)
	o.kill(2)
	code, printed = o.follow(printed)
	require.Zero(o.t, code, printed)
	o.requireValue("x", "new")
}

func (o *owners) givenUpStoreStandsIn() {
	o.replaceSecond()
	o.refound(o.backups[1])
	o.startNode(2)
	o.startNode(3)
	o.now.Load().refuses("would go to store 2, from its copy, which may be old", "survey", "--stores=2-3", "--yes", "--keep-feeds")
}

func (o *owners) givenUpStoreStaysOut() {
	o.replaceSecond()
	o.refound(o.backups[1], vouched())
	o.startNode(2)
	o.requireUnserved(2, "x")
	o.startNode(3)
	o.startNode(4)
	o.quarry("survey", "--stores=2-4")
	o.kill(2)
	o.requireRefused(2, o.dirs[2], "store 2 has been removed")
	o.requireValue("x", "new")
}

func (o *owners) unlistedStoreRejoins() {
	o.place(2)
	o.refound(o.backups[0])
	o.requireRefused(9, o.dirs[2], "has not been given up", "-rejoin")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey", "--stores=1-3")
	o.requireValue("x", "old")
}

func (o *owners) strangerStaysOut() {
	other := startOwners(o.t, o.binary, 0)
	other.startNode(4)
	other.kill(other.running()...)
	o.restore(o.backups[0], 1, 2, 3)
	o.requireRefused(2, other.dirs[2], "belongs to another cluster")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey")
	o.requireRefused(4, other.dirs[4], "belongs to another cluster")
	o.requireValue("x", "old")
}

func (o *owners) oldFolderIsAccepted() {
	old := o.copyFolder(1)
	before := o.put("new")
	o.backUp()
	o.restore(o.backups[1], 1, 2, 3)
	o.dirs[1] = old
	o.requireRefused(1, old, "--accept-old-folders")
	o.try("survey", "--stores=1-3", "--accept-old-folders", "--wait=1s")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey")
	o.requireValue("x", "old")
	require.ErrorIs(o.t, o.replay(before), client.ErrExpired)
}

func (o *owners) copyNewerThanTheBackup() {
	old := o.copyFolder(1)
	o.put("new")
	o.restore(o.backups[0], 1, 2, 3)
	o.startNode(2)
	o.startNode(3)
	o.requireRefused(1, old, "start it on its newest folder")
	o.startNode(1)
	o.quarry("survey")
	o.requireValue("x", "new")
}

func (o *owners) oldClusterRunsOn() {
	old := o.now.Load()
	o.kill(2, 3)
	delete(o.nodes, 1)
	o.now.Store(restored(o.t, o.backups[0]))
	o.startNode(2)
	o.now.Load().refuses("still runs at "+old.Replicas[0].Addr, "survey", "--stores=2", "--give-up-keys")
	old.Replicas[0].Kill()
	o.survey()
	o.requireValue("x", "")
}

func (o *owners) raisedIDs() {
	o.quarry("raise-floors", fmt.Sprint("--id-floor=", counters.UsualIDFloor(time.Now().Add(30*time.Minute).UnixMilli())))
	used, _ := o.now.Load().issue()
	// A store that starts reads the roll before it answers a survey.
	o.kill(2)
	o.startNode(2)
	o.quarry("survey")
	o.upset("restore")
	next, _ := o.now.Load().issue()
	require.Greater(o.t, next, used)
}

func (o *owners) noFolderIsLeft() {
	o.refound(o.backups[0])
	o.requireRefused(4, o.t.TempDir(), "the cluster has been restored")
	o.giveUp(1)
	o.startNode(4)
	o.quarry("survey", "--stores=4", "--give-up-keys")
	o.requireValue("x", "")
}

func (o *owners) keptByRestore() {
	before := o.put("new")
	o.refound(o.backups[0], vouched(), "--keep-feeds")
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey", "--stores=1-3")
	_, err := o.now.Load().StartFeed()
	require.NoError(o.t, err)
	require.NoError(o.t, o.replay(before))
}

func (o *owners) lateStoreKeepsItsKeys() {
	o.place(2)
	o.restore(o.backups[0], 1, 3)
	o.startNode(1)
	o.startNode(3)
	o.now.Load().refuses("nothing has changed", "survey", "--give-up-keys", "--wait=3s")
	o.requireRefused(2, o.t.TempDir(), "store 2")
	o.startNode(2)
	o.requireValue("x", "old")
}

func (o *owners) newerPeerIsDown() {
	o.startNode(4)
	o.place(2, 3, 4)
	o.restore(o.backups[0], 1, 2, 3)
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	require.Contains(o.t, o.quarry("stores", "--json"), `"id":"4"`)
	require.Equal(o.t, []uint64{2, 3, 4}, slices.Sorted(slices.Values(o.regionOf("x").Peers)))
	o.requireValue("x", "old")
}

func (o *owners) newStoreGetsCopies() {
	o.restore(o.backups[0], 1)
	o.startNode(1)
	o.startNode(4)
	o.place(4)
	o.requireValue("x", "old")
}

// oldPeerVotes deletes the others' rolls, which stands for a copy so recent that none shows it to be old.
func (o *owners) oldPeerVotes() {
	o.place(1, 2, 3)
	old := o.copyFolder(2)
	o.kill(3)
	o.put("new")
	o.refound(o.backups[0])
	require.NoError(o.t, o.client().Name(o.t.Context(), client.Naming{Stores: []uint64{1, 2, 3}}))
	for _, id := range []uint64{1, 3} {
		db, err := pebble.Open(o.dirs[id], new(pebble.Options))
		require.NoError(o.t, err)
		require.NoError(o.t, errors.Join(db.Delete([]byte("r"), pebble.Sync), db.Close()))
	}
	o.dirs[2] = old
	o.startNode(1)
	o.kill(1)
	o.startNode(2)
	o.startNode(3)
	for range 4 {
		o.requireUnserved(2, "x")
		o.requireUnserved(3, "x")
	}
	o.startNode(1)
	o.requireValue("x", "new")
}
