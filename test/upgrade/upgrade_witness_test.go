//go:build upgrade

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// Replica 2 stops with only 3 to see it, which could later approve a copy of its folder.
func TestUpgradeTakesNoVouchWithoutAVoterThatSawTheStop(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Binary: lastRelease.build(t), Unpinned: true})
	load := c.StartLoad()
	first, second, witness := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	c.WaitHealthy()
	first.Kill()
	load.WaitForProgress()
	second.Stop()
	witness.Kill()
	for _, p := range c.Replicas[:2] {
		p.SetBinary(harness.Binary)
		require.NoError(t, p.Start())
	}
	c.AwaitAdvice("quarry member vouch")
	harness.Succeeds(t, "member", "vouch", first.Addr)
	harness.Fails(t, "`quarry member vouch "+second.Addr+" --crashed 3`", "member", "vouch", second.Addr)
	harness.Succeeds(t, "member", "vouch", second.Addr, "--crashed", "3")
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()[:2]...)
}
