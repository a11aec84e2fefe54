package consensus

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplicaMovesWithItsFolder(t *testing.T) {
	var c cluster
	for range 3 {
		r := newReplica(t)
		r.reached, r.config.NewestVersion = movesVersion, movesVersion
		c = append(c, r.start())
	}
	c.init()
	total := c.fill()
	leader, old, other := c.leader(), c.followers()[0], c.followers()[1]
	id := old.node.Status().ID
	require.ErrorContains(t, leader.node.MoveMember(t.Context(), id, newReplica(t).start().address), "does not have the data folder")

	moved := newReplica(t)
	moved.reached, moved.config.NewestVersion = movesVersion, movesVersion
	require.NoError(t, old.stop())
	require.NoError(t, os.CopyFS(moved.config.Dir, os.DirFS(old.config.Dir)))
	moved.start()
	old.start().read()
	require.ErrorContains(t, c.leader().node.MoveMember(t.Context(), id, moved.address), "still runs")

	require.NoError(t, old.stop())
	for range 2 {
		require.NoError(t, cluster{leader, other}.leader().node.MoveMember(t.Context(), id, moved.address))
	}
	require.Equal(t, total, moved.read())
	// The address outlasts a restart, and the replica has its vote there.
	require.NoError(t, other.stop())
	other.start().read()
	require.NoError(t, leader.stop())
	require.NoError(t, cluster{moved, other}.leader().write(1))
}
