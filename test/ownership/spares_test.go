package ownership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestTheBestCopyOfLostKeysIsGranted(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"no plain removal takes the last":                 lastSpareStays,
		"the operator picks a taker's spare or a giver's": bothEndsRejoin,
		"no survey lifts a claim that is leaving":         surveyBetweenLosses,
		"or a folder or its backup":                       folderAndBackupRejoin,
		"even one that has been tried out":                triedOutBackupRejoins,
	})
}

func TestAFormerPeersCopyHidesNoLoss(t *testing.T) {
	t.Run("beside an empty store", func(t *testing.T) { formerPeerSurvives(t, false) })
	t.Run("alone", func(t *testing.T) { formerPeerSurvives(t, true) })
}

func formerPeerSurvives(t *testing.T, alone bool) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "raftstore"), 0)
	o.Put("old")
	o.StartNode(4)
	place(o, 3, 4, 2)
	o.Kill(2)
	place(o, 3, 4)
	o.BackUp()
	// After a restore, stores can be given up at once.
	left, gone := []uint64{1, 2}, []uint64{3, 4}
	if alone {
		left, gone = []uint64{2}, []uint64{1, 3, 4}
	}
	o.Restore(o.Backups[1], left...)
	for _, id := range gone {
		o.GiveUp(id)
	}
	for _, id := range left {
		o.StartNode(id)
	}
	require.Contains(t, o.Quarry("survey", "--give-up-keys"), "made anew")
	o.RequireValue("x", "")
	o.Put("new")
	if !alone {
		place(o, 2)
	}
	o.RequireValue("x", "new")
}

func rejoin(o *harness.Owners, was, id uint64) {
	o.Dirs[id] = o.Dirs[was]
	o.StartNode(id, "-rejoin")
}

func lastSpareStays(o *harness.Owners) {
	abandon(o, 1)
	rejoin(o, 1, 4)
	o.Quarry("store", "drain", "4")
	code, printed := o.Try("store", "remove", "4")
	require.NotZero(o.T, code, printed)
	_, printed = o.Follow(printed)
	_, printed, _ = strings.Cut(printed, "Otherwise")
	code, printed = o.Follow(printed)
	require.Zero(o.T, code, printed)
	o.RequireValue("x", "old")
	place(o, 2)
	o.Await("the removal", func() bool { return o.Client().RemoveStore(o.T.Context(), 4) == nil })
}

func bothEndsRejoin(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeReceipt)
	o.Kill(1)
	o.Put("new")
	o.Restore(o.Backups[0], 4, 5)
	o.GiveUp(1)
	o.GiveUp(2)
	rejoin(o, 1, 4)
	rejoin(o, 2, 5)
	o.Pick(5)
	o.RequireValue("x", "new")
}

// surveyBetweenLosses has x leave store 1, which gets no receipt, and go on from 2 to 3. Those two are lost in turn.
func surveyBetweenLosses(o *harness.Owners) {
	o.BeginMove("x", 2, harness.TakerBeforeReceipt)
	place(o, 3)
	o.Put("new")
	abandon(o, 3)
	o.Quarry("survey")
	rejoin(o, 3, 4)
	abandon(o, 2)
	o.Pick(4)
	o.RequireValue("x", "new")
}

func folderAndBackupRejoin(o *harness.Owners) {
	o.Dirs[4] = o.CopyFolder(1)
	o.Put("new")
	abandon(o, 1)
	o.StartNode(4, "-rejoin")
	rejoin(o, 1, 5)
	o.Pick(5)
	o.RequireValue("x", "new")
}

// triedOutBackupRejoins has a trial's plan raise the copy's generation above its folder's.
func triedOutBackupRejoins(o *harness.Owners) {
	live, copied := o.Now.Load(), o.CopyFolder(1)
	o.Kill(1)
	trial := harness.PlaceOwners(o.T, o.Binary, 0, harness.Alone)
	whileStopped(live, func() {
		trial.Dirs[1] = copied
		trial.Restore(o.Backups[0], 1)
		trial.StartNode(1)
		trial.Quarry("survey")
		trial.RequireValue("x", "old")
		trial.Kill(1)
	})
	o.StartNode(1)
	o.Put("new")
	abandon(o, 1)
	o.Dirs[4] = copied
	o.StartNode(4, "-rejoin")
	rejoin(o, 1, 5)
	o.Now.Load().Refuses("you will be asked to pick one", "survey")
	o.Now.Load().Refuses("--prefer 2,4:", "survey", "--give-up-keys", "--prefer=2")
	o.Pick(5)
	o.RequireValue("x", "new")
}
