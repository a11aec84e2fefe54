package ownership

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestASecondRestoreOfABackup(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*harness.Owners){
		"a copy that answered the first is still old":    copyAnsweredASurvey,
		"so is one that served in the first":             copyServed,
		"no key is made anew beside the first":           firstRestoreRunsOn,
		"nor beside one that no store knows of":          unknownRestoreRunsOn,
		"nor beside the old cluster, after a recovery":   closedClusterIsRecovered,
		"a folder with no roll needs its cluster's name": folderHasNoRoll,
	})
}

func TestASecondRestoreOfReplicatedStores(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*harness.Owners){"a copy that served in the first is still old": copyServed})
}

// restoreOnACopy starts store 1 alone in a restored cluster, on a copy that lacks the last write.
func restoreOnACopy(o *harness.Owners) (old, newest string) {
	old, newest = o.CopyFolder(1), o.Dirs[1]
	o.Put("new")
	// Each store saves its roll before it answers.
	o.Quarry("survey")
	o.Refound(o.Backups[0])
	o.Dirs[1] = old
	o.StartNode(1)
	return old, newest
}

func copyAnsweredASurvey(o *harness.Owners) {
	o.Split("x", "m")
	o.Move("a", 2)
	old, newest := restoreOnACopy(o)
	o.Now.Load().Refuses("the cluster is still closed", "survey", "--stores=1", "--yes")
	o.Refound(o.Backups[0])
	o.StartNode(1)
	o.Kill(1)
	requireOnlyNewest(o, old, newest)
}

func copyServed(o *harness.Owners) {
	old, newest := restoreOnACopy(o)
	o.Quarry("survey", "--stores=1", "--yes")
	o.RequireValue("x", "old")
	o.Refound(o.Backups[0])
	requireOnlyNewest(o, old, newest)
}

func requireOnlyNewest(o *harness.Owners, old, newest string) {
	o.StartNode(2)
	o.StartNode(3)
	o.RequireRefused(1, old, "start it on its newest folder")
	o.Dirs[1] = newest
	o.StartNode(1)
	o.Quarry("survey", "--stores=1-3")
	o.RequireValue("x", "new")
}

// requireNoGrantBeside leaves store 1 running in a cluster, and has store 2 come to the one that found makes.
func requireNoGrantBeside(o *harness.Owners, other *harness.Rig, found func() *harness.Rig) {
	delete(o.Nodes, 1)
	o.Kill(o.Running()...)
	o.Now.Store(found())
	o.StartNode(2)
	o.Now.Load().Refuses("still runs at "+other.Replicas[0].Addr, "survey", "--stores=2", "--give-up-keys")
	other.Replicas[0].Kill()
	o.Quarry("survey", "--stores=2", "--give-up-keys")
	o.RequireValue("x", "")
}

func firstRestoreRunsOn(o *harness.Owners) {
	o.Restore(o.Backups[0], 1, 2, 3)
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	o.Quarry("survey")
	// A store answers the next survey only once it has the plan, and with that the roll.
	o.Quarry("survey")
	requireNoGrantBeside(o, o.Now.Load(), func() *harness.Rig { return harness.Restored(o.T, o.Backups[0]) })
}

func unknownRestoreRunsOn(o *harness.Owners) {
	replica := o.Now.Load().Replicas[0]
	o.Kill(o.Running()...)
	o.Now.Load().Lose()
	require.NoError(o.T, replica.Wipe())
	harness.Succeeds(o.T, "restore", o.Backups[0], "--data", replica.DataDir)
	require.NoError(o.T, replica.Start())
	harness.Succeeds(o.T, "init", replica.Addr, "--timeout", harness.Patience.String())
	requireNoGrantBeside(o, o.Now.Load(), func() *harness.Rig { return harness.Restored(o.T, o.Backups[0]) })
}

func closedClusterIsRecovered(o *harness.Owners) {
	requireNoGrantBeside(o, o.Now.Load(), func() *harness.Rig {
		survivor, config := harness.Restored(o.T, o.Backups[0]).Replicas[0], harness.Alone
		survivor.Kill()
		config.Dir = o.T.TempDir()
		harness.Succeeds(o.T, "recover", survivor.DataDir, "--may-be-behind", "--data", harness.FirstReplica(config.Dir))
		dropRoll(o, 2)
		return harness.StartCluster(o.T, config)
	})
}

func folderHasNoRoll(o *harness.Owners) {
	other := harness.StartOwners(o.T, o.Binary, 0)
	other.Kill(other.Running()...)
	dropRoll(other, 2)
	o.Restore(o.Backups[0], 1, 2, 3)
	id := fmt.Sprint(other.Client().ClusterID())
	o.RequireRefused(2, other.Dirs[2], "--accept-cluster "+id)
	o.Now.Load().Refuses("have registered", "survey", "--stores=1-3", "--accept-cluster", id, "--wait=1s")
	o.Dirs[2] = other.Dirs[2]
	o.StartNode(2)
}

// dropRoll leaves a node's folder like one that last ran under replicas of v0.6.0.
func dropRoll(o *harness.Owners, id uint64) {
	db, err := pebble.Open(o.Dirs[id], &pebble.Options{ErrorIfNotExists: true})
	require.NoError(o.T, err)
	keys, err := db.NewIter(nil)
	require.NoError(o.T, err)
	for keys.First(); keys.Valid(); keys.Next() {
		if bytes.HasSuffix(keys.Key(), []byte("roll")) {
			require.NoError(o.T, db.Delete(keys.Key(), pebble.Sync))
		}
	}
	require.NoError(o.T, errors.Join(keys.Close(), db.Close()))
}
