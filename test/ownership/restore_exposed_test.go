package ownership

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestARestoreNeedsNoOtherStoresRoll(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"to know a store that was told of its removal": toldStoreReturnsAlone,
		"to know a copy that owns keys which moved":    outrankedCopyReturns,
	})
}

func toldStoreReturnsAlone(o *harness.Owners) {
	abandon(o, 1)
	o.RequireRefused(1, o.Dirs[1], "store 1 has been removed")
	o.Refound(o.Backups[0])
	o.StartNode(1)
	o.Now.Load().Refuses("would go to store 1, from its copy, which may be old", "survey", "--stores=1", "--yes")
	o.Survey()
	o.RequireValue("x", "old")
}

func outrankedCopyReturns(o *harness.Owners) {
	o.Split("x", "m")
	old := o.CopyFolder(1)
	o.Move("a", 2)
	o.Put("new")
	o.Refound(o.Backups[0])
	dropRoll(o, 2)
	o.Dirs[1] = old
	o.StartNode(1)
	o.StartNode(2)
	o.Now.Load().Refuses("store 1's folder is an old copy", "survey", "--stores=1-2", "--yes")
	o.Quarry("survey", "--stores=1-2", "--yes", "--accept-old-folders")
	o.RequireValue("x", "old")
}
