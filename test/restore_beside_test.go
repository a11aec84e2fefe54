package test

import "testing"

func TestARestoreBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){"does not open with a store that the old one has removed": (*owners).removedStoreReturnsBeside})
}

func (o *owners) removedStoreReturnsBeside() {
	o.kill(1)
	o.giveUp(1)
	o.survey()
	o.put("new")
	o.now.Store(restored(o.t, o.backups[0]))
	o.startNode(1)
	o.now.Load().refuses("it has removed store 1", "survey", "--stores=1", "--yes")
}
