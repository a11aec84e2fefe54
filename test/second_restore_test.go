package test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestASecondRestoreOfABackup(t *testing.T) {
	t.Parallel()
	stories(t, "node", map[string]func(*owners){
		"a copy that answered the first is still old":    (*owners).copyAnsweredASurvey,
		"so is one that served in the first":             (*owners).copyServed,
		"no key is made anew beside the first":           (*owners).firstRestoreRunsOn,
		"nor beside one that no store knows of":          (*owners).unknownRestoreRunsOn,
		"nor beside the old cluster, after a recovery":   (*owners).closedClusterIsRecovered,
		"a folder with no roll needs its cluster's name": (*owners).folderHasNoRoll,
	})
}

func TestASecondRestoreOfReplicatedStores(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*owners){"a copy that served in the first is still old": (*owners).copyServed})
}

// restoreOnACopy starts store 1 alone in a restored cluster, on a copy that lacks the last write.
func (o *owners) restoreOnACopy() (old, newest string) {
	old, newest = o.copyFolder(1), o.dirs[1]
	o.put("new")
	// Each store saves its roll before it answers.
	o.quarry("survey")
	o.refound(o.backups[0])
	o.dirs[1] = old
	o.startNode(1)
	return old, newest
}

func (o *owners) copyAnsweredASurvey() {
	o.split("x", "m")
	o.move("a", 2)
	old, newest := o.restoreOnACopy()
	o.now.Load().refuses("the cluster is still closed", "survey", "--stores=1", "--yes")
	o.refound(o.backups[0])
	o.startNode(1)
	o.kill(1)
	o.requireOnlyNewest(old, newest)
}

func (o *owners) copyServed() {
	old, newest := o.restoreOnACopy()
	o.quarry("survey", "--stores=1", "--yes")
	o.requireValue("x", "old")
	o.refound(o.backups[0])
	o.requireOnlyNewest(old, newest)
}

func (o *owners) requireOnlyNewest(old, newest string) {
	o.startNode(2)
	o.startNode(3)
	o.requireRefused(1, old, "start it on its newest folder")
	o.dirs[1] = newest
	o.startNode(1)
	o.quarry("survey", "--stores=1-3")
	o.requireValue("x", "new")
}

// requireNoGrantBeside leaves store 1 running in a cluster, and has store 2 come to the one that found makes.
func (o *owners) requireNoGrantBeside(other *cluster, found func() *cluster) {
	delete(o.nodes, 1)
	o.kill(o.running()...)
	o.now.Store(found())
	o.startNode(2)
	o.now.Load().refuses("still runs at "+other.Replicas[0].Addr, "survey", "--stores=2", "--give-up-keys")
	other.Replicas[0].Kill()
	o.survey()
	o.requireValue("x", "")
}

func (o *owners) firstRestoreRunsOn() {
	o.restore(o.backups[0], 1, 2, 3)
	for id := range uint64(3) {
		o.startNode(id + 1)
	}
	o.quarry("survey")
	// A store answers the next survey only once it has the plan, and with that the roll.
	o.quarry("survey")
	o.requireNoGrantBeside(o.now.Load(), func() *cluster { return restored(o.t, o.backups[0]) })
}

func (o *owners) unknownRestoreRunsOn() {
	replica := o.now.Load().Replicas[0]
	o.kill(o.running()...)
	for _, p := range o.now.Load().Processes() {
		p.Kill()
	}
	require.NoError(o.t, replica.Wipe())
	succeeds(o.t, "restore", o.backups[0], "--data", replica.DataDir)
	require.NoError(o.t, replica.Start())
	succeeds(o.t, "init", replica.Addr, "--timeout", patience.String())
	o.requireNoGrantBeside(o.now.Load(), func() *cluster { return restored(o.t, o.backups[0]) })
}

func (o *owners) closedClusterIsRecovered() {
	o.requireNoGrantBeside(o.now.Load(), func() *cluster {
		survivor, config := restored(o.t, o.backups[0]).Replicas[0], alone
		survivor.Kill()
		config.Dir = o.t.TempDir()
		succeeds(o.t, "recover", survivor.DataDir, "--data", firstReplica(config.Dir))
		o.dropRoll(2)
		return startCluster(o.t, config)
	})
}

func (o *owners) folderHasNoRoll() {
	other := startOwners(o.t, o.binary, 0)
	other.kill(other.running()...)
	other.dropRoll(2)
	o.restore(o.backups[0], 1, 2, 3)
	id := fmt.Sprint(other.client().ClusterID())
	o.requireRefused(2, other.dirs[2], "--accept-cluster "+id)
	o.now.Load().refuses("have registered", "survey", "--stores=1-3", "--accept-cluster", id, "--wait=1s")
	o.dirs[2] = other.dirs[2]
	o.startNode(2)
}

// dropRoll leaves a node's folder like one that last ran under replicas of v0.6.0.
func (o *owners) dropRoll(id uint64) {
	db, err := pebble.Open(o.dirs[id], &pebble.Options{ErrorIfNotExists: true})
	require.NoError(o.t, err)
	keys, err := db.NewIter(nil)
	require.NoError(o.t, err)
	for keys.First(); keys.Valid(); keys.Next() {
		if bytes.HasSuffix(keys.Key(), []byte("roll")) {
			require.NoError(o.t, db.Delete(keys.Key(), pebble.Sync))
		}
	}
	require.NoError(o.t, errors.Join(keys.Close(), db.Close()))
}
