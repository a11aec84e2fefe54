//go:build upgrade

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeHasAMachineFromBeforeItsClusterGrewWait(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Binary: seventhRelease.build(t), Replicas: 1, Unpinned: true})
	first, image := c.Replicas[0], filepath.Join(t.TempDir(), "data")
	first.Stop()
	harness.CopyReplica(t, image, first.DataDir)
	require.NoError(t, first.Start())
	c.WaitHealthy()
	second := c.StartSpare()
	c.Quarry("member", "add", second.Addr)
	c.HandOut()
	first.Stop()
	second.Stop()

	require.NoError(t, os.RemoveAll(first.DataDir))
	require.NoError(t, os.Remove(first.DataDir+consensus.MemberFileSuffix))
	harness.CopyReplica(t, first.DataDir, image)
	first.SetBinary(harness.Binary)
	require.NoError(t, first.Start())
	c.AwaitAdvice("may be a copy from before the cluster grew")
	harness.Fails(t, "no replica leads", "status", "--endpoints", first.Addr, "--wait=3s")
}

func TestUpgradeAsksALoneVoterForOneVouchAtMost(t *testing.T) {
	fromEach(t, func(t *testing.T, from earlierRelease) {
		c := harness.StartCluster(t, localcluster.Config{Binary: from.build(t), Replicas: 1, Unpinned: true})
		only := c.Replicas[0]
		for range 2 {
			c.HandOut()
		}
		only.Stop()
		only.SetBinary(harness.Binary)
		require.NoError(t, only.Start())
		if from != lastRelease {
			c.AwaitAdvice("quarry member vouch " + only.Addr)
			harness.Succeeds(t, "member", "vouch", only.Addr)
		}
		awaitVersion(c, state.Newest)
		only.Stop()
		require.NoError(t, only.Start())
		c.WaitHealthy()
	}, seventhRelease, lastRelease)
}
