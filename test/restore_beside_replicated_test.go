package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestAReplicatedStoreThatTheOldClusterRemovedStaysOut(t *testing.T) {
	t.Parallel()
	stories(t, "raftstore", map[string]func(*owners){
		"if it comes before it is named": func(o *owners) {
			o.restoreBesideARemoval()
			o.startNode(1)
			o.now.Load().refuses("it has removed store 1", "survey", "--stores=1", "--yes")
		},
		"if it is named first": func(o *owners) {
			o.restoreBesideARemoval(1)
			o.requireRefused(1, o.dirs[1], "it has removed store 1")
		},
		"even without a roll": func(o *owners) {
			folder := client.Folder{ClusterID: o.client().ClusterID(), Mark: region.Mark{Registration: 1 << 20}, Replicated: true}
			o.restoreBesideARemoval(1)
			_, err := o.client().RegisterFolder(o.t.Context(), client.Store{ID: 1, Address: "127.0.0.1:1"}, folder)
			require.ErrorContains(o.t, err, "it has removed store 1")
		},
	})
}

// restoreBesideARemoval restores the first backup, and names some stores. The old cluster then gives store 1 up, and runs on.
func (o *owners) restoreBesideARemoval(named ...uint64) {
	// A store has its roll before it gives keys away.
	o.move("x", 2)
	o.kill(1)
	next := restored(o.t, o.backups[0])
	if len(named) > 0 {
		require.NoError(o.t, next.Client.NameStores(o.t.Context(), named, false))
	}
	o.giveUp(1)
	o.now.Store(next)
}
