package ownership

import (
	"testing"

	"quarry.example/quarry/server/test/harness"
)

func TestARestoreBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){"does not open with a store that the old one has removed": removedStoreReturnsBeside})
}

func removedStoreReturnsBeside(o *harness.Owners) {
	o.Kill(1)
	o.GiveUp(1)
	o.Survey()
	o.Put("new")
	o.Now.Store(harness.Restored(o.T, o.Backups[0]))
	o.StartNode(1)
	o.Now.Load().Refuses("it has removed store 1", "survey", "--stores=1", "--yes")
}
