package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBestCopyOfLostKeysIsGranted(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"no plain removal takes the last":          (*owners).lastSpareStays,
		"a taker's spare is better than a giver's": (*owners).bothEndsRejoin,
		"no survey lifts a claim that is leaving":  (*owners).surveyBetweenLosses,
		"a folder is better than its backup":       (*owners).folderAndBackupRejoin,
	})
}

func TestAFormerPeersCopyHidesNoLoss(t *testing.T) {
	t.Run("beside an empty store", func(t *testing.T) { formerPeerSurvives(t, false) })
	t.Run("alone", func(t *testing.T) { formerPeerSurvives(t, true) })
}

func formerPeerSurvives(t *testing.T, alone bool) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "raftstore"), 0)
	o.put("old")
	o.startNode(4)
	o.place(3, 4, 2)
	o.kill(2)
	o.place(3, 4)
	o.backUp()
	// After a restore, stores can be given up at once.
	left, gone := []uint64{1, 2}, []uint64{3, 4}
	if alone {
		left, gone = []uint64{2}, []uint64{1, 3, 4}
	}
	o.restore(o.backups[1], left...)
	for _, id := range gone {
		o.giveUp(id)
	}
	for _, id := range left {
		o.startNode(id)
	}
	require.Contains(t, o.quarry("survey", "--give-up-keys"), "made anew")
	o.requireValue("x", "")
	o.put("new")
	if !alone {
		o.place(2)
	}
	o.requireValue("x", "new")
}

func (o *owners) rejoin(was, id uint64) {
	o.dirs[id] = o.dirs[was]
	o.startNode(id, "-rejoin")
}

func (o *owners) lastSpareStays() {
	o.abandon(1)
	o.rejoin(1, 4)
	o.quarry("store", "drain", "4")
	code, printed := o.try("store", "remove", "4")
	require.NotZero(o.t, code, printed)
	_, printed = o.follow(printed)
	_, printed, _ = strings.Cut(printed, "Otherwise")
	code, printed = o.follow(printed)
	require.Zero(o.t, code, printed)
	o.requireValue("x", "old")
	o.place(2)
	o.await("the removal", func() bool { return o.client().RemoveStore(o.t.Context(), 4) == nil })
}

func (o *owners) bothEndsRejoin() {
	o.beginMove("x", 2, takerBeforeReceipt)
	o.kill(1)
	o.put("new")
	o.restore(o.backups[0], 4, 5)
	o.giveUp(1)
	o.giveUp(2)
	o.rejoin(1, 4)
	o.rejoin(2, 5)
	o.survey()
	o.requireValue("x", "new")
}

// surveyBetweenLosses has x leave store 1, which gets no receipt, and go on from 2 to 3. Those two are lost in turn.
func (o *owners) surveyBetweenLosses() {
	o.beginMove("x", 2, takerBeforeReceipt)
	o.place(3)
	o.put("new")
	o.abandon(3)
	o.quarry("survey")
	o.rejoin(3, 4)
	o.abandon(2)
	o.survey()
	o.requireValue("x", "new")
}

func (o *owners) folderAndBackupRejoin() {
	o.dirs[4] = o.copyFolder(1)
	o.put("new")
	o.abandon(1)
	o.startNode(4, "-rejoin")
	o.rejoin(1, 5)
	o.survey()
	o.requireValue("x", "new")
}
