package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesReachEveryReplicaAndSurviveARestart(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size)
			total := c.fill()
			for _, r := range c {
				require.Equal(t, total, r.read())
			}
			for _, r := range c.followers() {
				require.ErrorIs(t, r.write(1), ErrNotLeader)
			}
			for _, r := range c {
				require.NoError(t, r.stop())
			}
			for _, r := range c {
				r.start()
			}
			for _, r := range c {
				require.Equal(t, total, r.read())
			}
		})
	}
}

func TestWipedReplicaIsRefilled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	total := c.fill()
	for _, r := range c {
		id := r.node.Status().ID
		r.wipe()
		require.Equal(t, total, r.start().read())
		require.Equal(t, id, r.node.Status().ID)
	}
}
