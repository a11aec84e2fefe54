//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeKeepsRolesFromWhoeverCannotReadThem(t *testing.T) {
	t.Parallel()
	released := fifthRelease.build(t)
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: released, Unpinned: true})
	upgrade := func(p *localcluster.Process) {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
		c.Quarry("status", "--wait", harness.Patience.String())
	}
	upgrade(c.Replicas[0])
	upgrade(c.Replicas[1])
	c.Quarry("member", "transfer", "1")
	g := c.LeadInGo()
	g.R.ID, g.R.Epoch.Version, g.R.Leader = 1, 1, 1
	c.RunStores(2, 3)
	g.Become([]uint64{1, 2}, []uint64{3}, []uint64{2})

	// The old replica has applied that, and answers a lookup that asks for roles.
	c.Quarry("member", "transfer", "3")
	c.Replicas[0].Stop()
	for _, view := range g.Read() {
		require.Equal(t, []uint64{1, 2}, view.Peers)
		require.Nil(t, view.Roles)
	}
	require.NoError(t, c.Replicas[0].Start())
	c.WaitHealthy()

	upgrade(c.Replicas[2])
	require.Eventually(t, func() bool { return clusterVersion(c) == state.Newest }, harness.Patience, 10*time.Millisecond)
	g.Become([]uint64{1, 2}, []uint64{3}, []uint64{2})
	g.RequireShown("1,2(lagging),3(learner)")
	for _, read := range [][]string{{"scan"}, {"locate", "k"}} {
		require.Contains(t, harness.Output(t, exec.CommandContext(t.Context(), released, c.Aimed(read...)...)), " 1,2 ")
	}
}
