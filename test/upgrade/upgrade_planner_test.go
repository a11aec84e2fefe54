//go:build upgrade

package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/placement"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeLetsAPlannerRepairBeforeItCanSaveItsNumberOfPeers(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Replicas: 1, Unpinned: true, Binary: seventhRelease.build(t)}
	o := harness.PlaceOwners(t, seventhRelease.program(t, "./examples/raftstore"), 0, config)
	for id := range uint64(3) {
		o.StartNode(id + 1)
	}
	c := o.Now.Load()
	harness.StartProgram(t, append([]string{harness.Binary}, c.Aimed("rebalance", "--apply", "--keep-running", "--peers=3")...)...)
	o.Await("three peers", func() bool { spans := o.Spans(); return len(spans) > 0 && len(spans[0].Peers) == 3 })
	saved, err := c.Client.Placement(t.Context())
	require.NoError(t, err)
	require.Empty(t, saved.Rules)

	current, err := os.Executable()
	require.NoError(t, err)
	c.Replicas[0].Stop()
	c.Replicas[0].SetBinary(current)
	require.NoError(t, c.Replicas[0].Start())
	c.AwaitLoneVoter(c.Replicas[0])
	o.Await("the default rule", func() bool {
		saved, _ = c.Client.Placement(t.Context())
		return len(saved.Rules) > 0
	})
	require.Equal(t, []placement.Rule{{Name: placement.DefaultName, Peers: 3}}, saved.Rules)
}
