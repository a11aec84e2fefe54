package ownership

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestARestoreBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"does not open with a store that the old one has removed": removedStoreReturnsBeside,
		"nor with one that it may remove later":                   storeLeavesBeside,
	})
}

func removedStoreReturnsBeside(o *harness.Owners) {
	o.Kill(1)
	o.GiveUp(1)
	o.Survey()
	o.Put("new")
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	o.StartNode(1)
	o.Now.Load().Refuses("still runs at", "survey", "--stores=1", "--yes")
}

// storeLeavesBeside loses no key in the restored cluster. The old one could give store 1 up, and make its keys anew.
func storeLeavesBeside(o *harness.Owners) {
	old := o.Now.Load()
	o.Kill(1)
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	o.StartNode(1)
	o.Now.Load().Refuses("still runs at "+old.Endpoints()[0], "survey", "--stores=1", "--yes")
	o.RequireUnserved(1, "x")
	// The refusal has left the folder free to go back.
	o.Kill(1)
	o.Now.Store(old)
	o.StartNode(1)
	o.RequireValue("x", "old")
}
