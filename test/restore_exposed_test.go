package test

import "testing"

func TestARestoreNeedsNoOtherStoresRoll(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"to know a store that was told of its removal": (*owners).toldStoreReturnsAlone,
		"to know a copy that owns keys which moved":    (*owners).outrankedCopyReturns,
	})
}

func (o *owners) toldStoreReturnsAlone() {
	o.abandon(1)
	o.requireRefused(1, o.dirs[1], "store 1 has been removed")
	o.refound(o.backups[0])
	o.startNode(1)
	o.now.Load().refuses("would go to store 1, from its copy, which may be old", "survey", "--stores=1", "--yes")
	o.survey()
	o.requireValue("x", "old")
}

func (o *owners) outrankedCopyReturns() {
	o.split("x", "m")
	old := o.copyFolder(1)
	o.move("a", 2)
	o.put("new")
	o.refound(o.backups[0])
	o.dropRoll(2)
	o.dirs[1] = old
	o.startNode(1)
	o.startNode(2)
	o.now.Load().refuses("store 1's folder is an old copy", "survey", "--stores=1-2", "--yes")
	o.quarry("survey", "--stores=1-2", "--yes", "--accept-old-folders")
	o.requireValue("x", "old")
}
