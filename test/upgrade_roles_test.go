//go:build upgrade

package test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradeKeepsRolesFromWhoeverCannotReadThem(t *testing.T) {
	t.Parallel()
	released := fifthRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	upgrade := func(p *localcluster.Process) {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
		c.quarry("status", "--wait", patience.String())
	}
	upgrade(c.Replicas[0])
	upgrade(c.Replicas[1])
	c.quarry("member", "transfer", "1")
	g := c.leadInGo()
	g.r.ID, g.r.Epoch.Version, g.r.Leader = 1, 1, 1
	c.runStores(2, 3)
	g.become([]uint64{1, 2}, []uint64{3}, []uint64{2})

	// The old replica has applied that, and answers a lookup that asks for roles.
	c.quarry("member", "transfer", "3")
	c.Replicas[0].Stop()
	for _, view := range g.read() {
		require.Equal(t, []uint64{1, 2}, view.Peers)
		require.Nil(t, view.Roles)
	}
	require.NoError(t, c.Replicas[0].Start())
	c.waitHealthy()

	upgrade(c.Replicas[2])
	require.Eventually(t, func() bool { return c.clusterVersion() == state.Newest }, patience, 10*time.Millisecond)
	g.become([]uint64{1, 2}, []uint64{3}, []uint64{2})
	g.requireShown("1,2(lagging),3(learner)")
	for _, read := range [][]string{{"scan"}, {"locate", "k"}} {
		require.Contains(t, output(t, exec.CommandContext(t.Context(), released, c.aimed(read...)...)), " 1,2 ")
	}
}
