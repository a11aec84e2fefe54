package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// An interrupted replacement leaves a member that has no vote yet.
func TestAReplacementGoesOnWithAMemberThatHasNoVote(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	spare := c.StartSpare()
	c.Quarry("member", "add", "--learner", spare.Addr)
	c.Quarry("member", "replace", "3", spare.Addr)
	c.Replicas[2].Kill()
	require.Equal(t, []string{c.Replicas[0].Addr, c.Replicas[1].Addr, spare.Addr}, c.MemberAddresses())
	added, _ := c.WaitHealthy().Member(4)
	require.False(t, added.Learner)
}
