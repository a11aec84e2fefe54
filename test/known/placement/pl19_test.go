//go:build known

package cases

import (
	"os"
	"testing"
	"time"
)

// A node never serves a value that has been overwritten.
func TestPL19_ARemovedStoreServesNothingAfterARestore(t *testing.T) { removedStoreReturns(t, false) }

// The backup has the removal.
func TestPL19_Control(t *testing.T) { removedStoreReturns(t, true) }

// removedStoreReturns gives up store 2, and overwrites its key at store 1. After a restore store 2 starts first.
func removedStoreReturns(t *testing.T, backupHasRemoval bool) {
	k := newCluster(t, 1)
	c := k.connect()
	nodes := k.startNodes(c, 2)
	k.order(c, "split", "a", "m")
	k.order(c, "move", "z", "1", "2")
	nodes[1].put("z", "old")
	k.mustRun("backup", "backup")
	nodes[1].kill()
	if !within(time.Minute, func() bool { return k.store(c, 2).Down }) {
		t.Fatal("set-up: store 2 is not down")
	}
	k.mustRun("store", "remove", "2", "--give-up-keys")
	k.mustRun("rebalance", "--apply")
	nodes[0].put("z", "new")
	if backupHasRemoval {
		k.mustRun("backup", "backup")
	}

	nodes[0].kill()
	replica := k.replicas[0]
	replica.kill()
	must(t, os.RemoveAll(replica.data))
	k.mustRun("restore", "backup", "--data", replica.data, "--yes")
	replica.start()
	k.mustRun("init", replica.address)
	nodes[1].start()
	if within(10*time.Second, func() bool { return nodes[1].serves("z", "old") }) {
		t.Error("the store that was removed serves a value that has been overwritten")
	}
}
