package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// An interrupted replacement leaves a member that has no vote yet.
func TestAReplacementGoesOnWithAMemberThatHasNoVote(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	spare := c.startSpare()
	c.quarry("member", "add", "--learner", spare.Addr)
	c.quarry("member", "replace", "3", spare.Addr)
	c.Replicas[2].Kill()
	require.Equal(t, []string{c.Replicas[0].Addr, c.Replicas[1].Addr, spare.Addr}, c.memberAddresses())
	added, _ := c.waitHealthy().Member(4)
	require.False(t, added.Learner)
}
