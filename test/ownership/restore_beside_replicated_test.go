package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestAReplicatedStoreThatTheOldClusterRemovedStaysOut(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*harness.Owners){
		"if it comes before it is named": func(o *harness.Owners) {
			restoreBesideARemoval(o)
			o.StartNode(1)
			o.Now.Load().Refuses("still runs at", "survey", "--stores=1", "--yes")
		},
		"if it is named first": func(o *harness.Owners) {
			restoreBesideARemoval(o, 1)
			o.RequireRefused(1, o.Dirs[1], "still runs at")
		},
		"even without a roll": func(o *harness.Owners) {
			folder := client.Folder{ClusterID: o.Client().ClusterID(), Mark: region.Mark{Registration: 1 << 20}, Replicated: true}
			restoreBesideARemoval(o, 1)
			_, err := o.Client().RegisterFolder(o.T.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}, folder)
			require.ErrorContains(o.T, err, "still runs at")
		},
	})
}

// restoreBesideARemoval restores the first backup, and names some stores. The old cluster then gives store 1 up, and runs on.
func restoreBesideARemoval(o *harness.Owners, named ...uint64) {
	// A store has its roll before it gives keys away.
	o.Move("x", 2)
	o.Kill(1)
	next := harness.Restored(o.T, o.Backups[0])
	if len(named) > 0 {
		whileStopped(o.Now.Load(), func() { require.NoError(o.T, next.Client.NameStores(o.T.Context(), named, false)) })
	}
	o.GiveUp(1)
	o.Now.Store(next)
}

func whileStopped(c *harness.Rig, do func()) {
	c.Replicas[0].Stop()
	do()
	require.NoError(c.T, c.Replicas[0].Start())
	c.AwaitLeader()
}
