package consensus

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// move follows the leader as a client does, since each replica that starts moves the cluster to a new term.
func (c cluster) move(t *testing.T, id uint64, address string) (err error) {
	require.Eventually(t, func() bool {
		err = c.leader().node.MoveMember(t.Context(), id, address)
		return !errors.Is(err, ErrNotLeader)
	}, time.Minute, time.Millisecond)
	return err
}

func TestAReplicaCanMoveBeforeAnythingIsWritten(t *testing.T) {
	r := newReplica(t)
	c := cluster{r.start()}
	c.init()
	require.NoError(t, c.move(t, 1, r.address))
}

func TestAReplicaMovesWithItsFolder(t *testing.T) {
	var c cluster
	for range 3 {
		r := newReplica(t)
		c = append(c, r.start())
	}
	c.init()
	total := c.fill()
	leader, old, other := c.leader(), c.followers()[0], c.followers()[1]
	id := old.node.Status().ID
	require.ErrorContains(t, leader.node.MoveMember(t.Context(), id, newReplica(t).start().address), "does not have the data folder")

	moved := newReplica(t)
	require.NoError(t, old.stop())
	require.NoError(t, os.CopyFS(moved.config.Dir, os.DirFS(old.config.Dir)))
	moved.start()
	old.start().read()
	require.ErrorContains(t, c.move(t, id, moved.address), "still runs")

	require.NoError(t, old.stop())
	for range 2 {
		require.NoError(t, cluster{leader, other}.move(t, id, moved.address))
	}
	require.Equal(t, total, moved.read())
	// The address outlasts a restart, and the replica has its vote there.
	require.NoError(t, other.stop())
	other.start().read()
	require.NoError(t, leader.stop())
	require.NoError(t, cluster{moved, other}.leader().write(1))
}
