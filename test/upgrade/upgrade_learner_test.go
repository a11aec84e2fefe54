//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

func TestUpgradeGivesAVoteToAnOldReplicaThatWasJoining(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: lastRelease.build(t)})

	// It cannot answer, and so cannot catch up, until every voter has been upgraded.
	spare := c.StartSpare()
	spare.Stop()
	spare.AddEnv(fmt.Sprintf("QUARRY_PEER_VIA=1=%s,2=%[1]s,3=%[1]s", spare.HTTPAddr))
	require.NoError(t, spare.Start())
	require.NoError(t, spare.WaitListening(t.Context()))
	var id uint64
	require.Eventually(t, func() bool {
		id, err = c.Client.AddMember(t.Context(), spare.Addr, false)
		return err == nil
	}, harness.Patience, 20*time.Millisecond)
	for _, p := range c.Replicas {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
	}

	spare.Stop()
	spare.AddEnv("QUARRY_PEER_VIA=1=" + c.Replicas[0].Addr)
	require.NoError(t, spare.Start())
	_, err = c.WaitUntil(func(replicas probe.Replicas) bool {
		member, _ := replicas.Member(id)
		return member.Status.GetServing() && !member.Learner
	})
	require.NoError(t, err, "it has no vote")
}
